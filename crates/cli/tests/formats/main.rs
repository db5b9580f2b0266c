//! Tests that fail when a wire or disk format changes. `docs/reference/formats.md` says what to do then.

mod asset_names;
mod declarations;
#[path = "../http/mod.rs"]
mod http;
mod released;
mod stored_network;
mod stored_network_47127f6;
mod stored_network_5b38156;
mod stored_network_b0d8e7dc;
mod stored_network_fabc5773;
#[path = "../support/mod.rs"]
mod support;
