//! Clients' orders, from the API call until the ledger has their trade or can no longer honour any attempt.
//!
//! An order is synced before it is acknowledged, its lease before an attempt is sent, and a failure before it is
//! reported as final. All attempts share the order's nullifier, so retrying is always safe.

mod actions;
mod admission;
mod attempt;
mod block_rate;
mod calls;
mod continuation;
mod credit;
mod dealer_health;
mod dealer_queues;
mod dealer_windows;
mod ending;
mod funding;
mod history;
mod lifetime;
mod limits;
mod member_queue;
mod notes;
mod order_state;
mod outcomes;
mod prices;
mod reports;
mod revocation;
mod signing;
mod terms;
mod waivers;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use actions::IndexKeys;
use admission::Admission;
use block_rate::BlockRate;
use dealer_health::DealerHealth;
use dealer_queues::WindowSlot;
use foldhash::HashMap;
use lifetime::AttemptBounds;
use order_state::{Phase, Progress};
use signing::UnsignedAttempt;
use terms::validate_hosted_order;
pub use terms::{is_bond_corrected, resolve_date, validate_order};
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{InstrumentId, timing::RESTART_MARGIN_MS};
use vireo_protocol::{Header, Nullifier};

use crate::{
    accounts::{AccountIndex, Holder},
    api::{EventKind, Failure, NewOrder, OrderPhase, OrderState, OrderStatus},
    closed_orders::compute_nullifier,
    context::Context,
    credit::CreditHolder,
    log::{AttemptDraft, AttemptInputs, StoredOrder},
    shares::Shares,
};

struct OpenOrder {
    account: AccountIndex,
    stored: StoredOrder,
    is_synced: bool,
    bounds: AttemptBounds,
    /// The limits that its next attempt signs.
    limits: Vec<u64>,
    /// That of its current attempt, as the log has it.
    draft: Option<Arc<AttemptDraft>>,
    window_slot: WindowSlot,
    progress: Progress,
}

impl OpenOrder {
    fn create_status(&self, nullifier: Nullifier) -> OrderStatus {
        let failure = self.stored.failure;
        let state =
            failure.map_or(OrderState::Open, |failure| OrderState::Failed { failure, is_final: false });
        OrderStatus {
            deadline_ledger_ms: self.stored.lifetime.get_deadline_ms(),
            is_cancelling: self.progress.is_cancelling(),
            last_phase: (failure == Some(Failure::Expired)).then_some(self.progress.furthest_phase),
            ..OrderStatus::new(self.stored.order.order_id.clone(), nullifier, state)
        }
    }

    /// An earlier process may have sent each attempt that it has logged.
    fn restore_furthest_phase(&mut self) {
        if matches!(self.progress.phase, Phase::Restored) && self.stored.attempt_count > 0 {
            self.progress.furthest_phase = OrderPhase::Auctioning;
        }
    }

    /// Returns the ledger time by which the attempts of an earlier process expire, which the log does not show.
    fn compute_restored_expiry_ms(&self, context: &Context) -> u64 {
        let latest_ms =
            context.estimate_ledger_time_ms() + RESTART_MARGIN_MS + context.get_attempt_lifetime_ms();
        self.stored.lifetime.lease_end_ms.min(latest_ms)
    }

    /// A crash can lose an unsynced order, whose repeated submission then gets another deadline.
    fn find_synced_deadline_ms(&self) -> Option<u64> {
        self.stored.lifetime.get_deadline_ms().filter(|_| self.is_synced)
    }

    fn report_status(&self, context: &mut Context, nullifier: Nullifier) {
        let status = OrderStatus {
            deadline_ledger_ms: self.find_synced_deadline_ms(),
            ..self.create_status(nullifier)
        };
        context.emit_event(self.account, EventKind::Order(status), None);
    }
}

