//! Proposes closed auctions in pipelined batches, and collects five signatures for each.
//!
//! A proposal goes to the four members that signed last, and to all six after a timeout or a rejection. One
//! member's rejection never stops a batch, since that member may lie. A batch is split when rejections rule out
//! a quorum, or when it is still uncertified at a retry.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use rand::RngExt;
use vireo_crypto::{Commitment, Digest, Signature};
use vireo_market::{
    Auction, Response,
    messages::{NO_MATCH_MARGIN_MS, OrderRefusal, ToMember},
};
use vireo_protocol::{
    DecisionCertificate,
    limits::{DECISION_QUORUM, MAX_PROVED_VALUES},
    wire::Outbox,
};

use crate::{
    DecisionCore,
    batch::{BatchEntry, InvalidPart, Part, VerifiedAuction, VerifiedBatch},
    book::AuctionState,
    committee::{Committee, HONEST_WITNESS_COUNT, MemberIndex, MemberSet, Signatures},
    funding::FundingState,
    machine::Effects,
    peer::{MAX_AUCTIONS_PER_BATCH, PeerMessage, RejectReason},
};

/// The least time between two batches that are not full. Each costs five syncs and a certificate.
const BATCH_INTERVAL_MS: u64 = 100;
/// The interval after the first batch of a burst, which holds only the auction that closed first.
const FIRST_BATCH_INTERVAL_MS: u64 = 50;
/// A batch is the first of a burst if there was none for this long.
const MIN_IDLE_MS: u64 = 500;
/// A batch takes no further auction past this many encoded bytes.
const MAX_BATCH_BYTES: usize = 2 << 20;
const MAX_PIPELINED_BATCHES: usize = 4;
/// How long the four preferred members have before the other two are asked.
const WIDEN_TIMEOUT_MS: u64 = 80;
const FIRST_RETRY_MS: u64 = 250;
/// How long a batch is retried. An escalation revives its auctions afterwards.
const BATCH_TIMEOUT_MS: u64 = 5_000;
/// New orders are refused while a closed auction has been queued or pipelined for this long.
const MAX_BACKLOG_MS: u64 = 500;

/// The members that object to one auction.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Objectors {
    /// They sign once their timers run out.
    deferring: MemberSet,
    refusing: MemberSet,
}

/// A batch that has been sent to other members.
struct Proposal {
    root: Digest,
    auctions: Vec<VerifiedAuction>,
    cash: Vec<Commitment>,
    /// For each auction, when its lost and late quotes are reported.
    report_times_ms: Vec<u64>,
    asked: MemberSet,
    signatures: Signatures,
    objectors: MemberSet,
    rejections: BTreeMap<Digest, Objectors>,
    /// The members that have sent an invalid signature or response.
    faulty: MemberSet,
    /// When to ask the remaining members, or else to retry.
    timer_ms: u64,
}

struct Batch {
    started_ms: u64,
    /// It holds only auctions that members object to, so it does not count as backlog.
    is_contested: bool,
    /// `None` while this member verifies the batch.
    proposal: Option<Proposal>,
}

pub(crate) struct Coordinator {
    /// Closed auctions with their closing times, oldest first.
    queue: VecDeque<(u64, Digest)>,
    batches: BTreeMap<u64, Batch>,
    next_batch_id: u64,
    next_batch_ms: Option<u64>,
    /// The other members, most responsive first.
    peers: Vec<MemberIndex>,
}

impl Coordinator {
    pub fn new(committee: &Committee, rng: &mut impl RngExt) -> Self {
        Self {
            queue: VecDeque::new(),
            batches: BTreeMap::new(),
            // A random first id keeps a reply to an earlier process from matching a batch of this one.
            next_batch_id: rng.random::<u64>() >> 1,
            next_batch_ms: None,
            peers: committee.list_peers().collect(),
        }
    }

    pub fn enqueue_auction(&mut self, now_ms: u64, order_digest: Digest) {
        self.queue.push_back((now_ms, order_digest));
    }

