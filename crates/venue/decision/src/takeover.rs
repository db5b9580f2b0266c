//! Watches escalated orders, and takes over those that nobody certifies.
//!
//! A watcher's timer starts when the auction could close, not when it is escalated, so a slow dealer causes no
//! takeover. Signs of progress postpone the timer, but only a bounded number of times, since they may be lies.

use std::collections::BTreeMap;

use vireo_crypto::{Digest, PublicKey};
use vireo_market::messages::ToMember;

use crate::{
    DecisionCore,
    book::AuctionState,
    committee::{HONEST_WITNESS_COUNT, MemberIndex, MemberSet},
    machine::Effects,
    peer::{MAX_AUCTIONS_PER_BATCH, PeerMessage},
};

/// How long after an auction could close the first member in rank asks for its certificate.
const CERTIFICATE_QUERY_DELAY_MS: u64 = 100;
/// What each earlier member in rank adds to [`CERTIFICATE_QUERY_DELAY_MS`].
const RANK_DELAY_MS: u64 = 70;
/// How long a member waits for answers to a certificate query.
const CERTIFICATE_QUERY_TIMEOUT_MS: u64 = 50;
const POSTPONEMENT_MS: u64 = 150;
const MAX_POSTPONEMENTS: u8 = 2;
/// A member takes over no auction while a proposal has waited this long for its workers.
const MAX_REVIEW_BACKLOG_MS: u64 = 200;
/// An escalation that arrives this soon after an outcome was sent before the gateway received that outcome.
pub(crate) const CROSSING_MS: u64 = 100;

#[derive(Default)]
pub(crate) struct Watch {
    /// When the auction could first have closed, as far as this member knows. `None` until it is watched.
    closable_ms: Option<u64>,
    postponement_count: u8,
    /// The members that have claimed, since the last escalation, that the order is concluded.
    hint_senders: MemberSet,
    /// When this member last stopped watching on such a claim.
    hinted_ms: Option<u64>,
}

impl Watch {
    pub fn is_started(&self) -> bool {
        self.closable_ms.is_some()
    }
}

impl DecisionCore {
    pub(crate) fn handle_escalation(
        &mut self,
        now_ms: u64,
        gateway: PublicKey,
        order_digest: Digest,
        effects: &mut Effects,
    ) {
        let Some(tracked) = self.book.get_mut(&order_digest) else { return };
        if let Some(no_match_reason) = tracked.no_match_reason.clone() {
            effects.outbox.send(gateway, &ToMember::Unmatched { order_digest, no_match_reason });
        }
        match tracked.get_state() {
            AuctionState::Collecting | AuctionState::Proposing => {
                effects.outbox.send(gateway, &ToMember::Opened { order_digest })
            }
            AuctionState::Idle
                if tracked.watch.hinted_ms.is_none_or(|hinted_ms| now_ms >= hinted_ms + CROSSING_MS) =>
            {
                // A watch that resumes starts over, or else every member would take over at the same moment.
                (tracked.watch.closable_ms, tracked.watch.hint_senders) = (None, MemberSet::default());
                self.schedule_certificate_query(now_ms, order_digest);
            }
            AuctionState::Idle | AuctionState::Watching | AuctionState::QueryingCertificates => {}
        }
    }

    /// Starts watching the auction, or brings its certificate query forward once it is complete.
    pub(crate) fn schedule_certificate_query(&mut self, now_ms: u64, order_digest: Digest) {
        let Some(tracked) = self.book.get_mut(&order_digest) else { return };
        let closable_ms = tracked
            .find_early_close_ms(now_ms)
            .unwrap_or_else(|| tracked.get_response_deadline_ms().max(now_ms));
        if tracked.watch.closable_ms.is_none_or(|previous_ms| closable_ms < previous_ms) {
            tracked.watch.closable_ms = Some(closable_ms);
            let rank = self.committee.get_rank(self.committee.own_index);
            let delay_ms =
                CERTIFICATE_QUERY_DELAY_MS + rank * RANK_DELAY_MS + 2 * self.signer.get_latency_ms();
            self.book.set_state(
                &order_digest,
                AuctionState::Watching,
                Some(closable_ms.saturating_add(delay_ms)),
            );
        }
    }

