//! Clients' orders, from the API call until the ledger has their trade or can no longer honour any attempt.
//!
//! An order is synced before it is acknowledged, its lease before an attempt is sent, and a failure before it is
//! reported as final. All attempts share the order's nullifier, so retrying is always safe.

mod admission;
mod attempt;
mod block_rate;
mod calls;
mod ending;
mod funding;
mod lifetime;
mod limits;
mod no_match;
mod prices;
mod recovery;
mod retry;
mod revocation;
mod signing;
mod terms;
mod time_budget;

use std::collections::{BTreeMap, BTreeSet};

use admission::Admission;
use attempt::Attempt;
use block_rate::BlockRate;
pub(crate) use calls::{compare_with_trade, get_closed_order, list_order_ids};
use foldhash::HashMap;
use funding::compute_needs;
use lifetime::AttemptBounds;
pub(crate) use lifetime::Lifetime;
pub use lifetime::get_max_lease_duration_ms;
pub(crate) use recovery::AttemptInputs;
use recovery::RestoredInputs;
use retry::RetryHistory;
pub(crate) use revocation::{MATCH_GRACE_MS, RevocationId};
pub(crate) use signing::{AttemptId, SignedAttempt, WALL_TIME_MARGIN_MS};
use signing::{Signing, UnsignedAttempt};
use terms::validate_hosted_order;
pub use terms::{is_bond_corrected, validate_order};
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{
    InstrumentId, Unmatched,
    messages::{OrderRefusal, SealedNotice},
};
use vireo_protocol::{Header, Nullifier, Receipt, TradeEffects, TradeReference, compute_order_nullifier};
use vireo_prover::{NoticeKey, open_notice};
use vireo_wallet::GroupId;

use crate::{
    accounts::{AccountIndex, Holder},
    api::{DealerPrices, EventKind, Failure, NewOrder, OrderState, OrderStatus, TradeStatus},
    context::Context,
    identity::{compute_fingerprint, is_honoured, open_fingerprint},
    refusals::RefusalHistory,
    shares::Shares,
    storage::StoredOrder,
    trades::OrderIdentity,
    venues::DecisionNode,
};

enum Phase {
    /// Comes from the log, and waits for a new block that shows how much of its lifetime remains.
    Restored,
    Queued,
    /// Joins the queue at this time.
    Delayed(u64),
    /// Has waited for notes since this time.
    Reserving(u64),
    /// Waits for a worker's signature, and for the sync of the attempt's expiry.
    Signing(Box<Signing>),
    Attempting(Box<Attempt>),
    /// Has a no-match result, and keeps its notes until the gateway has read the ledger up to this ledger time.
    Unmatched(Failure, u64),
    /// Waits for the end of its lease.
    Failed,
    /// Waits for a quorum of settlement nodes to store its failure.
    Replicating,
}

struct OpenOrder {
    account: AccountIndex,
    stored: StoredOrder,
    is_synced: bool,
    phase: Phase,
    bounds: AttemptBounds,
    /// The limits and the notes of the current attempt.
    limits: Vec<u64>,
    inputs: Vec<GroupId>,
    /// What the member was last told.
    state: OrderState,
    history: RetryHistory,
}

impl OpenOrder {
    fn create_status(&self, nullifier: Nullifier) -> OrderStatus {
        OrderStatus {
            order_id: self.stored.order.order_id.clone(),
            nullifier,
            state: self.state.clone(),
            deadline_ledger_ms: self.stored.lifetime.get_deadline_ms(),
            failure_tag: None,
        }
    }

    fn report_state(&mut self, context: &mut Context, nullifier: Nullifier, state: OrderState) {
        if self.state != state {
            self.state = state;
            let mut status = self.create_status(nullifier);
            // A crash can lose an unsynced order, whose repeated submission then gets another deadline.
            status.deadline_ledger_ms = status.deadline_ledger_ms.filter(|_| self.is_synced);
            context.emit_event(self.account, EventKind::Order(status), None);
        }
    }

