//! Limits the calls whose cost grows with a member's state to a share of the core's thread, which the members divide.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::GatewayCore;
use crate::{
    accounts::AccountIndex,
    api::{ApiError, Call, ErrorCode},
    context::{Caller, count_bytes},
};

/// Scans take one part in this many of the thread's time.
const TIME_SHARE_DIVISOR: u64 = 4;
/// The idle time that later scans may spend at once.
const MAX_CREDIT_US: u64 = 20_000;
/// Bounds the pause after a scan in which the process was suspended.
const MAX_COST_US: u64 = 250_000;
/// A client repeats each open call every 3 s, so it has abandoned one without a copy for this long.
const ABANDONMENT_TIMEOUT_MS: u64 = 7_000;
const MAX_QUEUED_BYTES_PER_ACCOUNT: usize = 4 << 20;
/// What a queued call counts besides its encoding.
const CALL_OVERHEAD_BYTES: usize = 512;

fn is_scan(call: &Call) -> bool {
    matches!(
        call.get_inner_call(),
        Call::GetBalances { .. }
            | Call::GetFunding { .. }
            | Call::GetObligation { .. }
            | Call::GetSnapshotChunk { .. }
            | Call::ListAuditEntries { .. }
            | Call::ListExposures { .. }
            | Call::ListFailures { .. }
            | Call::ListObligations { .. }
            | Call::ListOpenOrders { .. }
            | Call::ListOrderIds { .. }
            | Call::ListReceipts { .. }
            | Call::ListTradeUpdates { .. }
            | Call::UpdateCancellation { .. }
    )
}

fn count_queued_bytes(call: &Call) -> usize {
    count_bytes(call) + CALL_OVERHEAD_BYTES
}

#[derive(Default)]
struct AccountScans {
    /// In order of arrival.
    calls: VecDeque<(Caller, Call)>,
    /// The time of the latest copy of each of `calls`.
    copy_times_ms: BTreeMap<Caller, u64>,
    byte_count: usize,
    /// The cost of its scans so far. It skips ahead to that of the others while the account has none queued.
    virtual_time_us: u64,
}

#[derive(Default)]
pub(super) struct ScanQueue {
    accounts: BTreeMap<AccountIndex, AccountScans>,
    /// The accounts with queued calls.
    waiting_accounts: BTreeSet<AccountIndex>,
    /// That of the account whose scan has started last.
    virtual_time_us: u64,
    /// The next scan starts no earlier.
    ready_us: u64,
}

impl ScanQueue {
    fn push_call(
        &mut self,
        now_ms: u64,
        account: AccountIndex,
        caller: Caller,
        call: Call,
    ) -> Result<(), ApiError> {
        let scans = self.accounts.entry(account).or_default();
        if !scans.copy_times_ms.contains_key(&caller) {
            if scans.byte_count >= MAX_QUEUED_BYTES_PER_ACCOUNT {
                let message = format!("the member has {} reads in progress", scans.calls.len());
                return Err(ApiError::new(ErrorCode::Overloaded, message));
            }
            scans.byte_count += count_queued_bytes(&call);
            scans.calls.push_back((caller, call));
        }
        scans.copy_times_ms.insert(caller, now_ms);
        scans.virtual_time_us = scans.virtual_time_us.max(self.virtual_time_us);
        self.waiting_accounts.insert(account);
        Ok(())
    }

    /// Returns the oldest call of the account that has used the least time, if a scan may start.
    fn take_due_call(&mut self, now_ms: u64) -> Option<(AccountIndex, Caller, Call)> {
        while self.get_next_deadline_ms()? <= now_ms {
            let account =
                *self.waiting_accounts.iter().min_by_key(|index| self.accounts[index].virtual_time_us)?;
            let scans = self.accounts.get_mut(&account)?;
            let (caller, call) = scans.calls.pop_front()?;
            scans.byte_count -= count_queued_bytes(&call);
            if scans.calls.is_empty() {
                self.waiting_accounts.remove(&account);
            }
            if scans.copy_times_ms.remove(&caller)? + ABANDONMENT_TIMEOUT_MS > now_ms {
                self.virtual_time_us = scans.virtual_time_us;
                return Some((account, caller, call));
            }
        }
        None
    }