    pub(crate) fn postpone_takeover(&mut self, order_digest: &Digest) {
        let Some(tracked) = self.book.get_mut(order_digest) else { return };
        if let (AuctionState::Watching | AuctionState::QueryingCertificates, Some(timer_ms)) =
            (tracked.get_state(), tracked.get_timer_ms())
            && tracked.watch.postponement_count < MAX_POSTPONEMENTS
        {
            tracked.watch.postponement_count += 1;
            let delay_ms = POSTPONEMENT_MS + 2 * self.signer.get_latency_ms();
            self.book.set_state(
                order_digest,
                AuctionState::Watching,
                Some(timer_ms.saturating_add(delay_ms)),
            );
        }
    }

    pub(crate) fn send_certificate_queries(
        &mut self,
        now_ms: u64,
        order_digests: &[Digest],
        effects: &mut Effects,
    ) {
        let timer_ms = now_ms + CERTIFICATE_QUERY_TIMEOUT_MS + self.signer.get_latency_ms();
        for order_digest in order_digests {
            self.book.set_state(order_digest, AuctionState::QueryingCertificates, Some(timer_ms));
        }
        for chunk in order_digests.chunks(MAX_AUCTIONS_PER_BATCH) {
            let certificate_query = PeerMessage::CertificateQuery { order_digests: chunk.to_vec() };
            effects.outbox.broadcast(self.committee.list_peer_keys(), &certificate_query);
        }
    }

    pub(crate) fn handle_certificate_query(
        &mut self,
        sender: MemberIndex,
        order_digests: Vec<Digest>,
        effects: &mut Effects,
    ) {
        let is_sender_earlier =
            self.committee.get_rank(sender) < self.committee.get_rank(self.committee.own_index);
        let (mut certificates, mut pending_digests) = (BTreeMap::new(), Vec::new());
        for order_digest in order_digests {
            if let Some((_, certificate)) = self.store.list_certified(order_digest).next() {
                let (_, digests) =
                    certificates.entry(certificate.root).or_insert_with(|| (certificate.clone(), Vec::new()));
                digests.push(order_digest);
                continue;
            }
            match self.book.get_state(&order_digest) {
                AuctionState::Collecting | AuctionState::Proposing => pending_digests.push(order_digest),
                AuctionState::Watching => self.postpone_takeover(&order_digest),
                AuctionState::QueryingCertificates if is_sender_earlier => {
                    self.postpone_takeover(&order_digest)
                }
                AuctionState::QueryingCertificates | AuctionState::Idle => {}
            }
        }
        let sender_key = self.committee.get_key(sender);
        for (certificate, order_digests) in certificates.into_values() {
            effects.outbox.send(sender_key, &PeerMessage::Certificate { certificate, order_digests });
        }
        if !pending_digests.is_empty() {
            effects.outbox.send(sender_key, &PeerMessage::Pending { order_digests: pending_digests });
        }
    }

    /// Stops watching orders that `sender` claims are concluded, until their gateways escalate them again.
    ///
    /// The claim cannot be checked, so after the first time it takes enough members to include an honest one.
    pub(crate) fn handle_conclusion_hints(
        &mut self,
        now_ms: u64,
        sender: MemberIndex,
        order_digests: &[Digest],
    ) {
        for order_digest in order_digests {
            let Some(tracked) = self.book.get_mut(order_digest) else { continue };
            if matches!(tracked.get_state(), AuctionState::Watching | AuctionState::QueryingCertificates) {
                let watch = &mut tracked.watch;
                watch.hint_senders.insert(sender);
                if watch.hinted_ms.is_none() || watch.hint_senders.len() >= HONEST_WITNESS_COUNT {
                    watch.hinted_ms = Some(now_ms);
                    self.book.set_state(order_digest, AuctionState::Idle, None);
                }
            }
        }
    }

    /// An overloaded member goes back to watching, which leaves the auction to the next in rank.
    ///
    /// A backlog of others' proposals counts too. Its cause usually delays the coordinator as well, and each takeover
    /// would make all members verify the auction once more.
    pub(crate) fn take_over(&mut self, now_ms: u64, order_digest: Digest) {
        let Some(tracked) = self.book.get_mut(&order_digest) else { return };
        let has_backlog = (self.signer.find_oldest_unverified_ms())
            .is_some_and(|received_ms| now_ms >= received_ms + MAX_REVIEW_BACKLOG_MS);
        if has_backlog || self.coordinator.is_overloaded(now_ms) {
            tracked.watch.closable_ms = None;
            self.schedule_certificate_query(now_ms, order_digest);
        } else {
            tracing::debug!(%order_digest, "taking over an auction");
            self.collect_responses(now_ms, order_digest);
        }
    }
}
