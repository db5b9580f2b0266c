//! Revokes the attempt of a stopped order by paying its notes to their own account.
//!
//! A halt stops ledger time, so an attempt that was signed just before or during it is still valid afterwards. The
//! ledger executes a block's payments before its instructions, and then refuses the attempt for its spent notes.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use vireo_crypto::Digest;
use vireo_ledger_client::SubmissionOutcome;
use vireo_market::messages::ToVenue;
use vireo_protocol::{
    Nullifier, Payment, PaymentKind, Submission, limits::VENUE_COMMITTEE_SIZE, list_input_assets,
};
use vireo_prover::{PaymentDraft, PayoutDraft, create_payment};
use vireo_runtime::Priority;

use super::{Orders, Phase};
use crate::{
    accounts::{AccountIndex, Holder},
    context::{Completed, Completion, Context},
    venues::DecisionNode,
};

/// A match has this long to reach the ledger before it is revoked, so that a cancellation is no last look at it.
pub(crate) const MATCH_GRACE_MS: u64 = 1_500;
/// Bounds the wait for a coordinator's report that the auction has closed. A crash during it delays the revocation.
const MIN_REPLY_WAIT_MS: u64 = 30;
const MAX_REPLY_WAIT_MS: u64 = 200;
/// A running ledger would execute no payment before an attempt that expires within this time.
const MIN_REMAINING_MS: u64 = 500;

/// A revocation whose auction may have matched, with the notice still on its way.
pub(super) struct AnnouncedRevocation {
    nullifier: Nullifier,
    due_ms: u64,
    coordinators: Vec<DecisionNode>,
}

/// The orders that may need another revocation.
#[derive(Default)]
pub(super) struct RevocationRetries {
    /// By the digest of each submission that a quorum has yet to store.
    unstored_orders: BTreeMap<Digest, Nullifier>,
    /// Their notes were not on the ledger, which can execute the split that creates them after the revocation.
    waiting_orders: BTreeSet<Nullifier>,
    /// Whether a payment of a hosted account has been applied since `waiting_orders` was last checked.
    has_new_payment: bool,
}

impl Orders {
    /// Returns whether the order has an attempt to revoke. Its notes must then stay reserved.
    pub(super) fn schedule_revocation(&mut self, context: &mut Context, nullifier: Nullifier) -> bool {
        let Phase::Attempting(attempt) = &self.orders[&nullifier].phase else { return false };
        let is_live = self.admission.is_stalled(context.now_ms)
            || attempt.order.get_authorization().expiry_ms
                > context.estimate_ledger_time_ms() + MIN_REMAINING_MS;
        if !is_live {
            return false;
        }
        let coordinators = self.announce_spent_notes(context, &nullifier);
        let mut due_ms =
            attempt.matched.map_or(context.now_ms, |(matched_ms, _)| matched_ms + MATCH_GRACE_MS);
        if !coordinators.is_empty() {
            due_ms += (2 * context.venues.get_round_trip_ms()).clamp(MIN_REPLY_WAIT_MS, MAX_REPLY_WAIT_MS);
            self.announced_revocations
                .insert(attempt.digest, AnnouncedRevocation { nullifier, due_ms, coordinators });
        }
        self.queue_revocation(due_ms, nullifier);
        true
    }

    pub(super) fn queue_revocation(&mut self, due_ms: u64, nullifier: Nullifier) {
        self.restored_inputs.holders.remove(&nullifier);
        self.restored_inputs.revoked_orders.insert(nullifier);
        self.revocations.insert((due_ms, nullifier));
    }

    pub fn submit_revocation(&mut self, context: &mut Context, nullifier: Nullifier, payment: Payment) {
        let digest = context.submit(&Submission::Payment(payment));
        self.revocation_retries.unstored_orders.insert(digest, nullifier);
    }

    /// Repeats a revocation that no quorum has stored, since an attempt can outlast any halt.
    pub fn handle_submission(&mut self, now_ms: u64, digest: &Digest, outcome: &SubmissionOutcome) {
        let nullifier = self.revocation_retries.unstored_orders.remove(digest);
        let nullifier = nullifier.filter(|_| *outcome == SubmissionOutcome::TimedOut);
        self.revocations.extend(nullifier.map(|nullifier| (now_ms, nullifier)));
    }

    pub fn handle_own_payment(&mut self) {
        self.revocation_retries.has_new_payment = true;
    }