    pub fn get_queue_length(&self) -> usize {
        self.queue.len()
    }

    pub fn is_overloaded(&self, now_ms: u64) -> bool {
        let queued_ms = self.queue.front().map(|(closed_ms, _)| *closed_ms);
        let started_ms = self.list_pipelined_batches().map(|batch| batch.started_ms);
        started_ms.chain(queued_ms).any(|since_ms| now_ms >= since_ms + MAX_BACKLOG_MS)
    }

    pub fn handle_disconnect(&mut self, now_ms: u64, member: MemberIndex) {
        self.peers.sort_by_key(|peer| *peer == member);
        for proposal in self.batches.values_mut().filter_map(|batch| batch.proposal.as_mut()) {
            if proposal.asked.contains(member) && proposal.asked.len() < self.peers.len() {
                proposal.timer_ms = now_ms;
            }
        }
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        let timers = self.batches.values().filter_map(|batch| Some(batch.proposal.as_ref()?.timer_ms));
        timers.chain(self.get_next_batch_ms()).min()
    }

    fn list_pipelined_batches(&self) -> impl Iterator<Item = &Batch> {
        self.batches.values().filter(|batch| !batch.is_contested)
    }

    fn get_next_batch_ms(&self) -> Option<u64> {
        let is_full = self.queue.len() >= MAX_AUCTIONS_PER_BATCH;
        (!self.queue.is_empty() && self.list_pipelined_batches().count() < MAX_PIPELINED_BATCHES)
            .then_some(if is_full { 0 } else { self.next_batch_ms.unwrap_or(0) })
    }

    fn get_proposal_mut(&mut self, batch_id: u64) -> Option<&mut Proposal> {
        self.batches.get_mut(&batch_id)?.proposal.as_mut()
    }
}

impl Proposal {
    fn send(
        &mut self,
        now_ms: u64,
        committee: &Committee,
        batch_id: u64,
        members: Vec<MemberIndex>,
        outbox: &mut Outbox,
    ) {
        if !members.is_empty() {
            members.iter().for_each(|member| self.asked.insert(*member));
            let auctions = self.auctions.iter().map(|verified| verified.auction.clone()).collect();
            let keys = members.into_iter().map(|member| committee.get_key(member));
            let missing_notes = self
                .auctions
                .iter()
                .filter_map(|verified| Some((verified.order_digest, verified.missing_note?)))
                .collect();
            let report_delays_ms =
                self.report_times_ms.iter().map(|time_ms| time_ms.saturating_sub(now_ms)).collect();
            outbox.broadcast(
                keys,
                &PeerMessage::Proposal {
                    batch_id,
                    auctions,
                    cash: self.cash.clone(),
                    missing_notes,
                    report_delays_ms,
                },
            );
        }
    }

    /// Sends the proposal to the members that have not been asked, and returns whether there were any.
    fn widen(&mut self, now_ms: u64, committee: &Committee, batch_id: u64, outbox: &mut Outbox) -> bool {
        let members: Vec<_> = committee.list_peers().filter(|member| !self.asked.contains(*member)).collect();
        let is_widened = !members.is_empty();
        if is_widened {
            self.timer_ms = now_ms + FIRST_RETRY_MS;
            self.send(now_ms, committee, batch_id, members, outbox);
        }
        is_widened
    }
}

/// Returns an upper bound on the values that the auction's trade adds to a proven instruction batch.
fn count_proved_values(auction: &Auction) -> usize {
    let quotes = auction.responses.iter().filter_map(Response::as_quote);
    let dealer_change_count = quotes.map(|quote| quote.terms.funding.len()).max().unwrap_or(0);
    let terms = &auction.order.terms;
    5 * terms.limits.len() + terms.funding.len() + dealer_change_count + terms.dealers.len()
}

