//! The event stream of a gateway. It is read by long polls, so a reader sets its own pace and resumes by cursor.

use std::{collections::BTreeMap, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::Digest;
use vireo_market::MemberId;
use vireo_protocol::{CertifiedHeader, Nullifier, PaymentKind, ProvedRecord, Receipt, wire::encode};

use super::{
    CoverPrice, LedgerPosition, OrderAlias, OrderStatus, PaymentUpdate, QuoteRequest, QuoteState, TradeStatus,
};

/// The number of certified headers that a reader keeps between polls.
pub const MAX_CACHED_HEADERS: usize = 8;

/// Each status is complete, so it replaces any earlier one. An event may be repeated after a [`StreamItem::Reset`], and a
/// request may then precede events that are older.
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
    /// A set of the member's obligations was tendered, settled, released or cancelled.
    Obligations(super::ObligationUpdate),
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

/// An event as a gateway retains it: encoded once, for any number of readers.
pub(crate) struct EncodedEvent {
    /// A [`PackedEvent`].
    bytes: Box<[u8]>,
    /// The offset of [`PackedEvent::record`] in `bytes`.
    record_offset: usize,
    certificate: Option<Arc<CertifiedHeader>>,
}

impl EncodedEvent {
    pub fn new(member: &MemberId, kind: &EventKind, receipt: Option<&Receipt>) -> Self {
        let record = receipt.map(|receipt| (receipt.get_header().height, &receipt.proved));
        let (prefix, record) = (encode(&(member, kind)), encode(&record));
        let certificate = receipt.map(|receipt| receipt.certificate.clone());
        Self { record_offset: prefix.len(), bytes: [prefix, record].concat().into(), certificate }
    }

    /// Excludes the certificate, which the events of a block share.
    pub fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }
}

/// A list of [`PackedEvent`], which a gateway builds from encodings and a reader decodes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct PackedEvents {
    decoded: Vec<PackedEvent>,
    /// These follow `decoded`.
    encoded: Vec<u8>,
    encoded_count: u32,
}

impl PackedEvents {
    fn decode_events(mut self) -> Vec<PackedEvent> {
        let mut bytes = &self.encoded[..];
        let decode_event =
            |_| PackedEvent::deserialize(&mut bytes).expect("this process has encoded the event");
        self.decoded.extend((0..self.encoded_count).map(decode_event));
        self.decoded
    }
}

impl BorshSerialize for PackedEvents {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.decoded.len() as u32 + self.encoded_count).serialize(writer)?;
        self.decoded.iter().try_for_each(|event| event.serialize(writer))?;
        writer.write_all(&self.encoded)
    }
}

impl BorshDeserialize for PackedEvents {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self { decoded: Vec::deserialize_reader(reader)?, ..Self::default() })
    }
}

/// The events of the members for which the reader's key may act. It has each certified header at most once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EventBatch {
    pub next_cursor: EventCursor,
    /// Whether events are missing between the poll's cursor and this batch.
    pub is_reset: bool,
    certificates: BTreeMap<u64, Arc<CertifiedHeader>>,
    events: PackedEvents,
}

impl EventBatch {
    pub fn new(next_cursor: EventCursor, is_reset: bool) -> Self {
        Self { next_cursor, is_reset, certificates: BTreeMap::new(), events: PackedEvents::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.events.decoded.is_empty() && self.events.encoded.is_empty()
    }

    pub fn push_event(&mut self, event: &MemberEvent, poll: &EventPoll) {
        self.push_encoded_event(
            &EncodedEvent::new(&event.member, &event.kind, event.receipt.as_deref()),
            poll,
        );
    }

    /// Returns the number of bytes that the batch's encoding gains.
    pub(crate) fn push_encoded_event(&mut self, event: &EncodedEvent, poll: &EventPoll) -> usize {
        self.events.encoded_count += 1;
        let Some(certificate) = event.certificate.as_ref().filter(|_| poll.with_receipts) else {
            self.events.encoded.extend_from_slice(&event.bytes[..event.record_offset]);
            None::<()>.serialize(&mut self.events.encoded).expect("encoding into memory cannot fail");
            return event.record_offset + 1;
        };
        self.events.encoded.extend_from_slice(&event.bytes);
        let height = certificate.header.height;
        if poll.cached_heights.contains(&height) || self.certificates.contains_key(&height) {
            return event.bytes.len();
        }
        self.certificates.insert(height, certificate.clone());
        event.bytes.len() + crate::context::count_bytes(&(height, certificate))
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
        let events = self.events.decode_events().into_iter().map(unpack_event).collect();
        while cache.len() > MAX_CACHED_HEADERS {
            cache.pop_first();
        }
        events
    }
}
