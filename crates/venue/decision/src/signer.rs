//! Reviews proposals, and signs a batch once it is on disk.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use vireo_crypto::{Commitment, Digest};
use vireo_market::{
    Auction, Unmatched, VerificationError,
    messages::{NO_MATCH_MARGIN_MS, ToMember},
};
use vireo_protocol::{
    limits::{MAX_MESSAGE_BYTES, VENUE_COMMITTEE_SIZE},
    wire::encode,
};

use crate::{
    DecisionCore,
    batch::{BatchEntry, VerifiedAuction, VerifiedBatch, is_valid_response},
    committee::MemberIndex,
    funding::{FundingState, has_input},
    log_entry::LogEntry,
    machine::{Completion, CompletionKind, Effects},
    peer::{MissingNotes, PeerMessage, RejectReason},
    quotas::FORGERY_COST,
};

/// The bound on the encoded proposals of one coordinator that are under review.
const MAX_REVIEW_BYTES: usize = MAX_MESSAGE_BYTES;
/// What a small proposal counts toward [`MAX_REVIEW_BYTES`], which bounds their number.
const MIN_REVIEW_BYTES: usize = MAX_REVIEW_BYTES / 128;
/// A member waits this long for its own timer before it tells the coordinator that an auction is early.
const MAX_SILENT_WAIT_MS: u64 = 60;
/// Bounds how far slow reviews extend this member's timeouts.
const MAX_LATENCY_MS: u64 = 250;

/// (coordinator, batch id)
type ProposalId = (MemberIndex, u64);

struct Review {
    received_ms: u64,
    byte_count: usize,
    /// By order digest, when the coordinator expects the dealers to be told.
    report_times_ms: BTreeMap<Digest, u64>,
    /// The verified batch, while it waits for this member's timers.
    held_batch: Option<VerifiedBatch>,
}

#[derive(Default)]
pub(crate) struct Signer {
    reviews: BTreeMap<ProposalId, Review>,
    review_byte_counts: [usize; VENUE_COMMITTEE_SIZE],
    /// When each held batch is reviewed again.
    timers: BTreeMap<ProposalId, u64>,
    /// When each batch that is being synced was appended.
    append_times_ms: BTreeMap<Digest, u64>,
    /// Moving averages in sixteenths of a millisecond.
    verify_latency: u64,
    sync_latency: u64,
}

fn update_average(average: &mut u64, sample_ms: u64) {
    *average = (*average * 3 + sample_ms.min(MAX_LATENCY_MS) * 16) / 4;
}

impl Signer {
    /// Returns how long this member has lately taken to verify and sync a batch: a measure of load that no
    /// coordinator controls.
    pub fn get_latency_ms(&self) -> u64 {
        ((self.verify_latency + self.sync_latency) / 16).min(MAX_LATENCY_MS)
    }

    /// Returns the arrival time of the oldest proposal that is still being verified.
    pub fn find_oldest_unverified_ms(&self) -> Option<u64> {
        self.reviews
            .values()
            .filter(|review| review.held_batch.is_none())
            .map(|review| review.received_ms)
            .min()
    }

    /// Reviews every held batch again no later than `deadline_ms`, to which an auction's deadline has moved.
    pub fn wake_held_reviews(&mut self, deadline_ms: u64) {
        self.timers.values_mut().for_each(|timer_ms| *timer_ms = deadline_ms.min(*timer_ms));
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.timers.values().copied().min()
    }

    fn remove_review(&mut self, id: ProposalId) {
        if let Some(review) = self.reviews.remove(&id) {
            self.review_byte_counts[usize::from(id.0)] -= review.byte_count;
        }
    }
}