impl DecisionCore {
    pub(crate) fn advance_coordinator(&mut self, now_ms: u64, effects: &mut Effects) {
        let is_due =
            |batch: &Batch| batch.proposal.as_ref().is_some_and(|proposal| proposal.timer_ms <= now_ms);
        let due_batches = self.coordinator.batches.iter().filter(|(_, batch)| is_due(batch));
        for batch_id in due_batches.map(|(batch_id, _)| *batch_id).collect::<Vec<_>>() {
            self.handle_batch_timer(now_ms, batch_id, effects);
        }
        while self.coordinator.get_next_batch_ms().is_some_and(|batch_ms| batch_ms <= now_ms) {
            if self.coordinator.is_overloaded(now_ms) {
                self.interleave_queue();
            }
            let entries = self.dequeue_entries();
            if !entries.is_empty() && self.coordinator.queue.is_empty() {
                let was_idle =
                    self.coordinator.next_batch_ms.is_none_or(|batch_ms| now_ms >= batch_ms + MIN_IDLE_MS);
                let interval_ms = if was_idle { FIRST_BATCH_INTERVAL_MS } else { BATCH_INTERVAL_MS };
                self.coordinator.next_batch_ms = Some(now_ms + interval_ms);
            }
            self.start_batch(now_ms, entries, false, effects);
        }
    }

    /// Proposes again every batch that lacks its certificate, and discards the signatures so far.
    pub(crate) fn restart_proposals(&mut self, now_ms: u64, effects: &mut Effects) {
        let proposed = self.coordinator.batches.extract_if(.., |_, batch| batch.proposal.is_some());
        for (_, Batch { is_contested, proposal, .. }) in proposed.collect::<Vec<_>>() {
            let auctions = proposal.map(|proposal| proposal.auctions).unwrap_or_default();
            self.restart_batch(now_ms, &auctions, is_contested, effects);
        }
    }

    /// Starts a batch of those of `auctions` that this member is still proposing.
    fn restart_batch(
        &mut self,
        now_ms: u64,
        auctions: &[VerifiedAuction],
        is_contested: bool,
        effects: &mut Effects,
    ) {
        let entries = (auctions.iter().filter_map(|verified| self.book.get(&verified.order_digest)))
            .filter(|tracked| tracked.get_state() == AuctionState::Proposing)
            .map(|tracked| tracked.entry.clone())
            .collect();
        self.start_batch(now_ms, entries, is_contested, effects);
    }

    /// Reorders the queue so that gateways take turns, and one gateway's backlog does not delay the others.
    fn interleave_queue(&mut self) {
        let mut auction_counts = BTreeMap::<_, usize>::new();
        let mut turns: Vec<_> = (self.coordinator.queue.drain(..))
            .map(|(closed_ms, order_digest)| {
                let order = self.book.get(&order_digest).map(|tracked| &tracked.entry.auction.order);
                let gateway =
                    order.and_then(|order| self.committee.find_gateway(&order.get_authorization().client));
                let count = auction_counts.entry(gateway).or_default();
                *count += 1;
                (*count, (closed_ms, order_digest))
            })
            .collect();
        turns.sort_unstable();
        self.coordinator.queue.extend(turns.into_iter().map(|(_, queued)| queued));
    }

    /// Takes as many auctions from the queue as one batch can hold.
    fn dequeue_entries(&mut self) -> Vec<BatchEntry> {
        let (mut entries, mut byte_count, mut value_count) = (Vec::<BatchEntry>::new(), 0, 0);
        while entries.len() < MAX_AUCTIONS_PER_BATCH
            && let Some((_, order_digest)) = self.coordinator.queue.front()
        {
            if let Some(tracked) =
                self.book.get(order_digest).filter(|tracked| tracked.get_state() == AuctionState::Proposing)
            {
                byte_count += tracked.get_byte_count();
                value_count += count_proved_values(&tracked.entry.auction);
                if !entries.is_empty() && (byte_count > MAX_BATCH_BYTES || value_count > MAX_PROVED_VALUES) {
                    break;
                }
                entries.push(tracked.entry.clone());
            }
            self.coordinator.queue.pop_front();
        }
        entries
    }

