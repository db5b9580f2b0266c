//! Checks that nothing is signed or traded after a deadline, a cancellation, a kill switch or a lost auction.

use std::collections::{BTreeMap, BTreeSet};

use vireo_crypto::{Digest, PublicKey};
use vireo_gateway::api::{OrderState, OrderStatus, QuoteState};
use vireo_protocol::{Header, Nullifier};

use super::Oracle;
use crate::{
    Counter,
    directory::{LYING_CLIENT, get_member, get_name},
    plan::MAX_MESSAGE_DELAY_MS,
    report::{CheckResult, require},
    workload::is_within_limits,
};

/// How far a gateway's estimate of ledger time may lead the latest block.
const ESTIMATE_TOLERANCE_MS: u64 = 2_000;
/// How long after a crash the application can still read a status of the crashed process.
const MAX_STATUS_AGE_MS: u64 = 2 * MAX_MESSAGE_DELAY_MS;

/// The deadline of an order, of which at least one status has shown it.
#[derive(Default)]
struct Deadline {
    /// It is `None` from the loss of the gateway's disk, which can make the order new, until a later process shows it.
    current_ms: Option<u64>,
    /// The latest one that any status has shown.
    max_shown_ms: u64,
    /// The latest possible one, if the order has been open while `current_ms` is `None`.
    estimated_ms: Option<u64>,
}

/// What the gateways have acknowledged to their members.
#[derive(Default)]
pub struct Exposure {
    pub cancelled_orders: BTreeSet<String>,
    /// The members whose kill switches are on, each with whether a quorum of settlement nodes is known to have it.
    pub stopped_members: BTreeMap<String, bool>,
    /// By order id.
    deadlines: BTreeMap<String, Deadline>,
    /// When each node last lost its disk.
    disk_loss_times_ms: BTreeMap<PublicKey, u64>,
    /// By [`AttemptId`], dealer and request id, the state of each request if its quote cannot trade. A gateway that has
    /// lost its log shows an attempt again as another request.
    requests: BTreeMap<(AttemptId, String), BTreeMap<Digest, Option<QuoteState>>>,
}

/// What an order digest and the ids of its requests have in common.
type AttemptId = [u8; 16];

fn get_attempt_id(digest: &Digest) -> AttemptId {
    *digest.0.first_chunk().expect("a digest has 32 bytes")
}

impl Oracle {
    fn is_stopped(&self, member: &str) -> bool {
        (self.exposure.stopped_members.get(member))
            .is_some_and(|is_replicated| *is_replicated || !self.has_lost_disk(member))
    }

    /// Checks an attempt that a correct gateway sends for the first time.
    pub(super) fn check_new_attempt(&self, order_id: &str) -> CheckResult {
        let Some(planned) = self.workload.orders.get(order_id) else { return Ok(()) };
        let is_cancelled =
            self.exposure.cancelled_orders.contains(order_id) && !self.has_lost_disk(planned.client);
        require!(
            P12,
            !is_cancelled && !self.is_stopped(planned.client),
            "{order_id} has a new attempt after its cancellation or under the kill switch"
        );
        Ok(())
    }

    /// Checks a quote that a gateway sends for the first time.
    pub(super) fn check_new_quote(&self, dealer: &str) -> CheckResult {
        require!(P12, !self.is_stopped(dealer), "{dealer} quotes under its kill switch");
        Ok(())
    }

    /// Checks that the deadline in `status` honours the order's lifetime, and does not move.
    pub fn check_deadline(&mut self, status: &OrderStatus) -> CheckResult {
        let order_id = &status.order_id;
        let planned = &self.workload.orders[order_id];
        let max_start_ms = self.get_header().ledger_time_ms + ESTIMATE_TOLERANCE_MS;
        let max_deadline_ms = planned.order.lifetime_ms.map(|lifetime_ms| max_start_ms + lifetime_ms);
        let Some(deadline_ms) = status.deadline_ledger_ms else {
            // An order that a lost disk has made new again can trade before its new deadline is shown.
            if let Some(deadline) = self.exposure.deadlines.get_mut(order_id)
                && deadline.current_ms.is_none()
                && status.state == OrderState::Open
            {
                deadline.estimated_ms = max_deadline_ms;
            }
            return Ok(());
        };
        require!(
            P12,
            max_deadline_ms.is_none_or(|max_deadline_ms| deadline_ms <= max_deadline_ms),
            "deadline_ledger_ms {deadline_ms} of {order_id} exceeds its lifetime_ms"
        );
        let deadline = self.exposure.deadlines.entry(order_id.clone()).or_default();
        let may_predate_loss = (self.exposure.disk_loss_times_ms.get(&get_member(planned.client).gateway))
            .is_some_and(|loss_ms| self.recorder.get_time_ms() < loss_ms + MAX_STATUS_AGE_MS);
        if !may_predate_loss {
            let current_ms = *deadline.current_ms.get_or_insert(deadline_ms);
            require!(P12, current_ms == deadline_ms, "the deadline of {order_id} has moved");
        }
        if !may_predate_loss || deadline_ms > deadline.max_shown_ms {
            deadline.estimated_ms = None;
        }
        deadline.max_shown_ms = deadline.max_shown_ms.max(deadline_ms);
        Ok(())
    }

