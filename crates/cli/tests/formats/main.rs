//! Tests that fail when a wire or disk format changes. `docs/formats.md` says what to do then.

mod declarations;
mod stored_network;
#[path = "../support/mod.rs"]
mod support;