#[derive(Default)]
pub(crate) struct Orders {
    pub price_requests: prices::PriceRequests,
    /// No attempt starts meanwhile, since it would sign the limits of an earlier price publication.
    may_have_outdated_prices: bool,
    orders: BTreeMap<Nullifier, OpenOrder>,
    order_shares: Shares,
    /// The stored orders of accounts that the members file or the market does not list yet.
    unhosted_orders: Vec<StoredOrder>,
    /// The order of each of [`Progress::attempts`], by the attempt's digest.
    attempts: HashMap<Digest, Nullifier>,
    /// The attempts of the next log entry, which no job has yet.
    unsigned_attempts: Vec<UnsignedAttempt>,
    /// Exactly the [`Progress::find_due_ms`] of each order.
    timers: BTreeSet<(u64, Nullifier)>,
    /// Exactly the [`Progress::find_ledger_due_ms`] of each order.
    ledger_timers: BTreeSet<(u64, Nullifier)>,
    /// Exactly the orders whose waits for a dealer are under review.
    waiting_orders: BTreeSet<Nullifier>,
    /// The [`AttemptBounds::stop_ms`] of each order.
    stop_times: BTreeSet<(u64, Nullifier)>,
    /// The order of each revocation that a quorum has yet to store, by the submission's digest.
    unstored_revocations: BTreeMap<Digest, Nullifier>,
    /// Exactly the failed orders that are not [`Phase::Copying`], by the ends of their leases.
    failed_orders: BTreeSet<(u64, Nullifier)>,
    /// The height at which the gateway caught up, and whether the restored orders have resumed since.
    start_height: Option<u64>,
    has_resumed: bool,
    /// From the log, oldest first. Empty once the gateway has caught up.
    restored_inputs: Vec<AttemptInputs>,
    restored_credit: BTreeMap<Nullifier, Vec<PublicKey>>,
    /// No earlier process has seen a later ledger time. `None` until the gateway has caught up.
    max_start_time_ms: Option<u64>,
    /// Whether any order may be undated.
    has_undated_failures: bool,
    /// The ledger time of the next scan for leases to renew.
    next_renewal_ms: u64,
    admission: Admission,
    dealer_health: DealerHealth,
    block_rate: BlockRate,
    /// The Unix time at which this process last applied a correction of each bond's coupon rate or maturity date.
    correction_times_ms: BTreeMap<InstrumentId, u64>,
}

impl Orders {
    pub fn report_metrics(&self, report: &mut vireo_metrics::Report) {
        report.add_gauge(
            "vireo_gateway_open_orders",
            "Orders with neither a trade nor a final failure",
            self.orders.len(),
        );
        report.add_gauge(
            "vireo_gateway_attempts",
            "Attempts of open orders that are at a venue",
            self.attempts.len(),
        );
    }

    pub fn list_stored_orders(&self) -> Vec<&StoredOrder> {
        self.orders.values().map(|order| &order.stored).chain(&self.unhosted_orders).collect()
    }

    /// Restores the orders of newly hosted accounts as failed, since the log's cancellations of them were not applied.
    pub fn restore_unhosted_orders(&mut self, context: &mut Context) {
        for mut stored in std::mem::take(&mut self.unhosted_orders) {
            let is_known = context.accounts.find_account(&stored.client).is_some_and(|account| {
                let nullifier = compute_nullifier(context, account, &stored.order.order_id);
                self.orders.contains_key(&nullifier) || context.history.get_finished(&nullifier).is_some()
            });
            if !is_known {
                stored.failure.get_or_insert(Failure::Refused);
                stored.lifetime.mark_undated();
                self.restore_order(context, stored);
            }
        }
    }

    pub fn restore_order(&mut self, context: &mut Context, stored: StoredOrder) {
        let Some(account) = context.accounts.find_account(&stored.client) else {
            return self.unhosted_orders.push(stored);
        };
        let nullifier = compute_nullifier(context, account, &stored.order.order_id);
        let failure = stored.failure;
        self.insert_order(account, nullifier, stored);
        self.orders.entry(nullifier).and_modify(OpenOrder::restore_furthest_phase);
        self.confirm_order(&nullifier);
        if let Some(failure) = failure {
            self.record_failure(nullifier, failure);
        }
    }

    pub fn restore_attempt(&mut self, nullifier: &Nullifier, lease_end_ms: u64) {
        if let Some(order) = self.orders.get_mut(nullifier) {
            order.stored.attempt_count += 1;
            order.stored.lifetime.lease_end_ms = order.stored.lifetime.lease_end_ms.max(lease_end_ms);
            order.restore_furthest_phase();
        }
    }

    pub fn confirm_order(&mut self, nullifier: &Nullifier) {
        if let Some(order) = self.orders.get_mut(nullifier) {
            order.is_synced = true;
        }
    }

    pub fn is_order_open(&self, nullifier: &Nullifier) -> bool {
        self.orders.contains_key(nullifier)
    }

