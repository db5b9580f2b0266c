//! Runs an order's transitions, keeps the indexes in step with its state, and performs the actions that they return.

use std::collections::BTreeSet;

use vireo_crypto::Digest;
use vireo_market::{CANCELLATION_MASK, Waiver, timing::OUTCOME_TIMEOUT_MS};
use vireo_protocol::{Nullifier, VenueId};

use super::{
    OpenOrder, Orders,
    dealer_health::DealerHealth,
    history::Conditions,
    order_state::{Action, LinkStatus, Phase, Progress},
};
use crate::{
    accounts::Holder,
    context::Context,
    credit::CreditHolder,
    log::{CreditRecord, LogRecord},
};

/// The entries of one order in the indexes of [`Orders`] and of its `Admission`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct IndexKeys {
    due_ms: Option<u64>,
    ledger_due_ms: Option<u64>,
    is_waiting_for_dealer: bool,
    note_request_ms: Option<u64>,
    matched: Option<(u64, VenueId)>,
}

impl IndexKeys {
    pub fn new(progress: &Progress) -> Self {
        let matched = progress.find_current_attempt().and_then(|attempt| attempt.matched);
        Self {
            due_ms: progress.find_due_ms(),
            ledger_due_ms: progress.find_ledger_due_ms(),
            is_waiting_for_dealer: matches!(progress.phase, Phase::Auctioning { review_ms: Some(_), .. }),
            note_request_ms: match progress.phase {
                Phase::Reserving { requested_ms } => Some(requested_ms),
                _ => None,
            },
            matched: matched.map(|(matched_ms, member)| (matched_ms, member.venue)),
        }
    }
}

/// What a transition may read, apart from the order.
pub(super) struct Inputs<'a> {
    pub conditions: Conditions,
    pub health: &'a mut DealerHealth,
    pub get_link_status: &'a dyn Fn(&Digest, VenueId) -> LinkStatus,
}

fn move_entry(
    index: &mut BTreeSet<(u64, Nullifier)>,
    nullifier: Nullifier,
    [old_ms, new_ms]: [Option<u64>; 2],
) {
    if old_ms != new_ms {
        old_ms.map(|time_ms| index.remove(&(time_ms, nullifier)));
        index.extend(new_ms.map(|time_ms| (time_ms, nullifier)));
    }
}

impl Orders {
    pub(super) fn create_conditions(&self, context: &Context, order: &OpenOrder) -> Conditions {
        let (now_ms, ledger_time_ms) = (context.now_ms, context.estimate_ledger_time_ms());
        let venue_overload_ms = context.venues.find_overload_ms(now_ms);
        Conditions {
            now_ms,
            ledger_time_ms,
            quote_timeout_ms: context.market.quote_timeout_ms,
            remaining_ms: (order.stored.lifetime.deadline_ms.saturating_sub(ledger_time_ms))
                .min(order.bounds.stop_ms.saturating_sub(now_ms)),
            is_overloaded: self.admission.is_ledger_overloaded(now_ms)
                || venue_overload_ms
                    .is_some_and(|overload_ms| self.admission.may_hide_overload(now_ms, overload_ms)),
            was_overload_confirmed: self.admission.was_ledger_overloaded(now_ms)
                || context.venues.is_overload_confirmed(now_ms),
            is_halted: self.admission.is_stalled(now_ms),
            halt_end_ms: self.admission.stall_end_ms,
            is_ledger_delayed: self.block_rate.is_ledger_delayed(now_ms),
        }
    }

    /// Applies `transition` to the order if it is open. Every change of a [`Progress`] goes through it.
    pub(super) fn update_order(
        &mut self,
        context: &mut Context,
        nullifier: Nullifier,
        transition: impl FnOnce(&mut Progress, Inputs) -> Vec<Action>,
    ) {
        let Some(order) = self.orders.get(&nullifier) else { return };
        let conditions = self.create_conditions(context, order);
        let get_link_status = |digest: &Digest, venue| {
            let link = context.venues.read_link(venue);
            LinkStatus {
                is_unsent: link.is_unsent(digest),
                has_quorum: link.has_quorum(conditions.now_ms.saturating_sub(OUTCOME_TIMEOUT_MS)),
                leader: link.get_leader(),
            }
        };
        let order = self.orders.get_mut(&nullifier).expect("the order is open");
        let (old_keys, was_cancelling) = (IndexKeys::new(&order.progress), order.progress.is_cancelling());
        let inputs =
            Inputs { conditions, health: &mut self.dealer_health, get_link_status: &get_link_status };
        let actions = transition(&mut order.progress, inputs);
        let (account, new_keys) = (order.account, IndexKeys::new(&order.progress));
        order.update_window_slot(conditions.now_ms, &mut self.dealer_health.windows);
        if order.draft.take_if(|_| !order.progress.may_continue_attempt()).is_some() {
            context.log.append_change(LogRecord::AttemptDrafted(nullifier, None));
        }
        if was_cancelling && !order.progress.is_cancelling() {
            self.queue_failure_report(context, nullifier);
        }
        self.update_indexes(account, nullifier, old_keys, new_keys);
        for action in actions {
            self.perform_action(context, nullifier, action);
        }
    }