    fn record_cost(&mut self, now_ms: u64, account: AccountIndex, cost_us: u64) {
        let cost_us = cost_us.min(MAX_COST_US);
        self.accounts.entry(account).or_default().virtual_time_us += cost_us;
        self.ready_us =
            self.ready_us.max((now_ms * 1_000).saturating_sub(MAX_CREDIT_US)) + cost_us * TIME_SHARE_DIVISOR;
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        (!self.waiting_accounts.is_empty()).then_some(self.ready_us / 1_000)
    }
}

impl GatewayCore {
    pub(super) fn handle_call(&mut self, caller: Caller, call: Call) {
        let account = is_scan(&call).then(|| self.find_authorized_account(caller, &call)).flatten();
        let Some(account) = account else { return self.execute_or_hold_call(caller, call) };
        match self.scans.push_call(self.context.now_ms, account, caller, call) {
            Ok(()) => self.run_due_scans(),
            Err(error) => self.context.send_reply(caller, Err(error)),
        }
    }

    pub(super) fn run_due_scans(&mut self) {
        let now_ms = self.context.now_ms;
        while let Some((account, caller, call)) = self.scans.take_due_call(now_ms) {
            let start_us = (self.arrival_clock)(now_ms).time_us;
            self.execute_or_hold_call(caller, call);
            self.scans.record_cost(now_ms, account, (self.arrival_clock)(now_ms).time_us - start_us);
        }
    }
}

#[cfg(test)]
mod tests {
    use vireo_crypto::PublicKey;

    use super::*;

    fn push_calls(
        queue: &mut ScanQueue,
        now_ms: u64,
        account: AccountIndex,
        count: u64,
    ) -> Result<(), ApiError> {
        (0..count).try_for_each(|call_id| {
            let caller = Caller { key: PublicKey([account as u8; 32]), call_id };
            queue.push_call(now_ms, account, caller, Call::ListFrozenAccounts)
        })
    }

    /// Returns how many calls of each account run within `period_ms`, given the cost of one.
    fn count_calls(queue: &mut ScanQueue, period_ms: std::ops::Range<u64>, costs_us: [u64; 2]) -> [u64; 2] {
        let mut counts = [0; 2];
        for now_ms in period_ms {
            while let Some((account, ..)) = queue.take_due_call(now_ms) {
                queue.record_cost(now_ms, account, costs_us[account]);
                counts[account] += 1;
            }
        }
        counts
    }

    #[test]
    fn divide_a_quarter_of_the_time_between_members_by_cost() {
        let mut queue = ScanQueue::default();
        push_calls(&mut queue, 0, 0, 2_000).unwrap();
        assert_eq!(count_calls(&mut queue, 0..2_000, [5_000, 0]), [100, 0]);

        push_calls(&mut queue, 2_000, 1, 7_000).unwrap();
        let [expensive_count, cheap_count] = count_calls(&mut queue, 2_000..4_000, [5_000, 50]);

        assert!(
            expensive_count.abs_diff(50) <= 1 && cheap_count.abs_diff(5_000) <= 100,
            "{expensive_count}, {cheap_count}"
        );
    }

    #[test]
    fn run_a_repeated_call_once_and_an_abandoned_one_never() {
        let mut queue = ScanQueue::default();
        push_calls(&mut queue, 0, 0, 10).unwrap();
        push_calls(&mut queue, 3_000, 0, 4).unwrap();
        assert_eq!(count_calls(&mut queue, 7_000..8_000, [1_000, 0]), [4, 0]);
        assert_eq!((queue.get_next_deadline_ms(), queue.accounts[&0].byte_count), (None, 0));
    }

    #[test]
    fn refuse_only_the_member_whose_queue_is_full() {
        let mut queue = ScanQueue::default();
        assert_eq!(push_calls(&mut queue, 0, 0, 10_000).unwrap_err().code, ErrorCode::Overloaded);
        push_calls(&mut queue, 0, 0, 4_096).unwrap();
        push_calls(&mut queue, 0, 1, 4_096).unwrap();
    }
}
