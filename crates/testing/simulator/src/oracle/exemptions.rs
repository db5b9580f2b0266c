//! Which faults of the plan reached an order, and so can explain a missed quote or an expiry.

use std::collections::BTreeSet;

use vireo_crypto::Digest;
use vireo_market::messages::MAX_EXTENSION_MS;
use vireo_protocol::{VenueId, limits::SETTLEMENT_FAULT_BOUND};

use super::Oracle;
use crate::{
    directory::{DIRECTORY, ISSUER, LYING_DEALER, get_key, get_member},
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

fn loses_disk(fault: &Fault, member: &str) -> bool {
    matches!(fault.kind, FaultKind::Wipe | FaultKind::Rollback) && affects_gateway(fault, member)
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

    /// Returns whether a fault of the links or of the gateway of `dealer` could keep its quote out of the auction of the
    /// attempt `digest`.
    pub(super) fn can_lose_quote(&self, dealer: &str, planned: &PlannedOrder, digest: &Digest) -> bool {
        let attempts = &self.attempts[&planned.order.order_id];
        let attempt =
            attempts.iter().find(|attempt| attempt.digest == *digest).expect("the attempt was sent");
        let (open_ms, timeout_ms) =
            (self.get_end_ms(planned).saturating_sub(attempt.sent_ms), DIRECTORY.market.quote_timeout_ms);
        // The link between a dealer's program and its gateway is lossy too.
        let has_timeout = self.notes.has_signed_timeout(digest, &get_key(dealer));
        // A short lifetime leaves no time for the wait, or for a repeat.
        let is_short = planned.order.lifetime_ms.is_some();
        let extension_ms = if is_short { 0 } else { MAX_EXTENSION_MS };
        self.list_concurrent_faults(planned).any(|fault| {
            let is_outage = fault.kind == FaultKind::Partition || affects_gateway(fault, dealer);
            let is_withheld = is_short
                && (has_timeout
                    || self.withheld_requests.contains(&(*digest, get_key(dealer)))
                    || open_ms >= timeout_ms)
                && (loses_disk(fault, dealer) || self.prolongs_disk_recovery(fault, dealer));
            // A venue waits for a delayed response, unless an outage has made it treat the gateway as silent.
            (fault.kind == FaultKind::LossyNetwork && (has_timeout || open_ms >= timeout_ms + extension_ms))
                || (is_outage && open_ms >= timeout_ms)
                || is_withheld
        })
    }

    /// Returns whether `halt` can stop the ledger before the gateway of `dealer` has recovered from a lost disk.
    fn prolongs_disk_recovery(&self, halt: &Fault, dealer: &str) -> bool {
        self.can_halt_ledger(halt)
            && self.plan.faults.iter().any(|fault| {
                loses_disk(fault, dealer)
                    && fault.period_ms.start < halt.period_ms.end
                    && halt.period_ms.start < fault.period_ms.end + RECOVERY_MS
            })
    }

    /// Returns whether more settlement nodes than the fault bound lie or have a fault once `halt` affects some.
    fn can_halt_ledger(&self, halt: &Fault) -> bool {
        let is_settlement_node = |name: &&String| name.starts_with("settlement-");
        let faults = self.plan.faults.iter().filter(|fault| fault.period_ms.contains(&halt.period_ms.start));
        let nodes = faults.flat_map(|fault| &fault.nodes).chain(&self.plan.lying_nodes);
        halt.nodes.iter().any(|name| is_settlement_node(&name))
            && nodes.filter(is_settlement_node).collect::<BTreeSet<_>>().len() > SETTLEMENT_FAULT_BOUND
    }

    /// Returns whether `planned` could lose a short lifetime to a delay, or its lease to a fault of its gateway.
    pub(super) fn can_expire(&self, planned: &PlannedOrder) -> bool {
        if let Some(lifetime_ms) = planned.order.lifetime_ms {
            return self.can_delay_order(planned, lifetime_ms);
        }
        let list_faults =
            || self.list_concurrent_faults(planned).filter(|fault| affects_gateway(fault, planned.client));
        let max_outage_ms = DIRECTORY.market.quote_timeout_ms + MAX_RESTART_MARGIN_MS;
        let halts = self.list_concurrent_faults(planned).filter(|fault| self.can_halt_ledger(fault));
        let attempt_count = self.attempts.get(&planned.order.order_id).map_or(0, Vec::len);
        compute_longest_outage_ms(list_faults()) > max_outage_ms
            || list_faults().any(|fault| fault.kind == FaultKind::Rollback)
            // The default lifetime covers a lying dealer's attempts, or a long halt, but not both.
            || (planned.get_prices(LYING_DEALER).is_some() && attempt_count > 2 && compute_longest_outage_ms(halts) > max_outage_ms)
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
