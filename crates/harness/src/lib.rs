//! Local networks, replay, fault injection and history checking.

pub mod network;