    /// Records that `node` was wiped or rolled back, so that each of its orders can get one new deadline.
    pub fn record_disk_loss(&mut self, node: PublicKey) {
        self.nodes_with_lost_disks.insert(node);
        self.exposure.disk_loss_times_ms.insert(node, self.recorder.get_time_ms());
        for (order_id, deadline) in &mut self.exposure.deadlines {
            if get_member(self.workload.orders[order_id].client).gateway == node {
                deadline.current_ms = None;
            }
        }
    }

    /// Checks a trade that the ledger accepted at `ledger_time_ms`, once its client knows that it is final.
    pub(super) fn check_trade_time(&self, order_id: &str, ledger_time_ms: u64) -> CheckResult {
        let deadline_ms = (self.exposure.deadlines.get(order_id))
            .map(|deadline| deadline.max_shown_ms.max(deadline.estimated_ms.unwrap_or(0)));
        require!(
            P12,
            deadline_ms.is_none_or(|deadline_ms| ledger_time_ms < deadline_ms),
            "{order_id} traded at ledger_time_ms {ledger_time_ms}, after its deadline {deadline_ms:?}"
        );
        Ok(())
    }

    pub fn record_request(&mut self, request_id: Digest, dealer: &str) -> &mut Option<QuoteState> {
        let requests = self.exposure.requests.entry((get_attempt_id(&request_id), dealer.to_owned()));
        requests.or_default().entry(request_id).or_default()
    }

    pub fn record_quote_state(&mut self, request_id: Digest, dealer: &str, state: QuoteState) {
        if !matches!(state, QuoteState::Sent | QuoteState::Matched | QuoteState::Declined(_)) {
            self.recorder.increment_counter(Counter::EndedQuotes);
            *self.record_request(request_id, dealer) = Some(state);
        }
    }

    /// Checks that no quote has traded although its dealer was told, before or after, that it could not.
    pub fn check_ended_quotes(&self) -> CheckResult {
        for trade in self.notes.trades.values() {
            let (reference, dealer) = (&trade.reference, get_name(&trade.reference.dealer));
            let requests =
                self.exposure.requests.get(&(get_attempt_id(&trade.order_digest), dealer.to_owned()));
            let state = requests.and_then(|requests| requests.values().copied().collect::<Option<Vec<_>>>());
            require!(
                P15,
                state.is_none() || self.forged_trades.contains(&reference.trade_digest),
                "{dealer} traded {} on a quote that was reported as {state:?}",
                self.notes.get_order_id(&reference.nullifier)
            );
        }
        Ok(())
    }