    fn start_batch(
        &mut self,
        now_ms: u64,
        mut entries: Vec<BatchEntry>,
        is_contested: bool,
        effects: &mut Effects,
    ) {
        // A response that another member has supplied can give a closed auction its first winner.
        entries.retain(|entry| !self.defer_until_checked(entry.order_digest));
        let find_missing_note = |entry: &BatchEntry| match self.book.get(&entry.order_digest)?.funding {
            FundingState::Missing(note_id) => Some((entry.order_digest, note_id)),
            _ => None,
        };
        let missing_notes = entries.iter().filter_map(find_missing_note).collect();
        if !entries.is_empty() {
            let batch_id = self.coordinator.next_batch_id;
            self.coordinator.next_batch_id += 1;
            self.coordinator
                .batches
                .insert(batch_id, Batch { started_ms: now_ms, is_contested, proposal: None });
            self.spawn_verification(
                self.committee.own_index,
                batch_id,
                entries,
                Vec::new(),
                missing_notes,
                effects,
            );
        }
    }

    /// Sends the valid auctions of a batch that this member has verified, and signs them itself.
    pub(crate) fn propose_batch(
        &mut self,
        now_ms: u64,
        batch_id: u64,
        batch: VerifiedBatch,
        effects: &mut Effects,
    ) {
        self.handle_invalid_parts(now_ms, &batch.invalid_parts, effects);
        let Some(pending) = self.coordinator.batches.remove(&batch_id).filter(|_| !batch.auctions.is_empty())
        else {
            return;
        };
        if batch.auctions.iter().any(|verified| self.losses.has_winner_lost(verified)) {
            for verified in batch.auctions.iter().filter(|verified| self.losses.has_winner_lost(verified)) {
                self.book.set_state(&verified.order_digest, AuctionState::Idle, None);
            }
            return self.restart_batch(now_ms, &batch.auctions, pending.is_contested, effects);
        }
        // In a takeover some members are likely to be faulty, so all are asked at once.
        let (mut is_takeover, mut report_times_ms) = (false, Vec::new());
        for VerifiedAuction { order_digest, auction, .. } in &batch.auctions {
            self.book.merge_verified(now_ms, *order_digest, auction, now_ms);
            let tracked = self.book.get_mut(order_digest).expect("the auction was just merged");
            is_takeover |= tracked.watch.is_started();
            tracked.report_ms = tracked.get_unmatched_close_ms().saturating_add(NO_MATCH_MARGIN_MS);
            report_times_ms.push(tracked.report_ms);
        }
        let mut proposal = Proposal {
            root: batch.root,
            auctions: batch.auctions.clone(),
            cash: batch.trades.iter().flat_map(|trade| &trade.cash).copied().collect(),
            report_times_ms,
            asked: MemberSet::default(),
            signatures: Signatures::new(),
            objectors: MemberSet::default(),
            rejections: BTreeMap::new(),
            faulty: MemberSet::default(),
            timer_ms: now_ms + WIDEN_TIMEOUT_MS + self.signer.get_latency_ms(),
        };
        if is_takeover || pending.is_contested {
            proposal.widen(now_ms, &self.committee, batch_id, &mut effects.outbox);
        } else {
            let members = self.coordinator.peers[..DECISION_QUORUM - 1].to_vec();
            proposal.send(now_ms, &self.committee, batch_id, members, &mut effects.outbox);
        }
        self.coordinator.batches.insert(batch_id, Batch { proposal: Some(proposal), ..pending });
        self.endorse_batch(now_ms, self.committee.own_index, batch_id, batch, effects);
    }

