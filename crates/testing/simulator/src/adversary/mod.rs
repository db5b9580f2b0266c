//! The lies of venues, members and the challenger. Those of settlement nodes are in [`crate::settlement`].
//!
//! A lying venue node is a production core whose messages the adversary drops or alters. The lying members, the
//! challenger and a corrupt quorum have no core: the adversary signs with their keys.

mod dealer;
mod forgery;
mod members;
mod venue_nodes;

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use rand::{RngExt, rngs::ChaCha8Rng, seq::IndexedRandom};
use vireo_crypto::{Digest, PublicKey};
use vireo_market::QuoteFunding;
use vireo_protocol::{
    ChallengeBatch, EncodedSubmission, Event, Nullifier, Signed, Submission, VenueId,
    rpc::LedgerRequest,
    wire::{Envelope, Outbox},
};
use vireo_prover::{CertifiedBatch, testing::ProposedAuctions};

#[cfg(test)]
pub use self::members::sign_order;
use self::{dealer::QuotedAttempt, members::OwnedNote};
use crate::{
    ByzantineBehavior, Plan,
    directory::{CHALLENGER, DIRECTORY, get_key, get_keys},
    oracle::SharedOracle,
    report::Recorder,
    workload::Workload,
};

/// How long the ledger honours what the adversary signs.
const LIFETIME_MS: u64 = 6_000;

pub struct Adversary {
    plan: Rc<Plan>,
    workload: Rc<Workload>,
    oracle: SharedOracle,
    recorder: Recorder,
    rng: ChaCha8Rng,
    /// The settlement node that leads the current view.
    pub leader: PublicKey,
    /// The lying decision and instruction nodes.
    faulty_venue_nodes: BTreeMap<PublicKey, VenueId>,
    /// The dealer with the best quote, by order digest.
    best_dealers: BTreeMap<Digest, PublicKey>,
    /// Selects the recipients from which a coordinator withholds each certificate.
    withholding_seed: u64,
    seen_roots: BTreeSet<Digest>,
    /// A decision member discloses them to a corrupt quorum, which receives no losing quote itself.
    proposed_auctions: ProposedAuctions,
    /// The certified batches that a corrupt quorum or venue has yet to misuse.
    captured_batches: Vec<CertifiedBatch>,
    /// The number of blocks whose events the adversary has read.
    block_count: usize,
    /// The lying members' deposits, by account.
    notes: BTreeMap<PublicKey, Vec<OwnedNote>>,
    /// By order digest.
    quoted_attempts: BTreeMap<Digest, QuotedAttempt>,
    next_heartbeat_ms: u64,
    /// What the dealers have answered to awards, by order digest and dealer.
    fundings: BTreeMap<(Digest, PublicKey), QuoteFunding>,
    /// The recipient and the digest of each proposal that was held back once.
    delayed_proposals: BTreeSet<(PublicKey, Digest)>,
    /// The expiry of an expired quote, relative to the latest block. The longest can win, and then expire in a slow view.
    quote_lifetime_ms: i64,
    /// When the lying client sends its orders.
    lying_order_time_ms: Option<u64>,
    /// What the lying members and nodes send later, by time.
    delayed_messages: BTreeMap<u64, Vec<(PublicKey, Envelope)>>,
    /// The claims to challenge, by time.
    challenges: BTreeMap<u64, Vec<Nullifier>>,
    /// What the adversary sends in this step, each with its sender.
    outgoing: Vec<(PublicKey, Envelope)>,
}

impl Adversary {
    pub fn new(
        plan: Rc<Plan>,
        workload: Rc<Workload>,
        oracle: SharedOracle,
        recorder: Recorder,
        mut rng: ChaCha8Rng,
    ) -> Self {
        let faulty_keys: Vec<_> = plan.lying_nodes.iter().map(|name| get_key(name)).collect();
        let venue_nodes = (0..).zip(&DIRECTORY.configuration.venues).flat_map(|(venue_id, venue)| {
            venue.decision_nodes.into_iter().chain(venue.instruction_nodes).map(move |key| (key, venue_id))
        });
        Self {
            leader: DIRECTORY.configuration.settlement_nodes[0],
            faulty_venue_nodes: venue_nodes.filter(|(key, _)| faulty_keys.contains(key)).collect(),
            best_dealers: BTreeMap::new(),
            withholding_seed: rng.random(),
            seen_roots: BTreeSet::new(),
            proposed_auctions: ProposedAuctions::default(),
            captured_batches: Vec::new(),
            block_count: 0,
            notes: BTreeMap::new(),
            quoted_attempts: BTreeMap::new(),
            next_heartbeat_ms: 0,
            fundings: BTreeMap::new(),
            delayed_proposals: BTreeSet::new(),
            quote_lifetime_ms: *[-5_000, 0, 200, 1_500, 2_200].choose(&mut rng).expect("it is not empty"),
            lying_order_time_ms: None,
            delayed_messages: BTreeMap::new(),
            challenges: BTreeMap::new(),
            outgoing: Vec::new(),
            plan,
            workload,
            oracle,
            recorder,
            rng,
        }
    }

