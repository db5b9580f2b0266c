//! Revokes the live attempts of a stopped order by paying the notes of each to their own account.
//!
//! An attempt is live from its first send until it expires, unless all its venues have closed it as without a trade.
//! A refusal or a timeout proves nothing, since a member that has received the attempt can start its auction later.
//! Notes that the order has released are paid only while they are free, so a revocation never fails another order.
//!
//! A halt stops ledger time, so an attempt that was signed just before or during it is still valid afterwards. The
//! ledger executes a block's payments before its instructions, and then refuses the attempt for its spent notes.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use rand::RngExt;
use vireo_crypto::Digest;
use vireo_ledger_client::SubmissionOutcome;
use vireo_market::messages::ToVenue;
use vireo_protocol::{
    Nullifier, Payment, PaymentKind, Submission, limits::VENUE_COMMITTEE_SIZE, list_input_assets,
};
use vireo_prover::{PaymentDraft, PayoutDraft, create_payment};
use vireo_runtime::Priority;
use vireo_wallet::GroupId;

use super::{Orders, Phase, attempt::Attempt, retry::RetryHistory};
use crate::{
    accounts::{AccountIndex, Holder},
    api::Failure,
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

/// An order's nullifier, and an index into its [`LiveAttempts`].
pub(crate) type RevocationId = (Nullifier, usize);

#[derive(Clone, Copy, PartialEq, Eq)]
enum RevocationStage {
    Unrequested,
    Due,
    /// Others hold all the notes, or the ledger has yet to execute the split that creates them.
    AwaitingNotes,
    Submitted,
}

struct LiveAttempt {
    inputs: Vec<GroupId>,
    /// On ledger time.
    expiry_ms: u64,
    stage: RevocationStage,
}

/// The live attempts of one order that have ended at the gateway, one for each list of notes.
#[derive(Default)]
pub(super) struct LiveAttempts {
    attempts: Vec<LiveAttempt>,
    /// The local time before which a revocation could fail a match of the order's latest attempt.
    min_revocation_ms: u64,
}

impl RetryHistory {
    /// Adds the order's current attempt, which spends `inputs`, to `live_attempts` if it can trade.
    pub fn record_live_attempt(&mut self, attempt: &Attempt, inputs: &[GroupId]) {
        if attempt.can_trade(!self.has_expected_inputs) {
            self.live_attempts.add_inputs(inputs, attempt.order.get_authorization().expiry_ms);
        }
    }
}

impl LiveAttempts {
    pub fn add_inputs(&mut self, inputs: &[GroupId], expiry_ms: u64) {
        match self.attempts.iter_mut().find(|live| live.inputs == inputs) {
            Some(live) => live.expiry_ms = live.expiry_ms.max(expiry_ms),
            None => self.attempts.push(LiveAttempt {
                inputs: inputs.to_vec(),
                expiry_ms,
                stage: RevocationStage::Unrequested,
            }),
        }
    }

    pub fn list_inputs(&self) -> impl Iterator<Item = &[GroupId]> {
        self.attempts.iter().map(|live| &live.inputs[..])
    }

    pub fn is_revoked(&self) -> bool {
        self.attempts.iter().any(|live| live.stage != RevocationStage::Unrequested)
    }

    /// Has no effect once a [`RevocationId`] may refer to one.
    pub fn remove_expired_attempts(&mut self, ledger_time_ms: u64) {
        if !self.is_revoked() {
            self.attempts.retain(|live| live.expiry_ms > ledger_time_ms);
        }
    }
}

/// An attempt whose notes are about to be revoked, and whose auction may have matched with the notice still on its way.
pub(super) struct AnnouncedRevocation {
    nullifier: Nullifier,
    due_ms: u64,
    coordinators: Vec<DecisionNode>,
}

/// The orders that may need another revocation.
#[derive(Default)]
pub(super) struct RevocationRetries {
    /// By the digest of each submission that a quorum has yet to store.
    unstored_revocations: BTreeMap<Digest, RevocationId>,
    /// Those with an attempt in [`RevocationStage::AwaitingNotes`].
    waiting_orders: BTreeSet<Nullifier>,
}

impl Orders {
    /// Revokes the live attempts of an order that `cause` has stopped. Returns whether it has any such attempt, whose
    /// notes then stay reserved.
    ///
    /// No attempt outlasts its order on a running ledger. So an expiry revokes only the notes that the order still holds,
    /// which saves an overloaded gateway a payment for each order.
    pub(super) fn schedule_revocation(
        &mut self,
        context: &mut Context,
        nullifier: Nullifier,
        cause: Failure,
    ) -> bool {
        let Some(order) = self.orders.get_mut(&nullifier) else { return false };
        let is_holder = self.restored_inputs.holders.contains(&nullifier)
            || matches!(order.phase, Phase::Signing(_) | Phase::Attempting(_) | Phase::Unmatched(..));
        if let Phase::Attempting(attempt) = &order.phase {
            order.history.record_live_attempt(attempt, &order.inputs);
        }
        let (holder, live_attempts) = (Holder::Order(nullifier), &mut order.history.live_attempts);
        let revokes_all = cause == Failure::Cancelled || self.admission.is_stalled(context.now_ms);
        let min_expiry_ms = context.estimate_ledger_time_ms() + MIN_REMAINING_MS;
        let (was_revoked, mut has_new_revocation, mut are_inputs_revoked) =
            (live_attempts.is_revoked(), false, false);
        for live in
            live_attempts.attempts.iter_mut().filter(|live| live.stage == RevocationStage::Unrequested)
        {
            if is_holder && live.inputs == order.inputs && (revokes_all || live.expiry_ms > min_expiry_ms) {
                (live.stage, has_new_revocation, are_inputs_revoked) = (RevocationStage::Due, true, true);
            } else if revokes_all {
                (live.stage, has_new_revocation) = (RevocationStage::AwaitingNotes, true);
                self.revocation_retries.waiting_orders.insert(nullifier);
            }
        }
        if !has_new_revocation {
            return was_revoked;
        }
        if are_inputs_revoked {
            self.announce_revocation(context, nullifier);
        } else if !was_revoked {
            context.accounts.update_allocator(order.account).release(holder);
        }
        self.restored_inputs.holders.remove(&nullifier);
        self.revocations.insert((context.now_ms, nullifier));
        true
    }

    /// Sets the time before which a revocation could fail a match of the order's current attempt.
    fn announce_revocation(&mut self, context: &mut Context, nullifier: Nullifier) {
        let coordinators = self.announce_spent_notes(context, &nullifier);
        let Some(order) = self.orders.get_mut(&nullifier) else { return };
        let Phase::Attempting(attempt) = &order.phase else { return };
        let mut due_ms =
            attempt.matched.map_or(context.now_ms, |(matched_ms, _)| matched_ms + MATCH_GRACE_MS);
        if !coordinators.is_empty() {
            due_ms += (2 * context.venues.get_round_trip_ms()).clamp(MIN_REPLY_WAIT_MS, MAX_REPLY_WAIT_MS);
            self.announced_revocations
                .insert(attempt.digest, AnnouncedRevocation { nullifier, due_ms, coordinators });
        }
        let live_attempts = &mut order.history.live_attempts;
        live_attempts.min_revocation_ms = live_attempts.min_revocation_ms.max(due_ms);
    }

    pub fn submit_revocation(&mut self, context: &mut Context, id: RevocationId, payment: Payment) {
        let digest = context.submit(&Submission::Payment(payment));
        self.revocation_retries.unstored_revocations.insert(digest, id);
    }

    /// Repeats a revocation that no quorum has stored, since an attempt can outlast any halt.
    pub fn handle_submission(&mut self, now_ms: u64, digest: &Digest, outcome: &SubmissionOutcome) {
        if let Some((nullifier, index)) = self.revocation_retries.unstored_revocations.remove(digest)
            && *outcome == SubmissionOutcome::TimedOut
            && let Some(order) = self.orders.get_mut(&nullifier)
            && let Some(live) = order.history.live_attempts.attempts.get_mut(index)
        {
            live.stage = RevocationStage::Due;
            self.revocations.insert((now_ms, nullifier));
        }
    }

    /// Gives the attempt `digest` the time of a match, since its coordinator has closed the auction.
    pub(super) fn defer_revocation(&mut self, now_ms: u64, sender: DecisionNode, digest: &Digest) {
        if let Entry::Occupied(announced) = self.announced_revocations.entry(*digest)
            && announced.get().coordinators.contains(&sender)
            && let Some(order) = self.orders.get_mut(&announced.remove().nullifier)
        {
            order.history.live_attempts.min_revocation_ms = now_ms + MATCH_GRACE_MS;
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
            // Any member may have an order that is overdue, has moved or timed out, or whose client has excluded the venue.
            let indexes = match link.get_only_coordinator(&attempt.digest) {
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

    /// Takes the free notes of each waiting revocation. It must run before the allocator serves its requests.
    ///
    /// One spent note voids an attempt, so the revocation then covers only those.
    pub(super) fn resume_revocations(&mut self, context: &mut Context) {
        let ledger_time_ms = context.complete.map_or(0, |complete| complete.ledger_time_ms);
        self.revocation_retries.waiting_orders.retain(|&nullifier| {
            let Some(order) = self.orders.get_mut(&nullifier) else { return false };
            let (holder, mut is_waiting) = (Holder::Order(nullifier), false);
            for live in (order.history.live_attempts.attempts.iter_mut()).filter(|live| {
                live.stage == RevocationStage::AwaitingNotes && live.expiry_ms > ledger_time_ms
            }) {
                let notes =
                    context.accounts[order.account].get_funds().list_available_notes(holder, &live.inputs);
                if notes.is_empty() {
                    is_waiting = true;
                    continue;
                }
                let allocator = context.accounts.update_allocator(order.account);
                notes.iter().for_each(|&(asset, group)| allocator.extend_reservation(holder, asset, group));
                live.inputs = notes.into_iter().map(|(_, group)| group).collect();
                live.stage = RevocationStage::Due;
                self.revocations.insert((context.now_ms, nullifier));
            }
            is_waiting
        });
    }

    pub(super) fn revoke_attempts(&mut self, context: &mut Context) {
        self.announced_revocations.retain(|_, announced| context.now_ms < announced.due_ms);
        while let Some(&(_, nullifier)) =
            self.revocations.first().filter(|(due_ms, _)| *due_ms <= context.now_ms)
        {
            self.revocations.pop_first();
            let Some(order) = self.orders.get(&nullifier) else { continue };
            let live_attempts = &order.history.live_attempts;
            if live_attempts.min_revocation_ms > context.now_ms {
                self.revocations.insert((live_attempts.min_revocation_ms, nullifier));
            } else {
                (0..live_attempts.attempts.len())
                    .for_each(|index| self.prove_revocation(context, (nullifier, index)));
            }
        }
    }

    /// Starts the revocation `id` if it is due.
    fn prove_revocation(&mut self, context: &mut Context, id @ (nullifier, index): RevocationId) {
        let order = self.orders.get_mut(&nullifier).expect("the order is open");
        let (account, live) =
            (&context.accounts[order.account], &mut order.history.live_attempts.attempts[index]);
        if live.stage != RevocationStage::Due {
            return;
        }
        live.stage = RevocationStage::Submitted;
        if !account.get_funds().are_on_ledger(&live.inputs) {
            live.stage = RevocationStage::AwaitingNotes;
            self.revocation_retries.waiting_orders.insert(nullifier);
        }
        let Some(funding) = account.get_funds().create_funding(&live.inputs) else { return };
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
            Completion(Completed::RevocationProved(id, result))
        });
    }
}