    /// Gives the attempt `digest` the time of a match, since its coordinator has closed the auction.
    pub(super) fn defer_revocation(&mut self, now_ms: u64, sender: DecisionNode, digest: &Digest) {
        if let Some(announced) = self.announced_revocations.get(digest)
            && announced.coordinators.contains(&sender)
            && self.revocations.remove(&(announced.due_ms, announced.nullifier))
        {
            self.revocations.insert((now_ms + MATCH_GRACE_MS, announced.nullifier));
        }
    }

    /// Handles the match of the member's own quote for `order_digest`, which may spend the notes of its open orders.
    pub fn handle_quote_match(&self, context: &mut Context, account: AccountIndex, order_digest: Digest) {
        let allocator = &context.accounts[account].get_funds().allocator;
        for holder in allocator.list_overlapping_holders(Holder::Quote(order_digest)) {
            if let Holder::Order(nullifier) = holder {
                self.announce_spent_notes(context, &nullifier);
            }
        }
    }

    /// A dealer counts a match on spent notes against the client, so no coordinator may make one.
    ///
    /// Returns the coordinators that it has told.
    fn announce_spent_notes(&self, context: &mut Context, nullifier: &Nullifier) -> Vec<DecisionNode> {
        let Some(Phase::Attempting(attempt)) = self.orders.get(nullifier).map(|order| &order.phase) else {
            return Vec::new();
        };
        let mut coordinators = Vec::new();
        for venue in attempt.list_unanswered_venues().filter(|_| attempt.matched.is_none()) {
            let link = context.venues.get_link(venue);
            // The link has no coordinator for an order that is moving, has timed out, or whose client has excluded the venue.
            let indexes = match link.get_coordinator(&attempt.digest) {
                Some(index) => index..index + 1,
                None if link.is_unsent(&attempt.digest) => continue,
                None => 0..VENUE_COMMITTEE_SIZE,
            };
            let members = &context.configuration.venues[usize::from(venue)].decision_nodes[indexes.clone()];
            let message = ToVenue::Revoking { order_digest: attempt.digest };
            context.effects.outbox.broadcast(members.iter().copied(), &message);
            coordinators.extend(indexes.map(|index| DecisionNode { venue, index }));
        }
        coordinators
    }

    /// Repeats each revocation whose notes the ledger has created since.
    fn resume_revocations(&mut self, context: &mut Context) {
        for nullifier in std::mem::take(&mut self.revocation_retries.waiting_orders) {
            let Some(order) = self.orders.get(&nullifier) else { continue };
            if context.accounts[order.account].get_funds().are_on_ledger(&order.inputs) {
                self.reserve_inputs(context, nullifier);
                self.revocations.insert((context.now_ms, nullifier));
            } else {
                self.revocation_retries.waiting_orders.insert(nullifier);
            }
        }
    }

    pub(super) fn revoke_attempts(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.revocation_retries.has_new_payment) {
            self.resume_revocations(context);
        }
        self.announced_revocations.retain(|_, announced| context.now_ms < announced.due_ms);
        while let Some(&(_, nullifier)) =
            self.revocations.first().filter(|(due_ms, _)| *due_ms <= context.now_ms)
        {
            self.revocations.pop_first();
            let Some(order) = self.orders.get(&nullifier) else { continue };
            let account = &context.accounts[order.account];
            if !account.get_funds().are_on_ledger(&order.inputs) {
                self.revocation_retries.waiting_orders.insert(nullifier);
            }
            let Some(funding) = account.get_funds().create_funding(&order.inputs) else { continue };
            let totals = funding.get_totals().iter().map(|total| total.get_amount().unwrap_or(0));
            let amounts = list_input_assets(funding.get_inputs()).into_iter().zip(totals).collect();
            let draft = PaymentDraft {
                kind: PaymentKind::Transfer,
                payment_tag: Digest(context.rng.random()),
                funding,
                payouts: vec![PayoutDraft { payee: account.keys.address, amounts }],
                expiry_ms: order.stored.lifetime.lease_end_ms,
            };
            let (keys, configuration, mut rng) =
                (account.keys.clone(), context.configuration.clone(), context.fork_rng());
            context.effects.spawn_job(Priority::Urgent, move || {
                let result = create_payment(&keys, &configuration, draft, &mut rng);
                Completion(Completed::RevocationProved(nullifier, result))
            });
        }
    }
}
