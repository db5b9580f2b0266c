//! Lets an auction have an award only once its order is valid and its client's notes, if it has any, are on the ledger.
//!
//! Until then the auction runs as one without a winner, so a client without the funds learns nothing from it. The check
//! starts at the first quote that could win: it overlaps the other dealers' answers, and settlement nodes see nothing
//! of an order without such a quote. See `journal/note-checks.md`.

use std::{collections::VecDeque, sync::Arc};

use rand::RngExt;
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{Auction, Order};
use vireo_protocol::{Nullifier, list_input_nullifiers, rpc::ReadResult};

use crate::{
    auction_state::{AuctionState, NoteStatus, TrackedAuction},
    batch::{BatchEntry, VerifiedAuction, verify_orders},
    book::Book,
    completion::CompletionKind,
    context::Context,
    note_reads::{NoteReads, NoteUpdate, OrderNote},
    peer::{MAX_AUCTIONS_PER_BATCH, PeerMessage},
};

/// This share of the quote timeout before a no-match result is due, all members start to confirm that a note is missing, so that
/// the no-match result is on time. Until then the note is likely the output of a split that the ledger is about to execute.
const TALLY_LEAD_PERCENT: u64 = 35;
/// The lookups of notes that a node lacks are repeated at multiples of this time.
const REPEAT_INTERVAL_MS: u64 = 20;

pub(crate) struct NoteChecks {
    /// The orders of the next check.
    queue: Vec<Digest>,
    next_check_ms: u64,
    /// The orders whose lookups are repeated, each with its due time, oldest first.
    repeats: VecDeque<(u64, Digest)>,
    reads: NoteReads,
}

fn has_input(order: &Order, note_id: &Nullifier) -> bool {
    let order = order.get_authorization();
    list_input_nullifiers(order.client, &order.inputs).any(|id| id == *note_id)
}

/// A missing note is looked up until the auction closes, since a split may still create it.
fn is_check_open(tracked: &TrackedAuction) -> bool {
    tracked.get_state() == AuctionState::Collecting
        && matches!(tracked.notes, NoteStatus::Checking | NoteStatus::Missing(_))
}

impl NoteChecks {
    pub fn new(retention_ms: u64, rng: &mut impl RngExt) -> Self {
        Self {
            queue: Vec::new(),
            next_check_ms: 0,
            repeats: VecDeque::new(),
            reads: NoteReads::new(retention_ms, rng),
        }
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        let check_ms = (!self.queue.is_empty()).then_some(self.next_check_ms);
        let repeat_ms = self.repeats.front().map(|(due_ms, _)| *due_ms);
        check_ms.into_iter().chain(repeat_ms).chain(self.reads.get_next_deadline_ms()).min()
    }

    pub fn start_check(&mut self, order_digest: Digest) {
        self.queue.push(order_digest);
    }

    pub fn start_tallies(&mut self, now_ms: u64, notes: Vec<OrderNote>) {
        notes.into_iter().for_each(|note| _ = self.reads.start_tally(now_ms, note));
    }

    pub fn advance(&mut self, context: &mut Context, book: &Book) {
        while let Some((_, order_digest)) = self.repeats.pop_front_if(|(due_ms, _)| *due_ms <= context.now_ms)
        {
            self.queue.push(order_digest);
        }
        if !self.queue.is_empty() && self.next_check_ms <= context.now_ms {
            self.next_check_ms = context.now_ms + context.pacing.get_note_check_interval_ms();
            // A job that shared the auction would make its next response copy the earlier ones too.
            let copy_order = |tracked: &TrackedAuction| BatchEntry {
                order_digest: tracked.order_digest,
                auction: Arc::new(Auction {
                    order: tracked.get_order().clone(),
                    responses: Vec::new(),
                    waiver: None,
                }),
                is_order_verified: tracked.is_order_verified,
            };
            let mut entries: Vec<_> = self
                .queue
                .drain(..)
                .filter_map(|order_digest| book.get(&order_digest))
                .map(copy_order)
                .collect();
            context.spawn_job(move |committee, rng| {
                verify_orders(committee, &mut entries, rng);
                CompletionKind::OrdersVerified(entries)
            });
        }
        let min_height = context.disputes.get_header().map_or(0, |header| header.height);
        let nodes = &context.committee.configuration.settlement_nodes;
        self.reads.send_requests(context.now_ms, nodes, min_height, &mut context.effects.outbox);
    }