    pub fn remove_order(
        &mut self,
        context: &mut Context,
        nullifier: &Nullifier,
    ) -> Option<(AccountIndex, StoredOrder)> {
        let OpenOrder { account, stored, bounds, progress, window_slot, .. } =
            self.orders.remove(nullifier)?;
        window_slot.release(context.now_ms, &progress, &mut self.dealer_health.windows);
        self.update_indexes(account, *nullifier, IndexKeys::new(&progress), IndexKeys::default());
        for attempt in &progress.attempts {
            self.attempts.remove(&attempt.digest);
            attempt
                .paths
                .iter()
                .for_each(|path| context.venues.get_link(path.venue).remove_order(&attempt.digest));
        }
        let allocator = context.accounts.update_allocator(account);
        allocator.drop_commitment(Holder::Order(*nullifier));
        allocator.release(Holder::Order(*nullifier));
        context.credit.release_reservation(account, &CreditHolder::Order(*nullifier));
        self.order_shares.remove_item(account);
        self.stop_times.remove(&(bounds.stop_ms, *nullifier));
        self.failed_orders.remove(&(stored.lifetime.lease_end_ms, *nullifier));
        Some((account, stored))
    }

    /// Runs the due timers, and asks for notes for the queued orders that may start. None does if `are_receipts_late`.
    pub fn advance(&mut self, context: &mut Context, are_receipts_late: bool) {
        let now_ms = context.now_ms;
        self.dealer_health.windows.advance(now_ms, context.market.quote_timeout_ms);
        self.expire_orders(context);
        while let Some(&(_, nullifier)) = self.timers.first().filter(|(due_ms, _)| *due_ms <= now_ms) {
            self.update_order(context, nullifier, |progress, inputs| {
                if !matches!(progress.phase, Phase::Auctioning { .. }) {
                    return progress.handle_timer(&inputs.conditions);
                }
                let mut actions =
                    progress.check_paths(&inputs.conditions, inputs.health, inputs.get_link_status);
                actions.extend(progress.review_wait(&inputs.conditions, inputs.health));
                actions
            });
        }
        let Some(&header) = context.ledger.get_header().filter(|_| context.complete.is_some()) else {
            return;
        };
        self.admission.advance(now_ms, header.height, context.venues.get_round_trip_ms());
        if self.orders.len() == self.failed_orders.len() {
            self.admission.record_idle(now_ms);
        }
        self.record_latest_header(context);
        self.admission.excess_interval_ms = self.block_rate.compute_excess_interval_ms();
        if self.start_height.is_none() {
            self.start_height = Some(header.height);
            // The leases are renewed at once, since the gateway may stop again before the next block.
            for order in self.orders.values_mut().filter(|order| {
                matches!(order.progress.phase, Phase::Restored)
                    && order.stored.lifetime.get_deadline_ms().is_some()
            }) {
                order.bounds = order.stored.lifetime.resume(context, &header);
            }
        } else if !self.has_resumed && Some(header.height) > self.start_height {
            self.resume_orders(context, &header);
        }
        self.renew_leases(context);
        let is_blocked =
            are_receipts_late || self.may_have_outdated_prices || context.venues.get_idle_time_ms() > now_ms;
        if is_blocked {
            self.admission.require_credits(now_ms);
        }
        let venues = (0..).take(context.configuration.venues.len());
        let venues = venues.filter(|venue| {
            !is_blocked && context.configuration.is_venue_active(*venue) && context.venues.has_credit(*venue)
        });
        for nullifier in self.admission.take_orders(now_ms, venues) {
            self.route_order(context, nullifier, None);
        }
        if !is_blocked && !self.admission.is_stalled(now_ms) {
            self.release_queued_orders(context);
        }
    }

    pub fn get_next_deadline_ms(&self, now_ms: u64) -> Option<u64> {
        [&self.timers, &self.stop_times]
            .into_iter()
            .filter_map(BTreeSet::first)
            .map(|(due_ms, _)| *due_ms)
            .chain(self.admission.get_next_deadline_ms(now_ms))
            .min()
    }

    /// Queues again each order that waits for notes, so that no attempt is signed without a check under the
    /// current market.
    pub fn handle_market_change(&mut self, context: &mut Context) {
        for nullifier in self.list_nullifiers(|order| matches!(order.progress.phase, Phase::Reserving { .. }))
        {
            self.postpone_order(context, nullifier, 0);
        }
    }

    /// Refuses the orders in `corrected_bonds` whose terms a front end has checked against the earlier listing.
    ///
    /// A correction that arrives during the catch-up can be old, and the front end still holds its new orders then.
    pub fn handle_corrections(&mut self, context: &mut Context, corrected_bonds: &BTreeSet<InstrumentId>) {
        if corrected_bonds.is_empty() || context.complete.is_none() {
            return;
        }
        let unix_ms = context.get_receipt_time_ms();
        self.correction_times_ms.extend(corrected_bonds.iter().map(|id| (id.clone(), unix_ms)));
        for nullifier in self.list_nullifiers(|order| self.precedes_correction(context, &order.stored.order))
        {
            self.fail_order(context, nullifier, Failure::Refused);
        }
    }