    /// Returns the messages to send, each with its sender. `requests` have reached the lying dealer's gateway.
    pub fn run_step(&mut self, requests: Vec<Envelope>) -> Vec<(PublicKey, Envelope)> {
        let now_ms = self.recorder.get_time_ms();
        let blocks = self.oracle.borrow().get_blocks()[self.block_count..].to_vec();
        self.block_count += blocks.len();
        blocks
            .iter()
            .flat_map(|block| &block.records)
            .for_each(|record| self.handle_event(now_ms, &record.event));
        requests.iter().for_each(|envelope| self.handle_dealer_message(envelope));
        self.send_heartbeats(now_ms);
        if self.lying_order_time_ms.take_if(|time_ms| *time_ms <= now_ms).is_some() {
            self.send_lying_orders();
        }
        std::mem::take(&mut self.captured_batches).iter().for_each(|batch| self.misuse_batch(batch));
        while let Some(entry) = self.challenges.first_entry().filter(|entry| *entry.key() <= now_ms) {
            let claims = entry.remove();
            self.challenge_claims(claims);
        }
        self.outgoing.extend(
            self.delayed_messages.extract_if(..=now_ms, |_, _| true).flat_map(|(_, messages)| messages),
        );
        std::mem::take(&mut self.outgoing)
    }

    pub fn has_delayed_messages(&self) -> bool {
        !self.delayed_messages.is_empty()
    }

    fn handle_event(&mut self, now_ms: u64, event: &Event) {
        match event {
            Event::PaymentApplied(effects) => self.record_deposit(effects),
            Event::ClaimAccepted { effects, .. }
                if self.plan.behaviors.contains(&ByzantineBehavior::FrivolousChallenge)
                    && self.rng.random_bool(0.6) =>
            {
                // The challenge comes at once, or about at the deadline.
                let delay_ms = if self.rng.random_bool(0.7) {
                    100
                } else {
                    DIRECTORY.configuration.parameters.challenge_window_ms - 800
                };
                let time_ms = (now_ms + delay_ms).next_multiple_of(1_000);
                self.challenges.entry(time_ms).or_default().push(effects.reference.nullifier);
            }
            _ => {}
        }
    }

    fn challenge_claims(&mut self, claims: Vec<Nullifier>) {
        claims.iter().for_each(|_| self.recorder.record_behavior(ByzantineBehavior::FrivolousChallenge));
        self.outgoing.extend(list_challenge_messages(claims, self.get_expiry_ms()));
    }

    fn get_expiry_ms(&self) -> u64 {
        self.oracle.borrow().get_header().ledger_time_ms + LIFETIME_MS
    }

    fn submit_to_ledger(&mut self, sender: PublicKey, submission: &Submission) {
        self.outgoing.extend(list_submission_messages(sender, submission));
    }
}

pub fn list_challenge_messages(claims: Vec<Nullifier>, expiry_ms: u64) -> Vec<(PublicKey, Envelope)> {
    let body = ChallengeBatch { challenger: get_key(CHALLENGER), claims, expiry_ms };
    let signature =
        get_keys(CHALLENGER).signing_key.sign(&body.compute_digest(DIRECTORY.configuration.get_network_id()));
    list_submission_messages(get_key(CHALLENGER), &Submission::Challenges(Signed { body, signature }))
}

fn list_submission_messages(sender: PublicKey, submission: &Submission) -> Vec<(PublicKey, Envelope)> {
    let mut outbox = Outbox::default();
    outbox.broadcast(
        DIRECTORY.configuration.settlement_nodes,
        &LedgerRequest::Submit(EncodedSubmission::new(submission)),
    );
    outbox.envelopes.into_iter().map(|envelope| (sender, envelope)).collect()
}
