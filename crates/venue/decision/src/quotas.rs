//! Bounds what one gateway or committee member can take of this member's time and memory.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use vireo_crypto::PublicKey;
use vireo_market::messages::{MAX_FETCHED_DECISIONS, MAX_ITEMS_PER_MESSAGE, MAX_OVERDUE_ORDERS, ToVenue};
use vireo_market::{MAX_RELAYED_PRICE_MESSAGES, Order, PRICE_RELAY_PERIOD_MS, PriceContent};
use vireo_runtime::{Budget, Budgets};

use crate::peer::{MAX_AUCTIONS_PER_BATCH, PeerMessage};

/// A token is about a microsecond of work, so one peer gets up to about 40% of the core's thread.
const WORK_BUDGET: Budget = Budget { capacity: 400_000, period_ms: 1_000 };
/// The recipient of a price message verifies it, so this bounds the work that a relay passes on. It is apart from
/// [`WORK_BUDGET`], so that answers to other gateways' price requests cannot displace a gateway's quotes.
const PRICE_BUDGET: Budget =
    Budget { capacity: MAX_RELAYED_PRICE_MESSAGES, period_ms: PRICE_RELAY_PERIOD_MS };
const MESSAGE_COST: usize = 4;
const BYTES_PER_TOKEN: usize = 256;
const CLAIM_COST: usize = 4;
/// The cost of listing the silent dealers.
const POLL_COST: usize = 10;
/// The cost of verifying one signature by itself.
pub(crate) const SIGNATURE_COST: usize = 50;
/// The cost of asking all settlement nodes for one note.
const TALLY_COST: usize = 50;
/// The cost of verifying one response, proof or certificate by itself.
pub(crate) const VERIFICATION_COST: usize = 200;
/// The cost of finding one forged part of a proposal by bisection.
pub(crate) const FORGERY_COST: usize = 4_000;

/// A gateway's orders are admitted while it holds less of this many bytes than remain free, so one gets half at most.
const MAX_HELD_BYTES: usize = 40 << 20;
/// What an order counts as at least, which bounds the active auctions at 16,384.
const MIN_ORDER_BYTES: usize = MAX_HELD_BYTES / 16_384;
/// What an order counts for each dealer's response.
const TYPICAL_RESPONSE_BYTES: usize = 512;
/// A larger funding counts against its dealer's gateway.
pub(crate) const MAX_UNCOUNTED_FUNDING_BYTES: usize = 4 * TYPICAL_RESPONSE_BYTES;
/// Under overload, a gateway that holds this many times less than the mean is still admitted.
const MINOR_SHARE_RATIO: usize = 4;

/// The work that each peer's messages have caused. Past its budget they are dropped undecoded.
#[derive(Default)]
pub(crate) struct WorkQuotas {
    work: Budgets<PublicKey>,
    /// By sender, and for answers also by the recipient's gateway, since all gateways' requests decide their number.
    /// The last part marks `Pending`, which must not displace the answers.
    price_messages: Budgets<(PublicKey, Option<PublicKey>, bool)>,
}

impl WorkQuotas {
    pub fn admit_message(&mut self, now_ms: u64, peer: PublicKey, byte_count: usize) -> bool {
        self.work.try_spend_tokens(
            now_ms,
            peer,
            WORK_BUDGET,
            (MESSAGE_COST + byte_count / BYTES_PER_TOKEN) as u64,
        )
    }

    pub fn admit_price_message(
        &mut self,
        now_ms: u64,
        sender: PublicKey,
        recipient: PublicKey,
        content: &PriceContent,
    ) -> bool {
        let key = match content {
            PriceContent::Request(_) => (sender, None, false),
            PriceContent::Answer { .. } => (sender, Some(recipient), false),
            PriceContent::Pending { .. } => (sender, Some(recipient), true),
        };
        self.price_messages.try_spend_tokens(now_ms, key, PRICE_BUDGET, 1)
    }

