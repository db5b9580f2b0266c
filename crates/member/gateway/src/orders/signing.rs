//! Signs the attempts of each log entry in one batch, while their leases are synced.

use std::sync::Arc;

use rand::RngExt;
use vireo_market::timing::{POSTPONEMENT_MS, REQUIRED_QUOTE_MARGIN_MS, WALL_TIME_MARGIN_MS};
use vireo_protocol::{DateBound, InputBinding, Mode, Nullifier};
use vireo_prover::{AccountKeys, DraftLine, OrderDraft, UnsignedOrder, create_orders};

use super::{
    OpenOrder, Orders,
    attempt::AttemptPlan,
    funding::{is_funded, list_dealer_assets},
    order_state::{Phase, Signing},
    terms::list_open_dealers,
};
use crate::{
    api::{Failure, NewOrderLine},
    context::{AttemptId, Completed, Context, SignedAttempt, SyncAction},
    finished::Fingerprint,
    identity::{compute_fingerprint, seal_fingerprint},
    log::LogRecord,
    venue_lists::check_path_count,
};

/// A job of this many attempts takes about as long as the sync beside it.
const ATTEMPTS_PER_JOB: usize = 64;

pub(super) struct UnsignedAttempt {
    nullifier: Nullifier,
    fingerprint: Fingerprint,
    keys: Arc<AccountKeys>,
    draft: OrderDraft,
    date_bound: DateBound,
    has_collar: bool,
    expiry_reduction_ms: u32,
}

impl Orders {
    /// Returns the bound of an attempt that expires at `expiry_ms`, or `None` if none can start now.
    fn find_date_bound(&self, context: &Context, open: &OpenOrder, expiry_ms: u64) -> Option<DateBound> {
        let instruments = open.stored.order.lines.iter().map(|line| &line.instrument);
        let bound = if context.market.requires_date_bound(instruments) {
            context.find_date_bound()?
        } else {
            DateBound { max_change_count: u32::MAX, max_wall_time_ms: u64::MAX }
        };
        let remaining_ms = open.bounds.stop_ms - context.now_ms;
        // A halt stops ledger time, and must not prolong the attempt.
        let duration_ms =
            (expiry_ms - context.estimate_ledger_time_ms() + WALL_TIME_MARGIN_MS).min(remaining_ms);
        let max_wall_time_ms = bound.max_wall_time_ms.min(context.get_wall_time_ms() + duration_ms);
        // A later attempt would get its receipt from a slow committee after the order's end, and hold a credit until then.
        (remaining_ms >= context.market.quote_timeout_ms + self.block_rate.estimate_delay_ms())
            .then_some(DateBound { max_wall_time_ms, ..bound })
    }

