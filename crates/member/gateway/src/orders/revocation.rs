//! Revokes the attempt of a stopped order by paying its notes to their own account.
//!
//! A halt stops ledger time, so an attempt that was signed just before or during it is still valid afterwards. The
//! ledger executes a block's payments before its instructions, and then refuses the attempt for its spent notes.

use rand::RngExt;
use vireo_crypto::Digest;
use vireo_market::messages::ToVenue;
use vireo_protocol::{Nullifier, PaymentKind, list_input_assets};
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
/// Bounds the wait for a coordinator's report that the auction has closed. A crash during it loses the revocation.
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

impl Orders {
    /// Returns whether the order has an attempt to revoke. Its notes must then stay reserved.
    pub(super) fn schedule_revocation(&mut self, context: &mut Context, nullifier: Nullifier) -> bool {
        let Phase::Attempting(attempt) = &self.orders[&nullifier].phase else { return false };
        let is_live = self.admission.is_stalled(context.now_ms)
            || attempt.order.get_authorization().expiry_ms
                > context.estimate_ledger_time_ms() + MIN_REMAINING_MS;
        let coordinators = if is_live { self.announce_spent_notes(context, &nullifier) } else { Vec::new() };
        let mut due_ms =
            attempt.matched.map_or(context.now_ms, |(matched_ms, _)| matched_ms + MATCH_GRACE_MS);
        if !coordinators.is_empty() {
            due_ms += (2 * context.venues.get_round_trip_ms()).clamp(MIN_REPLY_WAIT_MS, MAX_REPLY_WAIT_MS);
            self.announced_revocations
                .insert(attempt.digest, AnnouncedRevocation { nullifier, due_ms, coordinators });
        }
        is_live && self.revocations.insert((due_ms, nullifier))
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
        let (venues, mut coordinators) = (attempt.order.get_authorization().venues.iter(), Vec::new());
        for &venue in venues.filter(|_| attempt.matched.is_none()) {
            if let Some(index) = context.venues.get_link(venue).get_coordinator(&attempt.digest) {
                let coordinator = context.configuration.venues[usize::from(venue)].decision_nodes[index];
                context.effects.outbox.send(coordinator, &ToVenue::Revoking { order_digest: attempt.digest });
                coordinators.push(DecisionNode { venue, index });
            }
        }
        coordinators
    }

    pub(super) fn revoke_attempts(&mut self, context: &mut Context) {
        self.announced_revocations.retain(|_, announced| context.now_ms < announced.due_ms);
        while let Some(&(_, nullifier)) =
            self.revocations.first().filter(|(due_ms, _)| *due_ms <= context.now_ms)
        {
            self.revocations.pop_first();
            let Some(order) = self.orders.get(&nullifier) else { continue };
            let account = &context.accounts[order.account];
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
                Completion(Completed::RevocationProved(create_payment(
                    &keys,
                    &configuration,
                    draft,
                    &mut rng,
                )))
            });
        }
    }
}