    pub fn add_cost(&mut self, now_ms: u64, peer: PublicKey, cost: usize) {
        if cost > 0 {
            self.work.spend_tokens(now_ms, peer, WORK_BUDGET, cost as u64);
        }
    }
}

/// Returns `None` if the message has too many items.
pub(crate) fn estimate_gateway_cost(message: &ToVenue) -> Option<usize> {
    let estimate_order_cost = |order: &Order| MESSAGE_COST + order.terms.dealers.len();
    let estimate_items_cost = |count: usize| (count <= MAX_ITEMS_PER_MESSAGE).then_some(MESSAGE_COST * count);
    match message {
        ToVenue::Orders { orders, .. } => (orders.len() <= MAX_ITEMS_PER_MESSAGE)
            .then(|| orders.iter().map(|order| estimate_order_cost(order)).sum()),
        ToVenue::Poll { overdue_orders: orders, .. } => (orders.len() <= MAX_OVERDUE_ORDERS)
            .then(|| POLL_COST + orders.iter().map(|(order, _)| estimate_order_cost(order)).sum::<usize>()),
        ToVenue::Waivers(waivers) => estimate_items_cost(waivers.len()),
        ToVenue::Responses(responses) => estimate_items_cost(responses.len()),
        ToVenue::Fundings(fundings) => estimate_items_cost(fundings.len()),
        ToVenue::FetchDecisions { claims } => {
            (claims.len() <= MAX_FETCHED_DECISIONS).then_some(CLAIM_COST * claims.len())
        }
        ToVenue::Price(_) => Some(MESSAGE_COST),
        ToVenue::Certificate(_) => Some(VERIFICATION_COST),
    }
}

/// Returns `None` if the message has too many items.
pub(crate) fn estimate_peer_cost(message: &PeerMessage) -> Option<usize> {
    let (item_count, cost) = match message {
        PeerMessage::Proposal(proposal) => (proposal.auctions.len(), VERIFICATION_COST),
        PeerMessage::Refusal { order_digests, .. } => (order_digests.len(), order_digests.len()),
        PeerMessage::SuspectedNotes { notes } => (notes.len(), TALLY_COST * notes.len()),
        _ => (0, VERIFICATION_COST),
    };
    (item_count <= MAX_AUCTIONS_PER_BATCH).then_some(cost)
}

pub(crate) fn estimate_auction_bytes(order_byte_count: usize, dealer_count: usize) -> usize {
    MIN_ORDER_BYTES.max(order_byte_count + dealer_count * TYPICAL_RESPONSE_BYTES)
}

/// The bytes that each gateway holds in unconcluded auctions.
#[derive(Default)]
pub(crate) struct MemoryShares {
    byte_counts: HashMap<PublicKey, usize>,
    total_byte_count: usize,
}

impl MemoryShares {
    pub fn can_add_order(&self, gateway: &PublicKey) -> bool {
        self.get_byte_count(gateway) + self.total_byte_count < MAX_HELD_BYTES
    }

    /// It does not depend on the total, so that no flood of orders keeps a quote out of an admitted auction.
    pub fn can_add_funding(&self, gateway: &PublicKey) -> bool {
        self.get_byte_count(gateway) < MAX_HELD_BYTES / 4
    }

    pub fn has_minor_share(&self, gateway: &PublicKey) -> bool {
        self.get_byte_count(gateway) * MINOR_SHARE_RATIO * self.byte_counts.len() < self.total_byte_count
    }

    fn get_byte_count(&self, gateway: &PublicKey) -> usize {
        self.byte_counts.get(gateway).copied().unwrap_or(0)
    }

    pub fn add_bytes(&mut self, gateway: PublicKey, byte_count: usize) {
        *self.byte_counts.entry(gateway).or_default() += byte_count;
        self.total_byte_count += byte_count;
    }

    pub fn remove_bytes(&mut self, gateway: PublicKey, byte_count: usize) {
        if let Entry::Occupied(mut entry) = self.byte_counts.entry(gateway) {
            *entry.get_mut() -= byte_count;
            self.total_byte_count -= byte_count;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}