    fn get_due_ms(&self) -> Option<u64> {
        match &self.phase {
            Phase::Delayed(due_ms) => Some(*due_ms),
            Phase::Attempting(attempt) => attempt.due_ms,
            Phase::Queued
            | Phase::Reserving(_)
            | Phase::Signing(_)
            | Phase::Unmatched(..)
            | Phase::Failed
            | Phase::Replicating
            | Phase::Restored => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct Orders {
    pub price_requests: prices::PriceRequests,
    /// No attempt starts meanwhile, since it would sign the limits of an earlier price publication.
    pub may_have_outdated_prices: bool,
    orders: BTreeMap<Nullifier, OpenOrder>,
    order_shares: Shares,
    /// The stored orders of accounts that the members file or the market does not list yet.
    unhosted_orders: Vec<StoredOrder>,
    /// The order of each attempt in progress, by the attempt's digest.
    attempts: HashMap<Digest, Nullifier>,
    /// The attempts of the next log entry, which no job has yet.
    unsigned_attempts: Vec<UnsignedAttempt>,
    /// Exactly the [`OpenOrder::get_due_ms`] of each order.
    timers: BTreeSet<(u64, Nullifier)>,
    /// Ledger times at which an order may have to be retried.
    expiries: BTreeSet<(u64, Nullifier)>,
    /// The [`AttemptBounds::stop_ms`] of each order.
    stop_times: BTreeSet<(u64, Nullifier)>,
    /// Local times at which the live attempts of a stopped order are revoked.
    revocations: BTreeSet<(u64, Nullifier)>,
    /// By the attempt's digest.
    announced_revocations: BTreeMap<Digest, revocation::AnnouncedRevocation>,
    revocation_retries: revocation::RevocationRetries,
    /// Exactly the orders in [`Phase::Failed`], by the ends of their leases.
    failed_orders: BTreeSet<(u64, Nullifier)>,
    /// The height at which the gateway caught up, and whether the restored orders have resumed since.
    start_height: Option<u64>,
    has_resumed: bool,
    restored_inputs: RestoredInputs,
    /// No failure is final before this ledger time, since another disk may hold a later lease of the order.
    min_failure_time_ms: Option<u64>,
    /// Whether any order may be [`Lifetime::is_undated`].
    has_undated_failures: bool,
    /// The ledger time of the next scan for leases to renew.
    next_renewal_ms: u64,
    admission: Admission,
    dealer_refusals: RefusalHistory<PublicKey>,
    block_rate: BlockRate,
    /// The Unix time at which this process last applied a correction of each bond's coupon rate or maturity date.
    correction_times_ms: BTreeMap<InstrumentId, u64>,
}

fn compute_nullifier(context: &Context, account: AccountIndex, order_id: &str) -> Nullifier {
    let keys = &context.accounts[account].keys;
    let order_tag = keys.viewing_key.derive_order_tag(order_id);
    compute_order_nullifier(context.configuration.get_network_id(), &keys.get_account(), &order_tag)
}

impl Orders {
    pub fn report_metrics(&self, report: &mut vireo_metrics::Report) {
        report.add_gauge(
            "vireo_gateway_open_orders",
            "Orders with neither a trade nor a final failure",
            self.orders.len(),
        );
        report.add_gauge("vireo_gateway_attempts", "Open orders that are at a venue", self.attempts.len());
    }

    pub fn list_stored_orders(&self) -> Vec<&StoredOrder> {
        self.orders.values().map(|order| &order.stored).chain(&self.unhosted_orders).collect()
    }

    /// Restores the orders of newly hosted accounts as failed, since the log's cancellations of them were not applied.
    pub fn restore_unhosted_orders(&mut self, context: &mut Context) {
        for mut stored in std::mem::take(&mut self.unhosted_orders) {
            let is_known = context.accounts.find_account(&stored.client).is_some_and(|account| {
                let nullifier = compute_nullifier(context, account, &stored.order.order_id);
                self.orders.contains_key(&nullifier) || context.finished.get(&nullifier).is_some()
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
        self.confirm_order(&nullifier);
        if let Some(failure) = failure {
            self.record_failure(nullifier, failure);
        }
    }

    pub fn restore_attempt(&mut self, nullifier: &Nullifier, lease_end_ms: u64) {
        if let Some(OpenOrder { stored, .. }) = self.orders.get_mut(nullifier) {
            stored.attempt_count += 1;
            stored.lifetime.lease_end_ms = stored.lifetime.lease_end_ms.max(lease_end_ms);
        }
    }

    pub fn confirm_order(&mut self, nullifier: &Nullifier) {
        if let Some(order) = self.orders.get_mut(nullifier) {
            order.is_synced = true;
        }
    }

    pub fn remove_order(
        &mut self,
        context: &mut Context,
        nullifier: &Nullifier,
    ) -> Option<(AccountIndex, StoredOrder)> {
        self.set_phase(context, *nullifier, Phase::Queued);
        let OpenOrder { account, stored, bounds, .. } = self.orders.remove(nullifier)?;
        self.order_shares.remove_item(account);
        self.remove_exemption(nullifier);
        self.stop_times.remove(&(bounds.stop_ms, *nullifier));
        self.failed_orders.remove(&(stored.lifetime.lease_end_ms, *nullifier));
        Some((account, stored))
    }

    /// Runs the due timers, and asks for notes for the queued orders that may start. None does if `are_receipts_late`.
    pub fn advance(&mut self, context: &mut Context, are_receipts_late: bool) {
        let now_ms = context.now_ms;
        self.expire_orders(context);
        self.revoke_attempts(context);
        while let Some(&(_, nullifier)) = self.timers.first().filter(|(due_ms, _)| *due_ms <= now_ms) {
            match &self.orders[&nullifier].phase {
                Phase::Attempting(attempt) => {
                    let digest = attempt.digest;
                    self.update_attempt(context, &digest, Attempt::handle_timer);
                }
                _ => self.retry_order(context, nullifier, 0),
            }
        }
        let Some(header) = context.ledger.get_header().filter(|_| context.complete.is_some()) else { return };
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
                matches!(order.phase, Phase::Restored) && order.stored.lifetime.get_deadline_ms().is_some()
            }) {
                order.bounds = order.stored.lifetime.resume(context, header);
            }
        } else if !self.has_resumed && Some(header.height) > self.start_height {
            self.resume_orders(context, header);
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
            self.reserve_notes(context, nullifier);
        }
        self.resume_revocations(context);
    }

    pub fn get_next_deadline_ms(&self, now_ms: u64) -> Option<u64> {
        [&self.timers, &self.stop_times, &self.revocations]
            .into_iter()
            .filter_map(BTreeSet::first)
            .map(|(due_ms, _)| *due_ms)
            .chain(self.admission.get_next_deadline_ms(now_ms))
            .min()
    }

    /// Queues again each order that waits for notes, so that no attempt is signed without a check under the
    /// current market.
    pub fn handle_market_change(&mut self, context: &mut Context) {
        for nullifier in self.list_nullifiers(|order| matches!(order.phase, Phase::Reserving(_))) {
            self.retry_order(context, nullifier, 0);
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
                && matches!(order.phase, Phase::Reserving(_) | Phase::Signing(_))
                && validate_hosted_order(context, account, &order.stored.order).as_ref() != Ok(&order.limits)
        };
        for nullifier in self.list_nullifiers(is_outdated) {
            self.retry_order(context, nullifier, 0);
        }
    }

    pub fn handle_refusal(
        &mut self,
        context: &mut Context,
        sender: DecisionNode,
        digest: &Digest,
        refusal: &OrderRefusal,
    ) {
        if *refusal == OrderRefusal::Closed {
            return self.defer_revocation(context.now_ms, sender, digest);
        }
        self.update_attempt(context, digest, |attempt, context| {
            attempt.handle_refusal(context, sender, refusal)
        });
    }

    pub fn handle_no_match(
        &mut self,
        context: &mut Context,
        sender: DecisionNode,
        digest: &Digest,
        no_match_reason: Unmatched,
    ) {
        self.update_attempt(context, digest, |attempt, context| {
            attempt.handle_no_match(context, sender, no_match_reason)
        });
    }

    pub fn handle_match(&mut self, context: &mut Context, sender: DecisionNode, notice: &SealedNotice) {
        let mut is_first_report = false;
        self.update_attempt(context, &notice.order_digest, |attempt, context| {
            is_first_report = attempt.handle_match(context, sender, notice);
        });
        let Some(&nullifier) = self.attempts.get(&notice.order_digest).filter(|_| is_first_report) else {
            return;
        };
        self.admission.add_match(context.now_ms, sender.venue);
        context.venues.record_batch(context.now_ms, notice.decision.path.leaf_count);
        let order = self.orders.get_mut(&nullifier).expect("an attempt belongs to an open order");
        if matches!(&order.phase, Phase::Attempting(attempt) if context.now_ms >= attempt.sent_ms + context.market.quote_timeout_ms)
        {
            self.admission.mark_match_extended(context.now_ms);
        }
        context.accounts.update_allocator(order.account).record_win(Holder::Order(nullifier));
    }

    /// Reports the quotes behind a hosted client's trade, which only its event on the ledger opens. Returns whether
    /// the open attempt has their notice.
    pub fn reveal_quotes(&mut self, context: &mut Context, effects: &TradeEffects) -> bool {
        let TradeReference { nullifier, dealer, venue, .. } = effects.reference;
        self.dealer_refusals.record_trade(dealer);
        let Some(order) = self.orders.get_mut(&nullifier) else { return false };
        let Phase::Attempting(attempt) = &order.phase else { return false };
        let key = NoticeKey::from_effects(effects);
        let Some(notice) =
            (attempt.notices.iter().filter_map(|(_, notice)| open_notice(notice, &key))).find(|notice| {
                notice.quotes.first().is_some_and(|quote| quote.dealer == dealer)
                    && notice.quotes.iter().all(|quote| quote.prices.len() == effects.lines.len())
            })
        else {
            return false;
        };
        let quotes = notice.quotes.iter().filter_map(|quote| {
            let dealer = context.market.get_member_by_account(&quote.dealer)?.id.clone();
            Some(DealerPrices { dealer, prices: quote.prices.clone() })
        });
        let instruments = order.stored.order.lines.iter().map(|line| line.instrument.clone()).collect();
        let state = OrderState::Matched { venue, instruments, quotes: quotes.collect() };
        order.report_state(context, nullifier, state);
        true
    }

    /// Ends the order of `trade`, if it is open, and returns what identifies it from now on.
    pub fn handle_trade(
        &mut self,
        context: &mut Context,
        trade: &TradeStatus,
        receipt: &Receipt,
    ) -> Option<OrderIdentity> {
        if let Phase::Attempting(attempt) = &self.orders.get(&trade.nullifier)?.phase {
            // A match notice can be later than the trade, or lost. The auction ended by the quote timeout.
            let closed_ms = attempt.sent_ms + context.market.quote_timeout_ms;
            let matched_ms = attempt.matched.map_or(closed_ms, |(matched_ms, _)| matched_ms.min(closed_ms));
            context.metrics.record_trade(attempt.sent_ms, matched_ms.min(context.now_ms), context.now_ms);
            let latency_ms = context.now_ms.saturating_sub(matched_ms);
            context.venues.ledger_latency.add_sample(latency_ms);
            self.admission.record_ledger_latency(context.now_ms, trade.venue, latency_ms);
        }
        self.admission.count_outcome(context.now_ms, trade.venue);
        context.venues.get_venue_health(trade.venue).record_success();
        let (account, StoredOrder { order, .. }) = self.remove_order(context, &trade.nullifier)?;
        // Another disk may have traded the id on other terms.
        let fingerprint =
            open_fingerprint(&context.accounts[account].keys.viewing_key, receipt).or_else(|| {
                (trade.lines.is_empty() || is_honoured(&context.market, &order, trade))
                    .then(|| compute_fingerprint(&order))
            })?;
        Some(OrderIdentity { fingerprint, order_id: order.order_id })
    }

    /// Retries the attempts that have expired unused, and finishes the failed orders whose leases have ended.
    pub fn handle_complete(&mut self, context: &mut Context, ledger_time_ms: u64) {
        self.reserve_restored_inputs(context);
        while let Some(&(_, nullifier)) =
            self.expiries.first().filter(|(expiry_ms, _)| *expiry_ms <= ledger_time_ms)
        {
            self.expiries.pop_first();
            let Some(order) = self.orders.get_mut(&nullifier) else { continue };
            order.history.live_attempts.remove_expired_attempts(ledger_time_ms);
            match &order.phase {
                Phase::Attempting(attempt)
                    if attempt.order.get_authorization().expiry_ms <= ledger_time_ms =>
                {
                    if let Some((_, node)) = attempt.matched {
                        context.venues.get_venue_health(node.venue).record_failure(context.now_ms);
                        // No backup exposes a coordinator that reports the true trade and withholds its batch.
                        let link = context.venues.get_link(node.venue);
                        if let Some(coordinator) = link.get_coordinator(&attempt.digest) {
                            link.suspend_member(context.now_ms, coordinator);
                        }
                    }
                    self.retry_order(context, nullifier, 0);
                }
                &Phase::Unmatched(failure, no_match_ms) if no_match_ms <= ledger_time_ms => {
                    self.apply_no_match(context, nullifier, failure)
                }
                Phase::Signing(signing) if signing.expiry_ms <= ledger_time_ms => {
                    self.retry_order(context, nullifier, 0)
                }
                Phase::Failed
                    if order.history.unanswered_expiry_ms <= ledger_time_ms
                        && !order.history.live_attempts.is_revoked() =>
                {
                    self.release_inputs(context, nullifier)
                }
                _ => {}
            }
        }
        self.finish_failed_orders(context, ledger_time_ms);
    }

    fn list_nullifiers(&self, is_listed: impl Fn(&OpenOrder) -> bool) -> Vec<Nullifier> {
        self.orders.iter().filter(|(_, order)| is_listed(order)).map(|(nullifier, _)| *nullifier).collect()
    }

    fn insert_order(&mut self, account: AccountIndex, nullifier: Nullifier, stored: StoredOrder) {
        let (phase, state) = (Phase::Restored, OrderState::Open);
        let (is_synced, bounds, limits, inputs, history) = Default::default();
        self.order_shares.add_item(account);
        self.orders.insert(
            nullifier,
            OpenOrder { account, stored, is_synced, phase, bounds, limits, inputs, state, history },
        );
    }

    fn queue_order(&mut self, nullifier: Nullifier, bounds: AttemptBounds) {
        self.orders
            .entry(nullifier)
            .and_modify(|order| (order.phase, order.bounds) = (Phase::Queued, bounds));
        self.stop_times.insert((bounds.stop_ms, nullifier));
        self.admission.push_order(nullifier);
    }

    fn resume_orders(&mut self, context: &Context, header: &Header) {
        self.has_resumed = true;
        let mut nullifiers = self.list_nullifiers(|order| matches!(order.phase, Phase::Restored));
        nullifiers.sort_by_cached_key(|nullifier| self.orders[nullifier].stored.lifetime.wall_deadline_ms);
        for nullifier in nullifiers {
            let bounds = self.orders[&nullifier].stored.lifetime.resume(context, header);
            self.queue_order(nullifier, bounds);
            self.admission.require_credits(context.now_ms);
        }
    }

    fn reserve_notes(&mut self, context: &mut Context, nullifier: Nullifier) {
        if (self.orders.get(&nullifier))
            .is_some_and(|order| self.precedes_correction(context, &order.stored.order))
        {
            return self.fail_order(context, nullifier, Failure::Refused);
        }
        let Some(order) =
            self.orders.get_mut(&nullifier).filter(|order| matches!(order.phase, Phase::Queued))
        else {
            return;
        };
        // A change of the market or of the member's controls can make an accepted order invalid.
        let limits = validate_hosted_order(context, order.account, &order.stored.order);
        let Some(limits) = limits.ok().filter(|_| order.stored.attempt_count < u16::MAX) else {
            return self.fail_order(context, nullifier, Failure::Refused);
        };
        let needs = compute_needs(&context.market, &order.stored.order, &limits);
        // The order stays a holder until its attempt starts, which `start_attempt` may refuse.
        if self.restored_inputs.holders.contains(&nullifier)
            && context.accounts[order.account].get_funds().are_on_ledger(&order.inputs)
            && (limits == order.limits
                || (context.accounts.update_allocator(order.account)).restore_reservation(
                    Holder::Order(nullifier),
                    &needs,
                    &order.inputs,
                ))
        {
            order.limits = limits;
            let inputs = order.inputs.clone();
            return self.start_attempt(context, nullifier, &inputs);
        }
        self.restored_inputs.holders.remove(&nullifier);
        (order.phase, order.limits) = (Phase::Reserving(context.now_ms), limits);
        self.admission.add_note_waiter(context.now_ms, order.account, nullifier);
        let allocator = context.accounts.update_allocator(order.account);
        if allocator.request(context.now_ms, Holder::Order(nullifier), &needs).is_err() {
            self.fail_order(context, nullifier, Failure::Unfunded);
        }
    }

    /// Ends the order's current phase, with its timer, its attempt and its reservation.
    fn set_phase(&mut self, context: &mut Context, nullifier: Nullifier, phase: Phase) {
        let Some(order) = self.orders.get(&nullifier) else { return };
        context.accounts.update_allocator(order.account).release(Holder::Order(nullifier));
        self.restored_inputs.holders.remove(&nullifier);
        self.replace_phase(nullifier, phase);
    }

    /// Like [`Self::set_phase`], but keeps the reservation.
    fn replace_phase(&mut self, nullifier: Nullifier, phase: Phase) {
        let Some(order) = self.orders.get_mut(&nullifier) else { return };
        if let Some(due_ms) = order.get_due_ms() {
            self.timers.remove(&(due_ms, nullifier));
        }
        match std::mem::replace(&mut order.phase, phase) {
            Phase::Reserving(requested_ms) => {
                self.admission.remove_note_waiter(requested_ms, order.account, nullifier)
            }
            Phase::Attempting(attempt) => {
                order.history.record_live_attempt(&attempt, &order.inputs);
                self.attempts.remove(&attempt.digest);
                if let Some((matched_ms, node)) = attempt.matched {
                    self.admission.remove_match(matched_ms, node.venue);
                }
            }
            _ => {}
        }
        self.timers.extend(order.get_due_ms().map(|due_ms| (due_ms, nullifier)));
    }

    /// Applies `update` to the attempt `digest` if it is in progress, and acts on its outcome.
    fn update_attempt(
        &mut self,
        context: &mut Context,
        digest: &Digest,
        update: impl FnOnce(&mut Attempt, &mut Context),
    ) {
        let Some(&nullifier) = self.attempts.get(digest) else { return };
        let Some(OpenOrder { phase: Phase::Attempting(attempt), .. }) = self.orders.get_mut(&nullifier)
        else {
            return;
        };
        let previous_due_ms = attempt.due_ms;
        update(attempt, context);
        if attempt.due_ms != previous_due_ms {
            previous_due_ms.map(|due_ms| self.timers.remove(&(due_ms, nullifier)));
            self.timers.extend(attempt.due_ms.map(|due_ms| (due_ms, nullifier)));
        }
        if let Some(outcome) = attempt.get_outcome() {
            self.handle_outcome(context, nullifier, outcome);
        }
    }
}