    /// Refuses each invalid order, and reopens each auction that had an invalid response without it.
    fn handle_invalid_parts(&mut self, now_ms: u64, invalid_parts: &[InvalidPart], effects: &mut Effects) {
        for parts in invalid_parts.chunk_by(|left, right| left.order_digest == right.order_digest) {
            let order_digest = parts[0].order_digest;
            for InvalidPart { part, error, .. } in parts {
                tracing::debug!(%order_digest, ?part, %error, "an auction failed verification");
                match part {
                    Part::Response(dealer) | Part::Funding(dealer) => {
                        self.book.exclude_dealer(&order_digest, *dealer)
                    }
                    Part::Order => {
                        self.book.set_state(&order_digest, AuctionState::Idle, None);
                        let refusal = OrderRefusal::Invalid { reason: error.to_string() };
                        self.metrics.count_refusal(&refusal);
                        self.send_to_client(
                            &order_digest,
                            &ToMember::Refused { order_digest, refusal },
                            effects,
                        );
                    }
                }
            }
            if self.book.get_state(&order_digest) == AuctionState::Proposing {
                self.collect_responses(now_ms, order_digest);
            }
        }
    }

    pub(crate) fn handle_endorsement(
        &mut self,
        now_ms: u64,
        sender: MemberIndex,
        batch_id: u64,
        signature: Signature,
        effects: &mut Effects,
    ) {
        let Some(proposal) = self.coordinator.get_proposal_mut(batch_id) else { return };
        if proposal.signatures.contains_key(&sender) || proposal.faulty.contains(sender) {
            return;
        }
        if sender != self.committee.own_index
            && !self.committee.is_valid_signature(sender, &proposal.root, &signature)
        {
            tracing::warn!(sender, "a member sent an invalid endorsement");
            proposal.faulty.insert(sender);
            proposal.widen(now_ms, &self.committee, batch_id, &mut effects.outbox);
            return;
        }
        proposal.signatures.insert(sender, signature);
        if let Some(certificate) = self.committee.create_certificate(proposal.root, &proposal.signatures) {
            self.conclude_batch(now_ms, batch_id, certificate, effects);
        }
    }

    fn conclude_batch(
        &mut self,
        now_ms: u64,
        batch_id: u64,
        certificate: DecisionCertificate,
        effects: &mut Effects,
    ) {
        let Some(Batch { started_ms, proposal: Some(Proposal { auctions, signatures, .. }), .. }) =
            self.coordinator.batches.remove(&batch_id)
        else {
            return;
        };
        self.metrics.record_batch(started_ms, now_ms, auctions.len());
        self.coordinator.peers.sort_by_key(|peer| !signatures.contains_key(peer));
        let order_digests: Vec<_> = auctions.iter().map(|verified| verified.order_digest).collect();
        order_digests
            .iter()
            .for_each(|order_digest| self.book.set_state(order_digest, AuctionState::Idle, None));
        let message = PeerMessage::Certificate { certificate: certificate.clone(), order_digests };
        effects.outbox.broadcast(self.committee.list_peer_keys(), &message);
        self.announce_batch(&certificate, &auctions, effects);
        self.store_certificate(now_ms, Arc::new(certificate), effects);
    }

    pub(crate) fn handle_refusal(
        &mut self,
        now_ms: u64,
        sender: MemberIndex,
        batch_id: u64,
        rejections: Vec<(Digest, RejectReason)>,
        effects: &mut Effects,
    ) {
        let Some(proposal) = self.coordinator.get_proposal_mut(batch_id) else { return };
        if proposal.faulty.contains(sender) {
            return;
        }
        proposal.objectors.insert(sender);
        let mut omitted_responses = Vec::new();
        for (order_digest, reject_reason) in rejections {
            if proposal.auctions.iter().any(|verified| verified.order_digest == order_digest) {
                let objectors = proposal.rejections.entry(order_digest).or_default();
                match reject_reason {
                    RejectReason::Early => objectors.deferring.insert(sender),
                    RejectReason::Decided | RejectReason::Invalid => objectors.refusing.insert(sender),
                    RejectReason::Omitted(responses) => {
                        objectors.refusing.insert(sender);
                        omitted_responses
                            .extend(responses.into_iter().map(|response| (order_digest, response)));
                    }
                }
            }
        }
        let sender_key = self.committee.get_key(sender);
        let is_honest = (omitted_responses.into_iter()).all(|(order_digest, response)| {
            self.handle_relayed_response(now_ms, sender_key, order_digest, response)
        });
        let Some(proposal) = self.coordinator.get_proposal_mut(batch_id) else { return };
        if !is_honest {
            tracing::warn!(sender, "a member returned an invalid response");
            proposal.faulty.insert(sender);
        }
        if proposal.objectors.len() < HONEST_WITNESS_COUNT || !self.split_batch(now_ms, batch_id, effects) {
            let proposal = self.coordinator.get_proposal_mut(batch_id).expect("the batch was not split");
            proposal.widen(now_ms, &self.committee, batch_id, &mut effects.outbox);
        }
    }