    /// Starts an attempt on the order's notes. It is sent once it is signed and its lease is synced.
    pub(super) fn start_attempt(&mut self, context: &mut Context, nullifier: Nullifier) {
        let open = &self.orders[&nullifier];
        let conditions = self.create_conditions(context, open);
        let (now_ms, ledger_time_ms) = (conditions.now_ms, conditions.ledger_time_ms);
        let Some(expiry_ms) = open.bounds.compute_expiry_ms(context) else {
            return self.await_last_attempt(context, nullifier);
        };
        let date_bound = self.find_date_bound(context, open, expiry_ms);
        let Some(date_bound) = date_bound.filter(|_| context.replicas.failures.is_exclusive(now_ms)) else {
            return self.postpone_order(context, nullifier, POSTPONEMENT_MS);
        };
        let open = self.orders.get_mut(&nullifier).expect("the order is open");
        let (client, order, history) = (open.stored.client, &open.stored.order, &mut open.progress.history);
        // The member's venue list may have changed while the order waited for notes.
        if check_path_count(context, open.account, order.path_count).is_err() {
            return self.fail_order(context, nullifier, Failure::Refused);
        }
        let dealers = list_open_dealers(&context.market, &client, order).collect();
        let dealers = history.select_dealers(dealers, &conditions, |dealer| {
            self.exclusions.is_excluded(now_ms, dealer, || list_dealer_assets(&context.market, order))
        });
        if dealers.is_empty() {
            return self.fail_order(context, nullifier, Failure::NoTrade);
        }
        let mut venues = match context.get_venue_list(open.account).cloned() {
            Some(list) => context.venues.rotate_venues(now_ms, ledger_time_ms, &list),
            None => context.venues.rank_venues(&client),
        };
        venues.sort_by_key(|venue| self.admission.is_venue_late(now_ms, *venue));
        let mut min_quote_expiry_ms =
            ledger_time_ms + context.market.quote_timeout_ms + REQUIRED_QUOTE_MARGIN_MS;
        if let Some((venue, offer_expiry_ms)) =
            self.price_requests.find_accepted_offer(context, open.account, order)
        {
            // The dealer trusts the venue that relayed its price, and its quote expires with that price.
            venues.sort_by_key(|other| *other != venue);
            min_quote_expiry_ms = min_quote_expiry_ms.min(offer_expiry_ms);
        }
        let path_count = if history.is_single_path { 1 } else { order.path_count.into() };
        let coordinators = context.venues.select_coordinators(now_ms, venues, path_count);
        coordinators.iter().for_each(|node| self.admission.count_start(node.venue));
        let lease_end_ms = open.bounds.compute_lease_end_ms(context, &open.stored.order);
        let OpenOrder { account, stored, progress, limits, .. } = open;
        let (account, order, number) = (&context.accounts[*account], &stored.order, stored.attempt_count);
        let create_line = |(line, &limit): (&NewOrderLine, _)| DraftLine {
            instrument: line.instrument.clone(),
            side: line.side,
            quantity: line.quantity,
            limit_price: Some(limit),
        };
        let draft = OrderDraft {
            order_tag: account.keys.viewing_key.derive_order_tag(&order.order_id),
            attempt: number,
            currency_values: order.currency_values.clone(),
            reference: order.reference.clone(),
            lines: order.lines.iter().zip(&*limits).map(create_line).collect(),
            dealers,
            venues: coordinators.iter().map(|node| node.venue).collect(),
            min_quote_expiry_ms,
            is_claim_allowed: order.mode == Mode::Optimistic,
            expiry_ms,
            funding: account.create_funding(&progress.inputs),
        };
        let plan = AttemptPlan {
            is_unfunded: !is_funded(&context.market, order, limits, &draft.funding),
            needs_early_probe: progress.history.needs_early_probe,
            is_last: progress.history.is_last_attempt(&conditions),
        };
        self.unsigned_attempts.push(UnsignedAttempt {
            nullifier,
            fingerprint: compute_fingerprint(order),
            keys: account.keys.clone(),
            draft,
            date_bound,
            has_collar: order.lines.iter().any(|line| line.limit_price.is_none()),
            expiry_reduction_ms: (ledger_time_ms + context.get_attempt_lifetime_ms() - expiry_ms) as u32,
        });
        self.update_order(context, nullifier, |progress, _| {
            progress.phase =
                Phase::Signing(Box::new(Signing { number, expiry_ms, plan, is_synced: false, signed: None }));
            Vec::new()
        });
        self.restore_attempt(&nullifier, lease_end_ms);
        context.log.append_change(LogRecord::AttemptSigned { nullifier, lease_end_ms });
        context.log.run_after_sync(SyncAction::ConfirmAttempt((nullifier, number)));
    }

    /// Must follow [`Self::start_attempt`] before the market changes, since the attempts were checked against it.
    pub fn spawn_signing_jobs(&mut self, context: &mut Context) {
        let (network_id, market) = (*context.configuration.get_network_id(), context.market.clone());
        context.spawn_jobs(&mut self.unsigned_attempts, ATTEMPTS_PER_JOB, move |attempts, rng| {
            let keys: Vec<_> = attempts.iter().map(|attempt| attempt.keys.clone()).collect();
            let (ids, orders): (Vec<_>, _) = (attempts.into_iter().zip(&keys))
                .map(|(attempt, keys)| {
                    let UnsignedAttempt {
                        nullifier,
                        fingerprint,
                        draft,
                        date_bound,
                        has_collar,
                        expiry_reduction_ms,
                        ..
                    } = attempt;
                    let memo_salt =
                        seal_fingerprint(&keys.viewing_key, &nullifier, rng.random(), fingerprint);
                    (
                        (nullifier, draft.attempt),
                        UnsignedOrder {
                            keys,
                            draft,
                            memo_salt,
                            input_binding: InputBinding::Salted(rng.random()),
                            date_bound: Some(date_bound),
                            has_collar,
                            expiry_reduction_ms,
                        },
                    )
                })
                .unzip();
            let orders = create_orders(&network_id, &market, orders, rng).expect("the orders are valid");
            let attempts = ids.into_iter().zip(orders);
            Completed::Signed(
                attempts.map(|(id, (order, digest))| SignedAttempt { id, order, digest }).collect(),
            )
        });
    }

    pub fn confirm_attempt(&mut self, context: &mut Context, (nullifier, number): AttemptId) {
        self.update_order(context, nullifier, |progress, inputs| {
            progress.update_signing(&inputs.conditions, number, |signing| signing.is_synced = true)
        });
    }

    pub fn handle_signed(&mut self, context: &mut Context, attempt: SignedAttempt) {
        let SignedAttempt { id: (nullifier, number), order, digest } = attempt;
        self.update_order(context, nullifier, |progress, inputs| {
            progress
                .update_signing(&inputs.conditions, number, |signing| signing.signed = Some((digest, order)))
        });
    }
}