    fn record_latest_header(&mut self, context: &Context) {
        if let Some(header) = context.ledger.get_header() {
            self.block_rate.record_header(context.now_ms, context.get_wall_time_ms(), header);
        }
    }

    /// Returns whether a front end has received `order` before a correction of one of its bonds. A FIX order can state the
    /// corrected terms, and `NewOrder` does not keep them. A correction time in the future is from before a clock step.
    fn precedes_correction(&self, context: &Context, order: &NewOrder) -> bool {
        let Some(received_ms) = order.received_unix_ms else { return false };
        let (market, unix_ms) = (&context.market, context.get_receipt_time_ms());
        order.lines.iter().map(|line| &line.instrument).any(|id| {
            let mut listings = market.history.superseded_terms.get(id).into_iter().flatten();
            // Ledger time never runs faster than Unix time, so this is no earlier than the correction.
            let ledger_correction_ms = (listings
                .rfind(|terms| is_bond_corrected(Some(&terms.instrument), market, id)))
            .map(|terms| {
                unix_ms
                    .saturating_sub(context.estimate_ledger_time_ms().saturating_sub(terms.superseded_at_ms))
            });
            (ledger_correction_ms.iter().chain(self.correction_times_ms.get(id)))
                .any(|time_ms| (received_ms..=unix_ms).contains(time_ms))
        })
    }

    /// Queues again each order of `account` whose unsent attempt was checked against limits that no longer apply.
    pub fn handle_limits_change(&mut self, context: &mut Context, account: AccountIndex) {
        let is_outdated = |order: &OpenOrder| {
            order.account == account
                && matches!(order.progress.phase, Phase::Reserving { .. } | Phase::Signing(_))
                && validate_hosted_order(context, account, &order.stored.order).as_ref() != Ok(&order.limits)
        };
        for nullifier in self.list_nullifiers(is_outdated) {
            self.postpone_order(context, nullifier, 0);
        }
    }

    fn list_nullifiers(&self, is_listed: impl Fn(&OpenOrder) -> bool) -> Vec<Nullifier> {
        self.orders.iter().filter(|(_, order)| is_listed(order)).map(|(nullifier, _)| *nullifier).collect()
    }

    fn insert_order(&mut self, account: AccountIndex, nullifier: Nullifier, stored: StoredOrder) {
        let (is_synced, bounds, limits, draft, window_slot) = Default::default();
        self.order_shares.add_item(account);
        self.orders.insert(
            nullifier,
            OpenOrder {
                account,
                stored,
                is_synced,
                bounds,
                limits,
                draft,
                window_slot,
                progress: Progress::new(),
            },
        );
    }

    /// The order must be [`Phase::Restored`], which is in no index.
    fn queue_order(&mut self, nullifier: Nullifier, bounds: AttemptBounds) {
        self.orders
            .entry(nullifier)
            .and_modify(|order| (order.progress.phase, order.bounds) = (Phase::Queued, bounds));
        self.stop_times.insert((bounds.stop_ms, nullifier));
        self.admission.push_order(self.orders[&nullifier].account, nullifier);
    }

    pub fn set_prices_outdated(&mut self, context: &Context, may_be_outdated: bool) {
        let was_outdated = std::mem::replace(&mut self.may_have_outdated_prices, may_be_outdated);
        if was_outdated && !may_be_outdated && is_prompt_takeover(context) {
            // Only the check of the prices has held the orders back.
            self.admission.record_idle(context.now_ms);
        }
    }

    fn resume_orders(&mut self, context: &mut Context, header: &Header) {
        self.has_resumed = true;
        let mut nullifiers = self.list_nullifiers(|order| matches!(order.progress.phase, Phase::Restored));
        nullifiers.sort_by_cached_key(|nullifier| self.orders[nullifier].stored.lifetime.wall_deadline_ms);
        for nullifier in nullifiers {
            let bounds = self.orders[&nullifier].stored.lifetime.resume(context, header);
            if !self.continue_attempt(context, nullifier, bounds) {
                self.queue_order(nullifier, bounds);
            }
            if !is_prompt_takeover(context) {
                self.admission.require_credits(context.now_ms);
            }
        }
        self.spawn_signing_jobs(context);
    }

    fn postpone_order(&mut self, context: &mut Context, nullifier: Nullifier, delay_ms: u64) {
        self.update_order(context, nullifier, |progress, inputs| {
            progress.postpone(inputs.conditions.now_ms, delay_ms)
        });
    }
}

/// Such a takeover leaves only the load that the network was already handling. Credits would start from two for each
/// venue, and so delay and refuse a busy client's orders for seconds.
fn is_prompt_takeover(context: &Context) -> bool {
    context.is_takeover && context.now_ms < admission::STALL_TIMEOUT_MS
}