impl DecisionCore {
    pub(crate) fn handle_proposal(
        &mut self,
        now_ms: u64,
        (coordinator, batch_id): ProposalId,
        auctions: Vec<Arc<Auction>>,
        (cash, missing_notes, report_delays_ms): (Vec<Commitment>, MissingNotes, Vec<u64>),
        byte_count: usize,
        effects: &mut Effects,
    ) {
        let byte_count = byte_count.max(MIN_REVIEW_BYTES);
        let total_byte_count = &mut self.signer.review_byte_counts[usize::from(coordinator)];
        if !self.has_caught_up
            || !self.store.has_capacity(coordinator)
            || (!self.disputes.get_defender().can_sign_claims()
                && auctions.iter().any(|auction| auction.order.get_authorization().is_claim_allowed))
            || *total_byte_count + byte_count > MAX_REVIEW_BYTES
            || self.signer.reviews.contains_key(&(coordinator, batch_id))
            || auctions.iter().any(|auction| auction.check_response_order().is_err())
            // The coordinator repeats an unanswered proposal, whereas rejections would make it drop the auctions.
            || auctions.iter().any(|auction| self.committee.is_ahead_of_market(&auction.order))
        {
            return;
        }
        *total_byte_count += byte_count;
        let create_entry = |auction: Arc<Auction>| {
            let network_id = self.committee.configuration.get_network_id();
            let order_digest = auction.order.get_authorization().compute_digest(network_id);
            let mut entry = BatchEntry::new(order_digest, auction);
            if let Some(tracked) = self.book.get(&order_digest) {
                entry.inherit_verification(&tracked.entry);
            }
            entry
        };
        let entries: Vec<_> = auctions.into_iter().map(create_entry).collect();
        let max_delay_ms = self.committee.market.quote_timeout_ms + NO_MATCH_MARGIN_MS;
        let report_times_ms = (entries.iter().zip(report_delays_ms))
            .map(|(entry, delay_ms)| (entry.order_digest, now_ms + delay_ms.min(max_delay_ms)))
            .collect();
        let review = Review { received_ms: now_ms, byte_count, report_times_ms, held_batch: None };
        self.signer.reviews.insert((coordinator, batch_id), review);
        self.spawn_verification(coordinator, batch_id, entries, cash, missing_notes, effects);
    }

    pub(crate) fn handle_verified_proposal(
        &mut self,
        now_ms: u64,
        coordinator: MemberIndex,
        batch_id: u64,
        batch: VerifiedBatch,
        effects: &mut Effects,
    ) {
        let Some(review) = self.signer.reviews.get_mut(&(coordinator, batch_id)) else { return };
        let report_times_ms = std::mem::take(&mut review.report_times_ms);
        update_average(&mut self.signer.verify_latency, now_ms - review.received_ms);
        // Other errors can follow from a market update that only one of the two members has.
        let forgeries = batch.invalid_parts.iter().filter(|invalid| {
            matches!(invalid.error, VerificationError::InvalidSignature | VerificationError::InvalidOpening)
        });
        self.quotas.add_cost(now_ms, self.committee.get_key(coordinator), FORGERY_COST * forgeries.count());
        // A coordinator's word on an auction's age counts for nothing, so an unknown one starts now.
        let deadline_ms = now_ms.saturating_add(self.committee.market.quote_timeout_ms);
        for VerifiedAuction { order_digest, auction, outcome, missing_note } in &batch.auctions {
            if self.check_expiry(&auction.order).is_ok() {
                self.book.merge_verified(now_ms, *order_digest, auction, deadline_ms);
                if let Some(tracked) = self.book.get_mut(order_digest) {
                    tracked.report_ms = report_times_ms.get(order_digest).copied().unwrap_or(0);
                    let is_missing =
                        |id: &_| self.funding.reads.is_missing(&(*order_digest, *id)) == Some(true);
                    tracked.funding = match missing_note.filter(is_missing) {
                        _ if outcome.is_ok() => FundingState::Confirmed,
                        Some(note_id)
                            if tracked.funding == FundingState::Unchecked && has_input(auction, &note_id) =>
                        {
                            FundingState::Missing(note_id)
                        }
                        _ => tracked.funding,
                    };
                }
                self.handle_new_response(now_ms, *order_digest);
                if !auction.is_complete() {
                    self.ask_dealers(now_ms, order_digest, effects);
                }
            }
        }
        self.review_batch(now_ms, (coordinator, batch_id), batch, effects);
    }

