//! Which faults of the plan reached an order, and so can explain a missed quote or an expiry.

use vireo_crypto::Digest;
use vireo_market::messages::MAX_EXTENSION_MS;

use super::Oracle;
use crate::{
    directory::{DIRECTORY, ISSUER, get_key, get_member},
    plan::{ByzantineBehavior, Fault, FaultKind},
    workload::{PlannedOrder, RECOVERY_MS},
};

/// An open order survives an outage of its gateway that exceeds the quote timeout by this much.
const MAX_RESTART_MARGIN_MS: u64 = 3_000;

fn affects_gateway(fault: &Fault, member: &str) -> bool {
    fault.nodes.iter().any(|node| get_key(node) == get_member(member).gateway)
}

impl Oracle {
    /// Returns the time of the trade of `planned`, or the current time, from the start of trading.
    fn get_end_ms(&self, planned: &PlannedOrder) -> u64 {
        let accepted_ms = self.acceptance_times_ms.get(&planned.order.order_id).copied();
        accepted_ms.unwrap_or(self.recorder.get_time_ms()).saturating_sub(self.trading_start_ms)
    }

    /// Lists the faults that were in force, or in their recovery, between the submission of `planned` and its
    /// trade or the current time.
    fn list_concurrent_faults(&self, planned: &PlannedOrder) -> impl Iterator<Item = &Fault> {
        let (start_ms, end_ms) = (planned.time_ms, self.get_end_ms(planned));
        self.plan.faults.iter().filter(move |fault| {
            fault.period_ms.start <= end_ms && start_ms < fault.period_ms.end + RECOVERY_MS
        })
    }

    /// Returns whether a fault of the links or of the gateway of `dealer` could keep its quote out of the auction of the
    /// attempt `digest`.
    pub(super) fn can_lose_quote(&self, dealer: &str, planned: &PlannedOrder, digest: &Digest) -> bool {
        let attempts = &self.attempts[&planned.order.order_id];
        let (_, sent_ms) = attempts.iter().find(|(other, _)| other == digest).expect("the attempt was sent");
        let open_ms = (self.trading_start_ms + self.get_end_ms(planned)).saturating_sub(*sent_ms);
        let timeout_ms = DIRECTORY.market.quote_timeout_ms;
        // The link between a dealer's program and its gateway is lossy too.
        let has_timeout = self.notes.has_signed_timeout(digest, &get_key(dealer));
        // A short lifetime leaves no time for the wait.
        let extension_ms = if planned.order.lifetime_ms.is_some() { 0 } else { MAX_EXTENSION_MS };
        self.list_concurrent_faults(planned).any(|fault| {
            // A venue waits for a delayed response, unless an outage has made it treat the gateway as silent.
            (fault.kind == FaultKind::LossyNetwork && (has_timeout || open_ms >= timeout_ms + extension_ms))
                || ((fault.kind == FaultKind::Partition || affects_gateway(fault, dealer))
                    && open_ms >= timeout_ms)
        })
    }

    /// Returns whether `planned` could lose a short lifetime to a delay, or its lease to a fault of its gateway.
    pub(super) fn can_expire(&self, planned: &PlannedOrder) -> bool {
        use ByzantineBehavior::*;
        if planned.order.lifetime_ms.is_some() {
            let mut behaviors = self.plan.venue_behaviors.iter().flatten().chain(&self.plan.behaviors);
            return self.list_concurrent_faults(planned).any(|fault| fault.nodes != [ISSUER])
                || behaviors.any(|behavior| {
                    matches!(
                        behavior,
                        EquivocatingLeader
                            | Censorship
                            | ClockSkew
                            | StaleRead
                            | IncompleteRead
                            | ForgedRead
                            | HiddenBestQuote
                            | WithheldCertificate
                            | BadProof
                            | LeaderOnlySubmission
                    )
                });
        }
        let list_faults =
            || self.list_concurrent_faults(planned).filter(|fault| affects_gateway(fault, planned.client));
        let outage_ms: u64 = list_faults().map(|fault| fault.period_ms.end - fault.period_ms.start).sum();
        outage_ms > DIRECTORY.market.quote_timeout_ms + MAX_RESTART_MARGIN_MS
            || list_faults().any(|fault| fault.kind == FaultKind::Rollback)
    }
}