    fn handle_batch_timer(&mut self, now_ms: u64, batch_id: u64, effects: &mut Effects) {
        let Some(proposal) = self.coordinator.get_proposal_mut(batch_id) else { return };
        if proposal.widen(now_ms, &self.committee, batch_id, &mut effects.outbox)
            || self.split_batch(now_ms, batch_id, effects)
        {
            return;
        }
        let Some(Batch { started_ms, is_contested, proposal: Some(proposal) }) =
            self.coordinator.batches.get_mut(&batch_id)
        else {
            return;
        };
        let age_ms = now_ms - *started_ms;
        if age_ms < BATCH_TIMEOUT_MS.saturating_add(self.committee.market.quote_timeout_ms) {
            *is_contested |= proposal.rejections.len() == proposal.auctions.len();
            proposal.timer_ms = now_ms + (age_ms / 2).max(FIRST_RETRY_MS);
            let members =
                self.committee.list_peers().filter(|member| !proposal.signatures.contains_key(member));
            proposal.send(now_ms, &self.committee, batch_id, members.collect(), &mut effects.outbox);
        } else {
            tracing::warn!(
                signature_count = proposal.signatures.len(),
                age_ms,
                "abandoning an uncertified batch"
            );
            for verified in &proposal.auctions {
                self.book.set_state(&verified.order_digest, AuctionState::Idle, None);
            }
            self.coordinator.batches.remove(&batch_id);
        }
    }

    /// Replaces a batch by one for each set of objectors, so that a contested auction delays no other.
    ///
    /// An auction that has gained a response is proposed anew, and one that no quorum can sign is dropped.
    /// Returns `false`, and changes nothing, if the result would be the same batch.
    fn split_batch(&mut self, now_ms: u64, batch_id: u64, effects: &mut Effects) -> bool {
        let Some(proposal) = self.coordinator.get_proposal_mut(batch_id) else { return false };
        let (mut groups, mut dropped_digests) = (BTreeMap::<Objectors, Vec<BatchEntry>>::new(), Vec::new());
        let mut unchanged_count = 0;
        for VerifiedAuction { order_digest, auction, .. } in &proposal.auctions {
            let tracked =
                self.book.get(order_digest).filter(|tracked| tracked.get_state() == AuctionState::Proposing);
            let objectors = proposal.rejections.get(order_digest).copied().unwrap_or_default();
            match tracked.map(|tracked| &tracked.entry) {
                Some(entry) if entry.auction.responses.len() > auction.responses.len() => {
                    groups.entry(Objectors::default()).or_default().push(entry.clone());
                }
                Some(entry) if objectors.refusing.len() < HONEST_WITNESS_COUNT => {
                    groups.entry(objectors).or_default().push(entry.clone());
                    unchanged_count += 1;
                }
                _ => dropped_digests.push(*order_digest),
            }
        }
        if groups.len() == 1 && unchanged_count == proposal.auctions.len() {
            return false;
        }
        self.coordinator.batches.remove(&batch_id);
        dropped_digests
            .iter()
            .for_each(|order_digest| self.book.set_state(order_digest, AuctionState::Idle, None));
        for (objectors, entries) in groups {
            self.start_batch(now_ms, entries, objectors != Objectors::default(), effects);
        }
        true
    }
}
