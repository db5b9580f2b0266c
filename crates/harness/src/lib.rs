//! Local networks, replay, fault injection and history checking.