    /// Looks up the notes of those of `entries` whose orders are valid and not netted, and returns the others.
    pub fn handle_verified_orders(
        &mut self,
        now_ms: u64,
        book: &mut Book,
        entries: Vec<BatchEntry>,
    ) -> Vec<Digest> {
        let (mut orders, mut checked_digests) = (Vec::new(), Vec::new());
        for entry in entries {
            let tracked = book.get_mut(&entry.order_digest);
            let Some(tracked) = tracked.filter(|tracked| is_check_open(tracked)) else { continue };
            // The auction may have been opened again, with another copy of the order.
            tracked.is_order_verified |=
                entry.is_order_verified && entry.auction.order == *tracked.get_order();
            if !tracked.is_order_verified {
                tracked.notes = NoteStatus::InvalidOrder;
                checked_digests.push(entry.order_digest);
            } else if tracked.get_order().get_authorization().is_netted {
                tracked.notes = NoteStatus::Confirmed;
                checked_digests.push(entry.order_digest);
            } else {
                let order = tracked.get_order().get_authorization();
                orders
                    .push((entry.order_digest, list_input_nullifiers(order.client, &order.inputs).collect()));
            }
        }
        self.reads.start_lookups(now_ms, orders);
        checked_digests
    }

    /// Returns the orders whose [`NoteStatus`] has changed.
    pub fn handle_note_result(
        &mut self,
        context: &mut Context,
        book: &mut Book,
        sender: &PublicKey,
        request_id: u64,
        result: ReadResult,
    ) -> Vec<Digest> {
        let (mut changed_digests, mut tallied_notes) = (Vec::new(), Vec::new());
        let nodes = &context.committee.configuration.settlement_nodes;
        let Some(node_index) = nodes.iter().position(|node| node == sender) else { return changed_digests };
        for update in self.reads.handle_result(context.now_ms, node_index, request_id, result) {
            let (NoteUpdate::Unspent(order_digest)
            | NoteUpdate::Missing((order_digest, _))
            | NoteUpdate::Suspected((order_digest, _))) = update;
            let Some(tracked) = book
                .get_mut(&order_digest)
                .filter(|tracked| is_check_open(tracked) && tracked.is_order_verified)
            else {
                continue;
            };
            let previous_state = tracked.notes;
            match update {
                NoteUpdate::Unspent(_) => tracked.confirm_notes(),
                // Any member can start a tally, also of a note that the order does not name.
                NoteUpdate::Missing((_, note_id)) if has_input(tracked.get_order(), &note_id) => {
                    tracked.notes = NoteStatus::Missing(note_id)
                }
                NoteUpdate::Missing(_) => {}
                NoteUpdate::Suspected(note) => {
                    tallied_notes.extend(self.handle_suspected_note(context, tracked, note).then_some(note))
                }
            }
            changed_digests.extend((tracked.notes != previous_state).then_some(order_digest));
        }
        for notes in tallied_notes.chunks(MAX_AUCTIONS_PER_BATCH) {
            context.send_to_peers(&PeerMessage::SuspectedNotes { notes: notes.to_vec() });
        }
        changed_digests
    }

    /// Repeats the lookup while the note may still arrive in time. Returns whether it has started the note's tally.
    fn handle_suspected_note(
        &mut self,
        context: &Context,
        tracked: &mut TrackedAuction,
        note @ (order_digest, note_id): OrderNote,
    ) -> bool {
        if self.reads.is_missing(&note) == Some(true) {
            tracked.notes = NoteStatus::Missing(note_id);
        }
        self.repeats.push_back(((context.now_ms + 1).next_multiple_of(REPEAT_INTERVAL_MS), order_digest));
        let lead_ms = context.committee.market.quote_timeout_ms * TALLY_LEAD_PERCENT / 100;
        context.now_ms + lead_ms >= tracked.get_no_match_ms() && self.reads.start_tally(context.now_ms, note)
    }

    /// Returns whether the note that `verified` is proposed to lack is missing, or `None` while that is being tallied.
    pub fn review_missing_note(&mut self, now_ms: u64, verified: &VerifiedAuction) -> Option<bool> {
        let Some(note_id) = verified.missing_note else { return Some(true) };
        if !has_input(&verified.auction.order, &note_id) {
            return Some(false);
        }
        self.reads.start_tally(now_ms, (verified.order_digest, note_id));
        self.reads.is_missing(&(verified.order_digest, note_id))
    }
}
