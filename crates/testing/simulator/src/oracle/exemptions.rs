//! Which faults of the plan reached an order, and so can explain a missed quote or an expiry.

use std::collections::BTreeSet;

use vireo_market::messages::MAX_EXTENSION_MS;
use vireo_protocol::limits::SETTLEMENT_FAULT_BOUND;

use super::Oracle;
use crate::{
    directory::{DIRECTORY, get_key, get_member},
    plan::{Fault, FaultKind},
    workload::{PlannedOrder, RECOVERY_MS},
};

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

    /// Returns whether a fault of the links or of the gateway of `dealer` could keep its quote out of the auction.
    pub(super) fn can_lose_quote(&self, dealer: &str, planned: &PlannedOrder) -> bool {
        let (open_ms, timeout_ms) =
            (self.get_end_ms(planned).saturating_sub(planned.time_ms), DIRECTORY.market.quote_timeout_ms);
        // The link between a dealer's program and its gateway is lossy too.
        let has_timeout = self.notes.has_signed_timeout(&planned.order.order_id, &get_key(dealer));
        // A short lifetime leaves no time for the wait.
        let extension_ms = if planned.order.lifetime_ms.is_some() { 0 } else { MAX_EXTENSION_MS };
        self.list_concurrent_faults(planned).any(|fault| {
            // A venue waits for a delayed response. Only after a partition can it treat a gateway as silent.
            (fault.kind == FaultKind::LossyNetwork && (has_timeout || open_ms >= timeout_ms + extension_ms))
                || (fault.kind == FaultKind::Partition && open_ms >= timeout_ms)
                || affects_gateway(fault, dealer)
        })
    }

    /// Returns whether `planned` could lose a short lifetime to any fault or lying node, the default one to a halt,
    /// or its lease to a restart.
    pub(super) fn can_expire(&self, planned: &PlannedOrder) -> bool {
        let mut faults = self.list_concurrent_faults(planned);
        if planned.order.lifetime_ms.is_some() {
            return faults.next().is_some()
                || !self.plan.lying_nodes.is_empty()
                || self.plan.venue_behaviors.iter().any(|behaviors| !behaviors.is_empty());
        }
        faults.any(|fault| {
            let is_restart = matches!(fault.kind, FaultKind::Crash | FaultKind::Wipe | FaultKind::Rollback);
            (is_restart && affects_gateway(fault, planned.client))
                || self.can_halt_ledger(fault.period_ms.start)
        })
    }

    /// Returns whether more settlement nodes than the fault bound lie or have a fault at `time_ms`.
    fn can_halt_ledger(&self, time_ms: u64) -> bool {
        let faults = self.plan.faults.iter().filter(|fault| fault.period_ms.contains(&time_ms));
        let nodes = faults.flat_map(|fault| &fault.nodes).chain(&self.plan.lying_nodes);
        nodes.filter(|name| name.starts_with("settlement-")).collect::<BTreeSet<_>>().len()
            > SETTLEMENT_FAULT_BOUND
    }
}
