//! A batch that this member has proposed, with the other members' answers so far.

use std::collections::BTreeMap;

use vireo_crypto::{DecodingHint, Digest, Signature};
use vireo_protocol::{DecisionCertificate, limits::VENUE_COMMITTEE_SIZE};

use crate::{
    auction_state::{AuctionState, TrackedAuction},
    batch::BatchEntry,
    committee::{MemberIndex, MemberSet, Signatures},
    context::Context,
    peer::{MissingNotes, PeerMessage, Proposal},
};

pub(crate) const MIN_RETRY_MS: u64 = 250;

#[derive(Default)]
pub(crate) struct PendingBatch {
    id: u64,
    pub entries: Vec<BatchEntry>,
    pub missing_notes: MissingNotes,
    pub hints: Vec<DecodingHint>,
    pub has_overdue_order: bool,
    /// When its oldest auction closed.
    pub closed_ms: u64,
    pub started_ms: u64,
    /// It holds only auctions that members object to, so it does not count as backlog.
    pub is_contested: bool,
    /// `None` while this member verifies the batch.
    pub root: Option<Digest>,
    /// When to ask the remaining members, or else to retry. It runs only once there is a `root`.
    pub timer_ms: u64,
    pub objectors: MemberSet,
    /// By order digest, the members that refuse the auction.
    pub rejections: BTreeMap<Digest, MemberSet>,
    /// The members that have sent an invalid signature.
    faulty: MemberSet,
    asked_ms: [Option<u64>; VENUE_COMMITTEE_SIZE],
    /// They are verified together, once there are enough.
    signatures: Signatures,
    latencies_ms: Vec<(u64, MemberIndex)>,
}

impl PendingBatch {
    pub fn new(id: u64, closed_ms: u64, started_ms: u64, is_contested: bool) -> Self {
        Self { id, closed_ms, started_ms, is_contested, ..Self::default() }
    }

    pub fn add_auction(&mut self, tracked: &TrackedAuction) {
        let (order_digest, auction) = (tracked.order_digest, tracked.get_auction().clone());
        if let AuctionState::Proposing { missing_note: Some(note_id) }
        | AuctionState::Unmatched { missing_note: Some(note_id) } = tracked.get_state()
        {
            self.missing_notes.insert(order_digest, note_id);
        }
        self.entries.push(BatchEntry { order_digest, auction, is_order_verified: tracked.is_order_verified });
        self.has_overdue_order |= tracked.is_overdue;
    }

    pub fn is_asked(&self, member: MemberIndex) -> bool {
        self.asked_ms[usize::from(member)].is_some()
    }

    pub fn has_signed(&self, member: MemberIndex) -> bool {
        self.signatures.contains_key(&member)
    }

    pub fn send_proposal(&mut self, context: &mut Context, members: Vec<MemberIndex>) {
        if members.is_empty() {
            return;
        }
        members
            .iter()
            .for_each(|member| _ = self.asked_ms[usize::from(*member)].get_or_insert(context.now_ms));
        let proposal = Proposal {
            batch_id: self.id,
            is_verified: self.root.is_some(),
            auctions: self.entries.iter().map(|entry| entry.auction.clone()).collect(),
            missing_notes: self.missing_notes.clone(),
            hints: self.hints.clone(),
        };
        let keys = members.into_iter().map(|member| context.committee.get_key(member));
        context.effects.outbox.broadcast(keys, &PeerMessage::Proposal(proposal));
    }

    /// Sends the proposal to the members that have not been asked, and returns whether there were any.
    pub fn ask_remaining_members(&mut self, context: &mut Context) -> bool {
        let members: Vec<_> =
            context.committee.list_peers().filter(|member| !self.is_asked(*member)).collect();
        let is_widened = !members.is_empty();
        if is_widened {
            self.timer_ms = context.now_ms + MIN_RETRY_MS + context.pacing.get_repeat_delay_ms();
            self.send_proposal(context, members);
        }
        is_widened
    }

    pub fn add_signature(&mut self, now_ms: u64, member: MemberIndex, signature: Signature) {
        if !self.has_signed(member) && !self.faulty.contains(member) {
            self.signatures.insert(member, signature);
            self.latencies_ms
                .push((now_ms - self.asked_ms[usize::from(member)].unwrap_or(self.started_ms), member));
        }
    }

    /// Ignores the orders that the batch does not hold.
    pub fn add_refusal(&mut self, member: MemberIndex, order_digests: &[Digest]) {
        self.objectors.insert(member);
        for entry in self.entries.iter().filter(|entry| order_digests.contains(&entry.order_digest)) {
            self.rejections.entry(entry.order_digest).or_default().insert(member);
        }
    }

    /// Returns the certificate if the batch has enough valid signatures. It asks all members if one is invalid.
    pub fn create_certificate(&mut self, context: &mut Context) -> Option<DecisionCertificate> {
        let root = self.root?;
        let certificate = context.committee.create_certificate(root, &self.signatures)?;
        if context.committee.is_valid_certificate(&certificate, &mut context.rng) {
            return Some(certificate);
        }
        for (member, _) in self.signatures.extract_if(.., |member, signature| {
            !context.committee.is_valid_signature(*member, &root, signature)
        }) {
            tracing::warn!(member, "a member sent an invalid endorsement");
            self.faulty.insert(member);
        }
        self.ask_remaining_members(context);
        context.committee.create_certificate(root, &self.signatures)
    }

    /// Returns each signer with the time from its proposal to its signature.
    pub fn list_latencies_ms(&self) -> Vec<(u64, MemberIndex)> {
        self.latencies_ms.iter().copied().filter(|(_, member)| self.has_signed(*member)).collect()
    }
}
