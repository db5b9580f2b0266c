//! Each member's event stream.
//!
//! The [`Hub`] holds the recent events of this run of the gateway. A [`Subscription`] whose cursor is older, or of
//! an earlier run, first replays the durable events: trades, payments and obligations from the ledger, and final
//! failures from the gateway's log. It replays up to a stream head and continues in the hub from that same instant, so no
//! durable event is lost or repeated. It also gets the earlier requests whose auctions are still open.

mod cursor;
mod hub;
mod subscription;

pub(crate) use cursor::Cursor;
pub(crate) use hub::Hub;
pub(crate) use subscription::Subscription;
