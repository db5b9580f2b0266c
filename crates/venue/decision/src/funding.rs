//! Lets an auction match only once its order is valid and its client's notes are on the ledger.
//!
//! Until then the auction runs as one without a winner, so a client without the funds learns nothing from it. The check
//! starts at the first quote that could win: it overlaps the other dealers' answers, and settlement nodes see nothing
//! of an order without such a quote. See `journal/note-checks.md`.

use rand::{SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::{Digest, PublicKey};
use vireo_market::Auction;
use vireo_protocol::{Nullifier, list_input_nullifiers, rpc::ReadResult};
use vireo_runtime::Priority;

use crate::{
    DecisionCore,
    batch::{BatchEntry, Part, VerifiedAuction, verify_orders},
    book::AuctionState,
    machine::{Completion, CompletionKind, Effects},
    note_reads::{NoteReads, NoteUpdate, OrderNote},
    peer::{MAX_AUCTIONS_PER_BATCH, PeerMessage, RejectReason},
};

/// The least time between two checks, each of which costs a job and a read.
const CHECK_INTERVAL_MS: u64 = 20;
/// This share of the quote timeout before a no-match result is due, all members start to confirm that a note is missing, so that
/// the no-match result is on time. Until then the note is likely the output of a split that the ledger is about to execute.
const TALLY_LEAD_PERCENT: u64 = 35;
/// How often a proposal is reviewed again while a tally is undecided.
const REVIEW_INTERVAL_MS: u64 = 50;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FundingState {
    Unchecked,
    Checking,
    /// This member has found the notes, or another one has proposed the match.
    Confirmed,
    Missing(Nullifier),
    /// The order is refused when its auction closes.
    InvalidOrder,
}

pub(crate) struct FundingChecks {
    /// The orders of the next check.
    queue: Vec<Digest>,
    next_check_ms: u64,
    pub reads: NoteReads,
}

impl FundingChecks {
    pub fn new(reads: NoteReads) -> Self {
        Self { queue: Vec::new(), next_check_ms: 0, reads }
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        let check_ms = (!self.queue.is_empty()).then_some(self.next_check_ms);
        check_ms.into_iter().chain(self.reads.get_next_deadline_ms()).min()
    }
}

impl DecisionCore {
    /// Starts the check if the auction has a winner, and returns whether the auction must wait for its result.
    pub(crate) fn check_funding(&mut self, order_digest: Digest) -> bool {
        let Some(tracked) = self.book.get_mut(&order_digest) else { return false };
        if tracked.funding == FundingState::Unchecked && tracked.entry.auction.has_winner() {
            tracked.funding = FundingState::Checking;
            self.funding.queue.push(order_digest);
        }
        tracked.funding == FundingState::Checking
    }

    pub(crate) fn advance_funding_checks(&mut self, now_ms: u64, effects: &mut Effects) {
        if !self.funding.queue.is_empty() && self.funding.next_check_ms <= now_ms {
            self.funding.next_check_ms = now_ms + CHECK_INTERVAL_MS;
            let tracked =
                self.funding.queue.drain(..).filter_map(|order_digest| self.book.get(&order_digest));
            let mut entries: Vec<_> = tracked.map(|tracked| tracked.entry.clone()).collect();
            let (committee, mut rng) = (self.committee.clone(), ChaCha12Rng::from_rng(&mut self.rng));
            effects.spawn_job(Priority::Normal, move || {
                verify_orders(&committee, &mut entries, &mut rng);
                Completion(CompletionKind::OrdersVerified(entries))
            });
        }
        let min_height = self.disputes.get_header().map_or(0, |header| header.height);
        let nodes = &self.committee.configuration.settlement_nodes;
        self.funding.reads.send_requests(now_ms, nodes, min_height, &mut effects.outbox);
    }

    /// Looks up the notes of those of `entries` whose orders are valid.
    pub(crate) fn handle_verified_orders(&mut self, now_ms: u64, entries: Vec<BatchEntry>) {
        let mut orders = Vec::new();
        for entry in entries {
            let tracked = self.book.get_mut(&entry.order_digest);
            let Some(tracked) = tracked.filter(|tracked| tracked.funding != FundingState::Confirmed) else {
                continue;
            };
            if !entry.unverified_parts.contains(&Part::Order)
                && entry.auction.order == tracked.entry.auction.order
            {
                tracked.entry.unverified_parts.retain(|part| *part != Part::Order);
            }
            if tracked.entry.unverified_parts.contains(&Part::Order) {
                self.set_funding(now_ms, entry.order_digest, FundingState::InvalidOrder);
            } else {
                let order = tracked.entry.auction.order.get_authorization();
                orders
                    .push((entry.order_digest, list_input_nullifiers(order.client, &order.inputs).collect()));
            }
        }
        self.funding.reads.start_lookups(now_ms, orders);
    }

    pub(crate) fn handle_note_result(
        &mut self,
        now_ms: u64,
        sender: &PublicKey,
        request_id: u64,
        result: ReadResult,
        effects: &mut Effects,
    ) {
        let nodes = &self.committee.configuration.settlement_nodes;
        let Some(node_index) = nodes.iter().position(|node| node == sender) else { return };
        let mut tallied_notes = Vec::new();
        for update in self.funding.reads.handle_result(now_ms, node_index, request_id, result) {
            match update {
                NoteUpdate::Unspent(order_digest) => {
                    self.set_funding(now_ms, order_digest, FundingState::Confirmed)
                }
                NoteUpdate::Missing((order_digest, note_id)) => {
                    // Any member can start a tally, also of a note that the order does not name.
                    if self
                        .book
                        .get(&order_digest)
                        .is_some_and(|tracked| has_input(&tracked.entry.auction, &note_id))
                    {
                        self.set_funding(now_ms, order_digest, FundingState::Missing(note_id));
                    }
                }
                NoteUpdate::Suspected(note) => {
                    tallied_notes.extend(self.handle_suspected_note(now_ms, note).then_some(note))
                }
            }
        }
        for notes in tallied_notes.chunks(MAX_AUCTIONS_PER_BATCH) {
            let message = PeerMessage::SuspectedNotes { notes: notes.to_vec() };
            effects.outbox.broadcast(self.committee.list_peer_keys(), &message);
        }
    }

    /// Repeats the lookup while the note may still arrive in time. Returns whether it has started the note's tally.
    fn handle_suspected_note(&mut self, now_ms: u64, note @ (order_digest, note_id): OrderNote) -> bool {
        if self.funding.reads.is_missing(&note) == Some(true) {
            self.set_funding(now_ms, order_digest, FundingState::Missing(note_id));
        }
        let Some(tracked) = self.book.get(&order_digest) else { return false };
        let is_open = match tracked.funding {
            FundingState::Checking => true,
            FundingState::Missing(_) => tracked.get_state() == AuctionState::Collecting,
            _ => false,
        };
        self.funding.queue.extend(is_open.then_some(order_digest));
        let lead_ms = self.committee.market.quote_timeout_ms * TALLY_LEAD_PERCENT / 100;
        is_open
            && now_ms + lead_ms >= tracked.get_no_match_ms()
            && self.funding.reads.start_tally(now_ms, note)
    }

    fn set_funding(&mut self, now_ms: u64, order_digest: Digest, state: FundingState) {
        let Some(tracked) = self.book.get_mut(&order_digest) else { return };
        if [FundingState::Confirmed, state].contains(&tracked.funding) {
            return;
        }
        tracked.funding = state;
        match (tracked.get_state(), tracked.get_timer_ms()) {
            // The timer is already that of an auction without a winner.
            (_, Some(_)) if state != FundingState::Confirmed => {}
            (AuctionState::Collecting, Some(close_ms)) if now_ms < close_ms => {
                self.collect_responses(now_ms, order_digest)
            }
            (AuctionState::Collecting, _) => self.close_auction(now_ms, order_digest),
            (AuctionState::Watching, _) => self.schedule_certificate_query(now_ms, order_digest),
            _ => {}
        }
    }

    /// Returns the time from which this member may sign an auction that is proposed as lacking a note.
    pub(crate) fn review_missing_note(
        &mut self,
        now_ms: u64,
        verified: &VerifiedAuction,
    ) -> Result<u64, RejectReason> {
        let Some(note_id) = verified.missing_note else { return Ok(0) };
        let note = (verified.order_digest, note_id);
        match self.funding.reads.is_missing(&note) {
            _ if !has_input(&verified.auction, &note_id) => Err(RejectReason::Invalid),
            Some(true) => Ok(0),
            Some(false) => Err(RejectReason::Invalid),
            None => {
                self.funding.reads.start_tally(now_ms, note);
                Ok(now_ms + REVIEW_INTERVAL_MS)
            }
        }
    }
}

pub(crate) fn has_input(auction: &Auction, note_id: &Nullifier) -> bool {
    let order = auction.order.get_authorization();
    list_input_nullifiers(order.client, &order.inputs).any(|id| id == *note_id)
}