    pub(crate) fn advance_signer(&mut self, now_ms: u64, effects: &mut Effects) {
        let due_timers: Vec<_> =
            self.signer.timers.extract_if(.., |_, timer_ms| *timer_ms <= now_ms).collect();
        for (id, _) in due_timers {
            if let Some(batch) = self.signer.reviews.get_mut(&id).and_then(|review| review.held_batch.take())
            {
                self.review_batch(now_ms, id, batch, effects);
            }
        }
    }

    /// Endorses the batch, refuses it, or holds it until this member's timers have run out.
    fn review_batch(&mut self, now_ms: u64, id: ProposalId, batch: VerifiedBatch, effects: &mut Effects) {
        let (coordinator, batch_id) = id;
        let mut rejections: BTreeMap<Digest, RejectReason> =
            batch.invalid_parts.iter().map(|invalid| (invalid.order_digest, RejectReason::Invalid)).collect();
        let mut last_deadline_ms = now_ms;
        for verified in &batch.auctions {
            if !verified.auction.is_complete() {
                self.extend_deadline(now_ms, &verified.order_digest, effects);
            }
            match self.review_auction(now_ms, verified, &batch.root) {
                Ok(deadline_ms) => {
                    last_deadline_ms = last_deadline_ms.max(deadline_ms);
                    if deadline_ms > now_ms + MAX_SILENT_WAIT_MS {
                        rejections.entry(verified.order_digest).or_insert(RejectReason::Early);
                    }
                }
                Err(reject_reason) => drop(rejections.insert(verified.order_digest, reject_reason)),
            }
        }
        let is_refused = rejections.values().any(|reject_reason| *reject_reason != RejectReason::Early);
        if !rejections.is_empty() {
            let refusal = PeerMessage::Refusal { batch_id, rejections: rejections.into_iter().collect() };
            effects.outbox.send(self.committee.get_key(coordinator), &refusal);
        }
        if is_refused {
            self.signer.remove_review(id);
        } else if last_deadline_ms > now_ms {
            self.signer.timers.insert(id, last_deadline_ms);
            self.signer.reviews.entry(id).and_modify(|review| review.held_batch = Some(batch));
        } else {
            self.signer.remove_review(id);
            self.endorse_batch(now_ms, coordinator, batch_id, batch, effects);
        }
    }

    /// Returns the time from which this member may sign the auction, if nothing changes until then.
    fn review_auction(
        &mut self,
        now_ms: u64,
        verified: &VerifiedAuction,
        root: &Digest,
    ) -> Result<u64, RejectReason> {
        let VerifiedAuction { order_digest, auction, .. } = verified;
        self.check_expiry(&auction.order).map_err(|_| RejectReason::Invalid)?;
        if self
            .store
            .find_resendable_root(*order_digest)
            .is_some_and(|certified_root| certified_root != *root)
        {
            return Err(RejectReason::Decided);
        }
        let deadline_ms = if auction.is_complete() { 0 } else { self.review_omissions(verified)? };
        let deadline_ms = deadline_ms.max(self.review_missing_note(now_ms, verified)?);
        if self.losses.has_winner_lost(verified) { Err(RejectReason::Decided) } else { Ok(deadline_ms) }
    }

    /// Returns this member's deadline of an incomplete auction, unless it holds a valid response that the auction lacks.
    fn review_omissions(&mut self, verified: &VerifiedAuction) -> Result<u64, RejectReason> {
        let VerifiedAuction { order_digest, auction, .. } = verified;
        let tracked = self.book.get(order_digest).ok_or(RejectReason::Invalid)?;
        let (entry, deadline_ms) = (tracked.entry.clone(), tracked.deadline_ms);
        let mut omitted_responses = Vec::new();
        for response in &entry.auction.responses {
            let dealer = response.get_dealer();
            if auction.responses.iter().any(|proposed| proposed.get_dealer() == dealer) {
                continue;
            }
            if is_valid_response(&self.committee, &entry, response, &mut self.rng) {
                self.book.insert_response(order_digest, response.clone(), true);
                omitted_responses.push(response.clone());
            } else {
                self.book.exclude_dealer(order_digest, *dealer);
            }
        }
        if omitted_responses.is_empty() {
            Ok(deadline_ms)
        } else {
            Err(RejectReason::Omitted(omitted_responses))
        }
    }

