//! The figures of S1 to S3, and the outcomes that depend on who was honest.

use std::{collections::HashSet, ops::RangeInclusive};

use vireo_crypto::PublicKey;
use vireo_protocol::{Nullifier, Refusal, TradeReference};

use crate::{Context, Promise, observations::Observations, report::require};

/// S1 is exercised once this many claims are pending.
const S1_PENDING_CLAIMS: usize = 50_000;

#[derive(Default)]
struct Counts {
    max_pending: usize,
    throttled: usize,
    contended: usize,
    settled: usize,
    challenged: usize,
    defended: usize,
    rejected: usize,
    forfeited_by_honest_venues: usize,
    forfeited_by_watchers: usize,
    settled_false_claims: usize,
    exempt_loss_count: usize,
    max_answer_ms: u64,
}

pub(super) struct Situations<'a> {
    context: Context<'a>,
    observations: &'a Observations,
    /// The bond accounts of the members' claim watchers.
    watchers: HashSet<PublicKey>,
    duplicate_orders: HashSet<Nullifier>,
    counts: Counts,
}

impl<'a> Situations<'a> {
    pub fn new(context: Context<'a>, observations: &'a Observations) -> Self {
        Self {
            context,
            observations,
            watchers: context.market.members.iter().map(|member| member.gateway).collect(),
            duplicate_orders: HashSet::new(),
            counts: Counts::default(),
        }
    }

    fn is_false_claim(&self, reference: &TradeReference) -> bool {
        self.observations.false_claims.contains(&reference.trade_digest)
    }

    fn record_lost_bond(&mut self, exceeds_fault_bound: bool, message: std::fmt::Arguments) {
        self.counts.exempt_loss_count += usize::from(exceeds_fault_bound);
        for promise in [Promise::P15, Promise::S2].into_iter().filter(|_| !exceeds_fault_bound) {
            self.context.findings.add_violation(promise, message);
        }
    }

    pub fn record_pending_count(&mut self, claim_count: usize) {
        self.counts.max_pending = self.counts.max_pending.max(claim_count);
    }

    pub fn record_refusal(&mut self, reference: &TradeReference, refusal: Refusal) {
        match refusal {
            Refusal::DuplicateNullifier => _ = self.duplicate_orders.insert(reference.nullifier),
            Refusal::InputSpent | Refusal::DealerInputSpent => self.counts.contended += 1,
            _ => {}
        }
    }

    pub fn record_batch_refusals(&mut self, refusals: &[(u16, Refusal)]) {
        self.counts.throttled += refusals.iter().filter(|(_, refusal)| refusal.is_claim_throttled()).count();
    }

    pub fn record_challenge(&mut self) {
        self.counts.challenged += 1;
    }

    /// `unchallenged_ms` is the wall time from the claim's acceptance to its challenge.
    pub fn record_defence(
        &mut self,
        reference: &TradeReference,
        challenger: PublicKey,
        answer_ms: u64,
        unchallenged_ms: RangeInclusive<u64>,
    ) {
        self.counts.defended += 1;
        self.counts.max_answer_ms = self.counts.max_answer_ms.max(answer_ms);
        if self.watchers.contains(&challenger) {
            self.counts.forfeited_by_watchers += 1;
            let nullifier = reference.nullifier;
            let exceeds_fault_bound =
                self.observations.has_decision_outage(reference.venue, &unchallenged_ms);
            self.record_lost_bond(
                exceeds_fault_bound,
                format_args!("a watcher lost its bond on the honest claim {nullifier:.16}"),
            );
        }
    }

    /// `pending_ms` is the wall time from the claim's acceptance to its settlement.
    pub fn record_settlement(&mut self, reference: &TradeReference, pending_ms: RangeInclusive<u64>) {
        self.counts.settled += 1;
        if self.is_false_claim(reference) {
            self.counts.settled_false_claims += 1;
            // A watcher that runs from the middle of the window has time to challenge.
            let window_ms = self.context.configuration.parameters.challenge_window_ms;
            let late_ms = pending_ms.start().saturating_add(window_ms / 2)..=*pending_ms.end();
            let exceeds_fault_bound = [reference.client, reference.dealer]
                .iter()
                .all(|account| self.observations.has_gateway_outage(account, &late_ms));
            require!(
                self.context,
                P5,
                exceeds_fault_bound,
                "the false claim {:.16} settled",
                reference.nullifier
            );
        }
    }

    /// `unchallenged_ms` is the wall time from the claim's acceptance to its challenge, and `response_ms` the rest.
    pub fn record_rejection(
        &mut self,
        reference: &TradeReference,
        unchallenged_ms: RangeInclusive<u64>,
        response_ms: RangeInclusive<u64>,
    ) {
        self.counts.rejected += 1;
        if !self.is_false_claim(reference) {
            self.counts.forfeited_by_honest_venues += 1;
            let TradeReference { venue, nullifier, .. } = reference;
            let exceeds_fault_bound = self.observations.has_decision_outage(*venue, &response_ms)
                || self.observations.has_decision_data_loss(*venue, &unchallenged_ms);
            self.record_lost_bond(
                exceeds_fault_bound,
                format_args!("venue {venue} lost the bond of the honest claim {nullifier:.16}"),
            );
        }
    }

    pub fn finish<'b>(self, open_claims: impl Iterator<Item = &'b TradeReference>) {
        let (findings, counts) = (self.context.findings, &self.counts);
        findings.add_count(Promise::P4, "settled claims", counts.settled);
        findings.add_count(Promise::P5, "challenges", counts.challenged);
        findings.add_count(Promise::P5, "defences", counts.defended);
        findings.add_count(Promise::P5, "rejections", counts.rejected);
        if !self.observations.false_claims.is_empty() {
            let open_count = open_claims.filter(|reference| self.is_false_claim(reference)).count();
            let remark = format!(
                "{} false claims: {} rejected, {} settled, {open_count} still open",
                self.observations.false_claims.len(),
                counts.rejected - counts.forfeited_by_honest_venues,
                counts.settled_false_claims,
            );
            findings.add_remark(Promise::P5, remark);
        }
        if counts.max_pending >= S1_PENDING_CLAIMS {
            findings.add_count(Promise::S1, "claims", counts.settled + counts.rejected);
        }
        let remark = format!(
            "at most {} claims pending; {} throttled by bond, cap or suspension; {} instructions refused for a spent note",
            counts.max_pending, counts.throttled, counts.contended
        );
        findings.add_remark(Promise::S1, remark);
        findings.add_count(Promise::P15, "challenges", counts.challenged);
        findings.add_count(Promise::S2, "challenges", counts.challenged);
        if counts.challenged > 0 {
            let remark = format!(
                "slowest answer {} ms of {} ms; honest bonds lost: {} by venues, {} by watchers",
                counts.max_answer_ms,
                self.context.configuration.parameters.response_window_ms,
                counts.forfeited_by_honest_venues,
                counts.forfeited_by_watchers,
            );
            findings.add_remark(Promise::S2, remark);
        }
        if counts.exempt_loss_count > 0 {
            let remark = format!(
                "{} lost bonds are no violation: their venue's decision committee exceeded its fault bound at the time",
                counts.exempt_loss_count
            );
            findings.add_remark(Promise::S2, remark);
        }
        findings.add_count(
            Promise::S3,
            "orders with a second instruction, which was refused",
            self.duplicate_orders.len(),
        );
    }
}