    /// Checks a trade that the ledger has just accepted against the order that the member submitted.
    pub(super) fn check_requested_terms(&self, header: &Header, nullifier: &Nullifier) -> CheckResult {
        let order_id = self.notes.get_order_id(nullifier);
        let planned = self.workload.orders.get(order_id).filter(|planned| planned.client != LYING_CLIENT);
        require!(
            P12,
            planned
                .is_none_or(|planned| is_within_limits(&planned.order, &self.notes.trades[nullifier].prices)),
            "{order_id} traded outside its limit or collar at height {}",
            header.height
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;
    use crate::{Plan, directory::DEALERS, report::Recorder, workload::Workload};

    const ORDER_ID: &str = "order-0-0";
    const LIFETIME_MS: u64 = 3_000;
    const FIRST_DEADLINE_MS: u64 = 1_000;
    /// The oracle has no block, so its ledger time is zero.
    const MAX_DEADLINE_MS: u64 = ESTIMATE_TOLERANCE_MS + LIFETIME_MS;

    fn create_oracle() -> Oracle {
        let mut workload = Workload::generate(0, &Plan::default());
        workload.orders.get_mut(ORDER_ID).unwrap().order.lifetime_ms = Some(LIFETIME_MS);
        Oracle::new(Rc::default(), Rc::new(workload), Recorder::default())
    }

    fn get_gateway(oracle: &Oracle) -> PublicKey {
        get_member(oracle.workload.orders[ORDER_ID].client).gateway
    }

    fn show_open_order(oracle: &mut Oracle, deadline_ledger_ms: Option<u64>) -> CheckResult {
        oracle.check_deadline(&OrderStatus {
            order_id: ORDER_ID.to_owned(),
            nullifier: borsh::from_slice(&[0; 32]).unwrap(),
            state: OrderState::Open,
            deadline_ledger_ms,
            failure_tag: None,
            is_cancelling: false,
            last_phase: None,
        })
    }

    /// Returns an oracle whose order has shown [`FIRST_DEADLINE_MS`], and has then lost its disk.
    fn create_oracle_after_disk_loss() -> Oracle {
        let mut oracle = create_oracle();
        show_open_order(&mut oracle, Some(FIRST_DEADLINE_MS)).unwrap();
        oracle.record_disk_loss(get_gateway(&oracle));
        oracle.recorder.set_time_ms(MAX_STATUS_AGE_MS);
        oracle
    }

    #[track_caller]
    fn check_trades_end_at(oracle: &Oracle, deadline_ms: u64) {
        assert_eq!(oracle.check_trade_time(ORDER_ID, deadline_ms - 1), Ok(()));
        assert!(oracle.check_trade_time(ORDER_ID, deadline_ms).is_err(), "a trade at {deadline_ms} passes");
    }

    #[track_caller]
    fn check_deadline_is_fixed(oracle: &mut Oracle, deadline_ms: u64) {
        show_open_order(oracle, None).unwrap();
        check_trades_end_at(oracle, deadline_ms);
        assert!(show_open_order(oracle, Some(deadline_ms + 1)).is_err(), "a moved deadline passes");
    }

    #[test]
    fn allow_one_lifetime_to_an_order_that_is_open_again_after_a_disk_loss() {
        let mut oracle = create_oracle_after_disk_loss();
        check_trades_end_at(&oracle, FIRST_DEADLINE_MS);

        show_open_order(&mut oracle, None).unwrap();

        check_trades_end_at(&oracle, MAX_DEADLINE_MS);
        assert!(show_open_order(&mut oracle, Some(MAX_DEADLINE_MS + 1)).is_err());
    }

    #[test]
    fn enforce_the_first_deadline_that_is_shown_after_a_disk_loss() {
        // An older disk that has the order shows its first deadline again.
        for deadline_ms in [FIRST_DEADLINE_MS + 500, FIRST_DEADLINE_MS] {
            let mut oracle = create_oracle_after_disk_loss();
            show_open_order(&mut oracle, None).unwrap();

            show_open_order(&mut oracle, Some(deadline_ms)).unwrap();

            check_trades_end_at(&oracle, deadline_ms);
            check_deadline_is_fixed(&mut oracle, deadline_ms);
        }
    }

    #[test]
    fn allow_a_new_deadline_after_a_delayed_status_of_the_crashed_process() {
        let mut oracle = create_oracle();
        oracle.record_disk_loss(get_gateway(&oracle));
        oracle.recorder.set_time_ms(MAX_STATUS_AGE_MS - 1);
        show_open_order(&mut oracle, Some(FIRST_DEADLINE_MS)).unwrap();
        oracle.recorder.set_time_ms(MAX_STATUS_AGE_MS);

        show_open_order(&mut oracle, Some(FIRST_DEADLINE_MS + 500)).unwrap();

        check_deadline_is_fixed(&mut oracle, FIRST_DEADLINE_MS + 500);
    }

    #[test]
    fn enforce_a_deadline_despite_an_earlier_disk_loss_or_that_of_another_gateway() {
        let mut oracle = create_oracle();
        let gateway = get_gateway(&oracle);
        let mut gateways = DEALERS.into_iter().map(|dealer| get_member(dealer).gateway);
        oracle.record_disk_loss(gateway);
        oracle.recorder.set_time_ms(MAX_STATUS_AGE_MS);
        show_open_order(&mut oracle, Some(FIRST_DEADLINE_MS)).unwrap();

        oracle.record_disk_loss(gateways.find(|other| *other != gateway).unwrap());

        check_deadline_is_fixed(&mut oracle, FIRST_DEADLINE_MS);
    }
}