    /// Sends the no-match results of an acceptable batch, and signs its root as soon as its trades are on disk.
    pub(crate) fn endorse_batch(
        &mut self,
        now_ms: u64,
        coordinator: MemberIndex,
        batch_id: u64,
        batch: VerifiedBatch,
        effects: &mut Effects,
    ) {
        let VerifiedBatch { auctions, trades, trade_terms, root, .. } = batch;
        let mut matched_auctions = Vec::with_capacity(trades.len());
        for &VerifiedAuction { order_digest, ref auction, ref outcome, .. } in &auctions {
            self.postpone_takeover(&order_digest);
            if matches!(outcome, Err(Unmatched::Timeout)) {
                self.report_dealer_outage(now_ms, order_digest, effects);
            }
            match outcome.clone() {
                Err(no_match_reason) => self.send_to_client(
                    &order_digest,
                    &ToMember::Unmatched { order_digest, no_match_reason },
                    effects,
                ),
                Ok(_) => matched_auctions.push(auction.clone()),
            }
            if let Some(tracked) = self.book.get_mut(&order_digest) {
                tracked.no_match_reason = outcome.clone().err();
            }
        }
        if !trades.is_empty() && self.store.get(&root).is_none() {
            let trades: Arc<[_]> = trades.into();
            let entry = encode(&LogEntry::Batch { coordinator, trades: trades.clone() });
            let signed = self.store.insert(root, coordinator, trades);
            signed.sync_waiters = Some(BTreeSet::new());
            let retention_ms = signed.get_retention_ms(&self.committee.configuration.parameters);
            self.log_trade_terms(trade_terms, retention_ms, effects);
            self.disputes.append_entry(
                entry,
                retention_ms,
                Some(Completion(CompletionKind::Synced { root })),
                effects,
            );
            self.disputes.schedule_certificate_fetch(now_ms, root);
            self.signer.append_times_ms.insert(root, now_ms);
        }
        self.report_losses(&auctions, effects);
        self.store.keep_auctions(root, matched_auctions, now_ms.saturating_add(self.book.get_retention_ms()));
        match self.store.get_mut(&root).and_then(|signed| signed.sync_waiters.as_mut()) {
            Some(waiters) => drop(waiters.insert((coordinator, batch_id))),
            None => self.send_endorsement(now_ms, (coordinator, batch_id), &root, effects),
        }
    }

    pub(crate) fn handle_synced_batch(&mut self, now_ms: u64, root: Digest, effects: &mut Effects) {
        if let Some(appended_ms) = self.signer.append_times_ms.remove(&root) {
            update_average(&mut self.signer.sync_latency, now_ms - appended_ms);
        }
        for id in self.store.get_mut(&root).and_then(|signed| signed.sync_waiters.take()).unwrap_or_default()
        {
            self.send_endorsement(now_ms, id, &root, effects);
        }
    }

    fn send_endorsement(&mut self, now_ms: u64, id: ProposalId, root: &Digest, effects: &mut Effects) {
        let ((coordinator, batch_id), signature) = (id, self.committee.sign_root(root));
        if coordinator == self.committee.own_index {
            self.handle_endorsement(now_ms, coordinator, batch_id, signature, effects);
        } else {
            let message =
                PeerMessage::Endorsement { batch_id, revision: self.committee.get_revision(), signature };
            effects.outbox.send(self.committee.get_key(coordinator), &message);
        }
    }
}
