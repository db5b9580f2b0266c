//! The event stream of a gateway. It is read by long polls, so a reader sets its own pace and resumes by cursor.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::Digest;
use vireo_market::MemberId;
use vireo_protocol::{CertifiedHeader, Nullifier, PaymentKind, ProvedRecord, Receipt};

use super::{
    CoverPrice, LedgerPosition, OrderAlias, OrderStatus, PaymentUpdate, QuoteRequest, QuoteState, TradeStatus,
};

/// The number of certified headers that a reader keeps between polls.
pub const MAX_CACHED_HEADERS: usize = 8;

/// Each status is complete, so it replaces any earlier one. An event may be repeated after a [`StreamItem::Reset`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EventKind {
    /// To a client, whenever the state of its order changes.
    Order(OrderStatus),
    /// To a dealer, which answers with a quote or a decline.
    Request(QuoteRequest),
    /// To a dealer, whenever a quote's state changes after the reply to its call.
    Quote {
        request_id: Digest,
        order_alias: OrderAlias,
        state: QuoteState,
        /// Empty unless the quote is matched, the market shows cover prices, and the client could have traded on another quote.
        cover_prices: Vec<CoverPrice>,
    },
    /// To a dealer for each stage of its trade, and to a client for a trade of an order that the gateway lacks.
    Trade(TradeStatus),
    /// A deposit, split, transfer or withdrawal changed the member's notes. A split has no `update`.
    Payment { nullifier: Nullifier, kind: PaymentKind, update: Option<Box<PaymentUpdate>> },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberEvent {
    pub member: MemberId,
    pub kind: EventKind,
    /// The receipt of the ledger event behind this one, which the gateway has verified.
    pub receipt: Option<Arc<Receipt>>,
}

/// What [`super::EventStream`] returns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StreamItem {
    Event(MemberEvent),
    /// Events were lost, because the gateway restarted or the reader fell too far behind. The client goes on
    /// to emit the current status of each unfinished order that it submitted. A dealer finds the trades that it
    /// missed with [`super::Call::ListReceipts`].
    Reset,
}

/// The first event that a reader lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EventCursor {
    /// Identifies one run of the gateway.
    pub epoch: u64,
    /// Counts only the events that the reader may see, so it holds for one API key.
    pub sequence: u64,
}

impl EventCursor {
    /// Skips the retained events. A poll with it is answered at once, with a reset and the current cursor.
    pub const END: Self = Self { epoch: 0, sequence: u64::MAX };
}

/// One instant in a member's events: the durable ones before it can be listed, and all later ones can be polled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StreamHead {
    pub complete: LedgerPosition,
    /// The number of the account's ledger events.
    pub event_count: u64,
    /// The [`super::FailedOrder::tag`] of the member's latest failure.
    pub last_failure_tag: Option<u64>,
    pub live_cursor: EventCursor,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EventPoll {
    /// `None` starts at the oldest event that the gateway retains.
    pub cursor: Option<EventCursor>,
    pub with_receipts: bool,
    /// The heights whose certified headers the reader holds.
    pub cached_heights: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct PackedEvent {
    member: MemberId,
    kind: EventKind,
    /// The height and the record of the receipt.
    record: Option<(u64, ProvedRecord)>,
}

/// The events of the members for which the reader's key may act. It has each certified header at most once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EventBatch {
    pub next_cursor: EventCursor,
    /// Whether events are missing between the poll's cursor and this batch.
    pub is_reset: bool,
    certificates: BTreeMap<u64, Arc<CertifiedHeader>>,
    events: Vec<PackedEvent>,
}

impl EventBatch {
    pub fn new(next_cursor: EventCursor, is_reset: bool) -> Self {
        Self { next_cursor, is_reset, certificates: BTreeMap::new(), events: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.events.is_empty()
    }

    pub fn push_event(&mut self, event: &MemberEvent, poll: &EventPoll) {
        let record = event.receipt.as_ref().filter(|_| poll.with_receipts).map(|receipt| {
            let height = receipt.get_header().height;
            if !poll.cached_heights.contains(&height) {
                self.certificates.entry(height).or_insert_with(|| receipt.certificate.clone());
            }
            (height, receipt.proved.clone())
        });
        self.events.push(PackedEvent { member: event.member.clone(), kind: event.kind.clone(), record });
    }

    /// Returns the events with their receipts. `cache` holds the poll's `cached_heights`, and is updated.
    pub fn unpack_events(mut self, cache: &mut BTreeMap<u64, Arc<CertifiedHeader>>) -> Vec<MemberEvent> {
        cache.append(&mut self.certificates);
        let create_receipt = |(height, proved)| {
            cache
                .get(&height)
                .map(|certificate| Arc::new(Receipt { certificate: certificate.clone(), proved }))
        };
        let unpack_event = |PackedEvent { member, kind, record }| MemberEvent {
            member,
            kind,
            receipt: record.and_then(create_receipt),
        };
        let events = self.events.into_iter().map(unpack_event).collect();
        while cache.len() > MAX_CACHED_HEADERS {
            cache.pop_first();
        }
        events
    }
}
