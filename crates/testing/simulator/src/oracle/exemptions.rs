//! Which faults of the plan reached an order, and so can explain a missed quote or an expiry.

use std::collections::BTreeSet;

use vireo_crypto::Digest;
use vireo_market::timing::MAX_WAIT_MS;
use vireo_protocol::VenueId;

use super::Oracle;
use crate::{
    directory::{DIRECTORY, ISSUER, get_key, get_member},
    plan::{ByzantineBehavior, Fault, FaultKind},
    workload::{PlannedOrder, RECOVERY_MS},
};

/// An open order survives each outage of its gateway that exceeds the quote timeout by at most this much.
const MAX_RESTART_MARGIN_MS: u64 = 3_000;

pub(super) struct SentAttempt {
    pub digest: Digest,
    /// From the start of trading.
    pub sent_ms: u64,
    pub venues: Vec<VenueId>,
}

fn affects_gateway(fault: &Fault, member: &str) -> bool {
    fault.nodes.iter().any(|node| get_key(node) == get_member(member).gateway)
}

/// Returns the venue of a decision or instruction node.
fn find_venue(node: &str) -> Option<VenueId> {
    (0..).zip(&DIRECTORY.configuration.venues).find_map(|(venue, committees)| {
        let key = get_key(node);
        (committees.decision_nodes.contains(&key) || committees.instruction_nodes.contains(&key))
            .then_some(venue)
    })
}

/// Returns the longest time for which at least one of `faults` is in force.
fn compute_longest_outage_ms<'a>(faults: impl Iterator<Item = &'a Fault>) -> u64 {
    let periods: BTreeSet<_> = faults.map(|fault| (fault.period_ms.start, fault.period_ms.end)).collect();
    let (mut outage_ms, mut longest_ms) = (0..0, 0);
    for (start_ms, end_ms) in periods {
        outage_ms = if start_ms > outage_ms.end {
            start_ms..end_ms
        } else {
            outage_ms.start..end_ms.max(outage_ms.end)
        };
        longest_ms = longest_ms.max(outage_ms.end - outage_ms.start);
    }
    longest_ms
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

    /// Lists the faults that have started by the trade of `planned`, or by the current time.
    pub(super) fn list_started_faults(&self, planned: &PlannedOrder) -> impl Iterator<Item = &Fault> {
        let end_ms = self.get_end_ms(planned);
        self.plan.faults.iter().filter(move |fault| fault.period_ms.start <= end_ms)
    }

    /// Returns whether a fault of the links or of the gateway of `dealer` could keep its quote out of the auction of the
    /// attempt `digest`. That takes the gateway's signed timeout, or the client's waiver.
    pub(super) fn can_lose_quote(&self, dealer: &str, planned: &PlannedOrder, digest: &Digest) -> bool {
        let attempts = &self.attempts[&planned.order.order_id];
        let attempt =
            attempts.iter().find(|attempt| attempt.digest == *digest).expect("the attempt was sent");
        let (open_ms, timeout_ms) =
            (self.get_end_ms(planned).saturating_sub(attempt.sent_ms), DIRECTORY.market.quote_timeout_ms);
        // The link between a dealer's program and its gateway is lossy too.
        let has_timeout = self.notes.has_signed_timeout(digest, &get_key(dealer));
        let dealer_mask = self.notes.get_attempt(digest).terms.get_dealer_mask(&get_key(dealer));
        let is_waived = self.waived_dealers.get(digest).is_some_and(|dealers| dealers & dealer_mask != 0);
        // A short lifetime leaves no time for the wait, or for a repeat.
        let wait_ms = if planned.order.lifetime_ms.is_some() { 0 } else { MAX_WAIT_MS };
        (has_timeout || is_waived)
            && self.list_concurrent_faults(planned).any(|fault| {
                let is_outage = fault.kind == FaultKind::Partition || affects_gateway(fault, dealer);
                (fault.kind == FaultKind::LossyNetwork && (has_timeout || open_ms >= timeout_ms + wait_ms))
                    || (is_outage && open_ms >= timeout_ms)
            })
    }

    /// Returns whether `planned` could lose a short lifetime to a delay, or its lease to a fault of its gateway.
    pub(super) fn can_expire(&self, planned: &PlannedOrder) -> bool {
        if let Some(lifetime_ms) = planned.order.lifetime_ms {
            return self.can_delay_order(planned, lifetime_ms);
        }
        let list_faults =
            || self.list_concurrent_faults(planned).filter(|fault| affects_gateway(fault, planned.client));
        let max_outage_ms = DIRECTORY.market.quote_timeout_ms + MAX_RESTART_MARGIN_MS;
        compute_longest_outage_ms(list_faults()) > max_outage_ms
            || list_faults().any(|fault| fault.kind == FaultKind::Rollback)
    }

    /// Returns whether a node that `planned` has used had a fault within its `lifetime_ms`, or tells a lie that delays.
    fn can_delay_order(&self, planned: &PlannedOrder, lifetime_ms: u64) -> bool {
        use ByzantineBehavior::*;
        let attempts = self.attempts.get(&planned.order.order_id).map_or(&[][..], Vec::as_slice);
        let venues: BTreeSet<_> = attempts.iter().flat_map(|attempt| attempt.venues.clone()).collect();
        // A gateway that has lost the order starts its lifetime again.
        let end_ms = attempts.last().map_or(u64::MAX, |attempt| attempt.sent_ms + lifetime_ms);
        let is_used =
            |node: &String| node != ISSUER && find_venue(node).is_none_or(|venue| venues.contains(&venue));
        self.list_concurrent_faults(planned).any(|fault| {
            fault.period_ms.start < end_ms
                && (matches!(fault.kind, FaultKind::LossyNetwork | FaultKind::Partition)
                    || fault.nodes.iter().any(is_used))
        }) || [EquivocatingLeader, Censorship, ClockSkew, StaleRead, IncompleteRead, ForgedRead]
            .iter()
            .any(|behavior| self.plan.behaviors.contains(behavior))
            || [HiddenBestQuote, WithheldCertificate, BadProof, LeaderOnlySubmission]
                .into_iter()
                .any(|behavior| venues.iter().any(|venue| self.plan.has_venue_behavior(*venue, behavior)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merge_only_overlapping_faults_into_one_outage() {
        let faults = [5_000..7_100, 0..2_100, 1_000..1_500, 2_000..3_000].map(|period_ms| Fault {
            kind: FaultKind::Pause,
            period_ms,
            nodes: Vec::new(),
        });

        assert_eq!(compute_longest_outage_ms(faults.iter()), 3_000);
    }
}