    pub(super) fn update_indexes(
        &mut self,
        account: crate::accounts::AccountIndex,
        nullifier: Nullifier,
        old: IndexKeys,
        new: IndexKeys,
    ) {
        move_entry(&mut self.timers, nullifier, [old.due_ms, new.due_ms]);
        move_entry(&mut self.ledger_timers, nullifier, [old.ledger_due_ms, new.ledger_due_ms]);
        match (old.is_waiting_for_dealer, new.is_waiting_for_dealer) {
            (false, true) => _ = self.waiting_orders.insert(nullifier),
            (true, false) => _ = self.waiting_orders.remove(&nullifier),
            _ => {}
        }
        if old.note_request_ms != new.note_request_ms {
            if let Some(requested_ms) = old.note_request_ms {
                self.admission.remove_note_waiter(requested_ms, account, nullifier);
            }
            if let Some(requested_ms) = new.note_request_ms {
                self.admission.add_note_waiter(requested_ms, account, nullifier);
            }
        }
        if old.matched != new.matched {
            if let Some((matched_ms, venue)) = old.matched {
                self.admission.remove_match(matched_ms, venue);
            }
            if let Some((matched_ms, venue)) = new.matched {
                self.admission.add_match(matched_ms, venue);
            }
        }
    }

    pub(super) fn review_waits(&mut self, context: &mut Context) {
        for nullifier in self.waiting_orders.clone() {
            self.update_order(context, nullifier, |progress, inputs| {
                progress.review_wait(&inputs.conditions, inputs.health)
            });
        }
    }

    fn perform_action(&mut self, context: &mut Context, nullifier: Nullifier, action: Action) {
        let now_ms = context.now_ms;
        let sign_waiver = |context: &Context, digest, dealers| {
            Waiver::sign(&context.accounts[self.orders[&nullifier].account].keys.signing_key, digest, dealers)
        };
        match action {
            Action::Enqueue => self.admission.push_retry(self.orders[&nullifier].account, nullifier),
            Action::Fail(failure) => self.fail_order(context, nullifier, failure),
            Action::Release { had_notes, had_credit } => {
                let account = self.orders[&nullifier].account;
                context.accounts.update_allocator(account).release(Holder::Order(nullifier));
                context.credit.release_reservation(account, &CreditHolder::Order(nullifier));
                if had_credit {
                    context
                        .log
                        .append_change(LogRecord::Credit(CreditRecord::Reserved(nullifier, Vec::new())));
                }
                if had_notes {
                    context.log.append_change(LogRecord::InputsGranted((nullifier, Vec::new())));
                }
            }
            Action::Revoke(expiry_ms) => self.prove_revocation(context, nullifier, expiry_ms),
            Action::Submit(digest, order) => {
                let venues = &order.get_authorization().venues;
                context.auctions.expect_notices(digest, venues);
                venues.iter().for_each(|venue| context.venues.get_link(*venue).submit_order(digest, &order));
                self.attempts.insert(digest, nullifier);
            }
            Action::MarkContinued(digest, venue, timeout_ms) => {
                context.venues.get_link(venue).mark_continued(&digest, timeout_ms)
            }
            Action::Forget(digest) => _ = self.attempts.remove(&digest),
            Action::EndPath(digest, venue) => context.venues.get_link(venue).remove_order(&digest),
            Action::Waive(digest, venues, dealers) => {
                let waiver = sign_waiver(context, digest, dealers);
                venues
                    .into_iter()
                    .for_each(|venue| context.venues.get_link(venue).submit_waiver(now_ms, waiver));
            }
            Action::Cancel(digest, venues, order) => {
                let waiver = sign_waiver(context, digest, CANCELLATION_MASK);
                venues
                    .into_iter()
                    .for_each(|venue| context.venues.get_link(venue).cancel_order(now_ms, waiver, &order));
            }
            Action::Probe { digest, venue, is_overdue } => {
                context.venues.get_link(venue).probe_order(now_ms, digest, is_overdue)
            }
            Action::MarkOverdue(digest, venue) => {
                context.venues.get_link(venue).mark_overdue(now_ms, &digest)
            }
            Action::PollSilentDealers(venue) => context.venues.get_link(venue).request_poll(),
            Action::ReviewWaits => self.review_waits(context),
            Action::SuspendCoordinator { digest, venue, min_duration_ms } => {
                let link = context.venues.get_link(venue);
                if let Some(coordinator) = link.get_coordinator(&digest) {
                    link.suspend_member_for(now_ms, coordinator, min_duration_ms);
                }
            }
            Action::SuspendMember(member) => {
                context.venues.get_link(member.venue).suspend_member(now_ms, member.index)
            }
            Action::RecordBusy(venue, duration_ms) => context.venues.record_busy(venue, now_ms + duration_ms),
            Action::RecordVenueHealth { venue, is_healthy: true } => {
                context.venues.get_venue_health(venue).record_success()
            }
            Action::RecordVenueHealth { venue, is_healthy: false } => {
                context.venues.get_venue_health(venue).record_failure(now_ms)
            }
            Action::CountOutcome(venue) => self.admission.count_outcome(now_ms, venue),
        }
    }
}
