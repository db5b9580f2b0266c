//! Tells each winner's gateway that its trade is certified.

use foldhash::HashMap;
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{
    messages::ToMember,
    timing::{BURST_MS, PREEMPTION_DELAY_MS},
};
use vireo_protocol::wire::Outbox;
use vireo_rounds::RoundQueues;

/// The least time between two reports to one gateway. With ample funds they matter only if the ledger is late, and must
/// arrive before the dealer stops holding its notes.
const INTERVAL_MS: u64 = PREEMPTION_DELAY_MS / 4;
/// The same within [`BURST_MS`] of the gateway's last shortfall. Its next shortfalls wait for these reports.
const SELLOUT_INTERVAL_MS: u64 = 25;

pub(crate) struct WinReports {
    /// As (order digest, winner), with [`INTERVAL_MS`] and with [`SELLOUT_INTERVAL_MS`].
    queues: [RoundQueues<(Digest, PublicKey)>; 2],
    /// By gateway.
    shortfall_times_ms: HashMap<PublicKey, u64>,
}

impl Default for WinReports {
    fn default() -> Self {
        let create_queues = |interval_ms| {
            let mut queues = RoundQueues::default();
            queues.interval_ms = interval_ms;
            queues
        };
        Self {
            queues: [INTERVAL_MS, SELLOUT_INTERVAL_MS].map(create_queues),
            shortfall_times_ms: HashMap::default(),
        }
    }
}

impl WinReports {
    pub fn record_shortfall(&mut self, now_ms: u64, gateway: PublicKey) {
        self.shortfall_times_ms.insert(gateway, now_ms);
    }

    pub fn push_win(&mut self, now_ms: u64, gateway: PublicKey, win: (Digest, PublicKey)) {
        let is_selling_out =
            self.shortfall_times_ms.get(&gateway).is_some_and(|time_ms| now_ms < time_ms + BURST_MS);
        self.queues[usize::from(is_selling_out)].push(gateway, win);
    }

    pub fn send_due_reports(&mut self, now_ms: u64, outbox: &mut Outbox) {
        self.queues.iter_mut().for_each(|queues| queues.send_due_rounds(now_ms, outbox, ToMember::Wins));
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.queues.iter().filter_map(RoundQueues::get_next_deadline_ms).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_wins_sooner_only_to_a_gateway_with_a_recent_shortfall() {
        let [gateway, other_gateway] = [1, 2].map(|byte| PublicKey([byte; 32]));
        for (shortfall_gateway, now_ms, expected_delay_ms) in [
            (gateway, BURST_MS - 1, SELLOUT_INTERVAL_MS),
            (gateway, BURST_MS, INTERVAL_MS),
            (other_gateway, 0, INTERVAL_MS),
        ] {
            let mut reports = WinReports::default();
            reports.record_shortfall(0, shortfall_gateway);
            reports.push_win(now_ms, gateway, (Digest([1; 32]), gateway));
            reports.send_due_reports(now_ms, &mut Outbox::default());

            reports.push_win(now_ms, gateway, (Digest([2; 32]), gateway));

            assert_eq!(reports.get_next_deadline_ms(), Some(now_ms + expected_delay_ms));
        }
    }
}
