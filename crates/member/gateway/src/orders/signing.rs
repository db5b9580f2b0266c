//! Signs the attempts of each log entry in one batch, while their leases are synced.

use std::sync::Arc;

use rand::RngExt;
use vireo_crypto::Digest;
use vireo_market::{
    Order,
    messages::{REQUIRED_QUOTE_MARGIN_MS, RepeatCause, SETTLEMENT_RESERVE_MS},
};
use vireo_protocol::{DateBound, InputBinding, Mode, Nullifier};
use vireo_prover::{AccountKeys, DraftLine, OrderDraft, UnsignedOrder, create_orders};
use vireo_wallet::GroupId;

use super::{Attempt, OpenOrder, Orders, Phase, funding::is_funded};
use crate::{
    api::{Failure, NewOrderLine},
    context::{Completed, Context, SyncAction},
    finished::Fingerprint,
    identity::{compute_fingerprint, seal_fingerprint},
    storage::LogRecord,
    venue_lists::check_path_count,
    venues::DecisionNode,
};

/// A job of this many attempts takes about as long as the sync beside it.
const ATTEMPTS_PER_JOB: usize = 64;
/// How often an order that requires a date bound checks whether the gateway knows the current date.
const DATE_POLL_INTERVAL_MS: u64 = 100;
/// How much longer an attempt is valid on wall time than on ledger time, which slow blocks delay.
pub(crate) const WALL_TIME_MARGIN_MS: u64 = 3_000;

/// An order's nullifier, and the number of one of its attempts.
pub(crate) type AttemptId = (Nullifier, u16);

pub(super) struct UnsignedAttempt {
    nullifier: Nullifier,
    fingerprint: Fingerprint,
    keys: Arc<AccountKeys>,
    draft: OrderDraft,
    date_bound: DateBound,
    has_collar: bool,
    expiry_reduction_ms: u32,
}

pub(crate) struct SignedAttempt {
    id: AttemptId,
    order: Order,
    digest: Digest,
}

pub(super) struct Signing {
    pub expiry_ms: u64,
    number: u16,
    coordinators: Vec<DecisionNode>,
    repeat_cause: Option<RepeatCause>,
    is_synced: bool,
    signed: Option<SignedAttempt>,
}

impl Orders {
    /// Starts an attempt that spends `inputs`. It is sent once it is signed and its lease is synced.
    pub fn start_attempt(&mut self, context: &mut Context, nullifier: Nullifier, inputs: &[GroupId]) {
        let (ledger_time_ms, is_overloaded) =
            (context.estimate_ledger_time_ms(), self.is_overloaded(context));
        let Some(open) = self.orders.get_mut(&nullifier) else { return };
        let Some(mut expiry_ms) = open.bounds.compute_expiry_ms(context) else {
            // An unanswered attempt, such as one from before a restart, can still trade. A failure would revoke it.
            return match open.history.unanswered_expiry_ms.saturating_sub(ledger_time_ms) {
                0 => self.fail_order(context, nullifier, Failure::Expired),
                remaining_ms => self.retry_order(context, nullifier, remaining_ms),
            };
        };
        if !context.replicas.failures.is_exclusive(context.now_ms) {
            return self.retry_order(context, nullifier, DATE_POLL_INTERVAL_MS);
        }
        let dealers = open.history.list_dealers(context, &self.dealer_refusals, &open.stored, is_overloaded);
        // The dealers with attempts left may have been suspended since the previous attempt.
        if dealers.is_empty() {
            return self.fail_or_retry_with_all_dealers(context, nullifier, Failure::NoTrade);
        }
        let (repeat_cause, expired_match) =
            open.history.select_repeat_cause(context, &open.stored, &dealers, is_overloaded);
        if expired_match.is_some() {
            expiry_ms =
                expiry_ms.min(ledger_time_ms + context.market.quote_timeout_ms + SETTLEMENT_RESERVE_MS);
        }
        let instruments = open.stored.order.lines.iter().map(|line| &line.instrument);
        let widest_bound = if context.market.requires_date_bound(instruments) {
            context.find_date_bound()
        } else {
            Some(DateBound { max_change_count: u32::MAX, max_wall_time_ms: u64::MAX })
        };
        // A later attempt would get its receipt from a slow committee after the order's end, and hold a credit until then.
        let delay_ms = self.block_rate.estimate_delay_ms();
        let remaining_ms = open.bounds.stop_ms - context.now_ms;
        let Some(mut date_bound) =
            widest_bound.filter(|_| remaining_ms >= context.market.quote_timeout_ms + delay_ms)
        else {
            return self.retry_order(context, nullifier, DATE_POLL_INTERVAL_MS);
        };
        // A halt stops ledger time, and must not prolong the attempt.
        let duration_ms = (expiry_ms - ledger_time_ms + WALL_TIME_MARGIN_MS).min(remaining_ms);
        date_bound.max_wall_time_ms =
            date_bound.max_wall_time_ms.min(context.get_wall_time_ms() + duration_ms);
        let (client, path_count) = (open.stored.client, open.stored.order.path_count);
        // The member's venue list may have changed while the order waited for notes.
        if check_path_count(context, open.account, path_count).is_err() {
            return self.fail_order(context, nullifier, Failure::Refused);
        }
        let mut venues = match context.get_venue_list(open.account).cloned() {
            Some(list) => context.venues.rotate_venues(context.now_ms, ledger_time_ms, &list),
            None => context.venues.rank_venues(&client),
        };
        if let Some(expired) = &expired_match {
            venues.sort_by_key(|venue| !expired.venues.contains(venue));
        }
        venues.sort_by_key(|venue| self.admission.is_venue_late(context.now_ms, *venue));
        let mut min_quote_expiry_ms =
            ledger_time_ms + context.market.quote_timeout_ms + REQUIRED_QUOTE_MARGIN_MS;
        if let Some((venue, offer_expiry_ms)) =
            self.price_requests.find_accepted_offer(context, open.account, &open.stored.order)
        {
            // The dealer trusts the venue that relayed its price, and its quote expires with that price.
            venues.sort_by_key(|other| *other != venue);
            min_quote_expiry_ms = min_quote_expiry_ms.min(offer_expiry_ms);
        }
        let path_count = if open.history.is_single_path { 1 } else { path_count.into() };
        let coordinators = context.venues.select_coordinators(context.now_ms, venues, path_count);
        coordinators.iter().for_each(|node| self.admission.count_start(node.venue));
        let lease_end_ms = open.bounds.compute_lease_end_ms(context, &open.stored.order);
        open.inputs = inputs.to_vec();
        let OpenOrder { account, stored, history, limits, .. } = open;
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
            funding: account.create_funding(inputs),
        };
        history.has_expected_inputs = !account.get_funds().are_on_ledger(inputs);
        history.is_unfunded = !is_funded(&context.market, order, limits, &draft.funding);
        self.unsigned_attempts.push(UnsignedAttempt {
            nullifier,
            fingerprint: compute_fingerprint(order),
            keys: account.keys.clone(),
            draft,
            date_bound,
            has_collar: order.lines.iter().any(|line| line.limit_price.is_none()),
            expiry_reduction_ms: (ledger_time_ms + context.get_attempt_lifetime_ms() - expiry_ms) as u32,
        });
        let phase = Phase::Signing(Box::new(Signing {
            expiry_ms,
            number,
            coordinators,
            repeat_cause,
            is_synced: false,
            signed: None,
        }));
        self.replace_phase(nullifier, phase);
        self.restored_inputs.holders.remove(&nullifier);
        self.expiries.insert((expiry_ms, nullifier));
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

    pub fn confirm_attempt(&mut self, context: &mut Context, id: AttemptId) {
        self.update_signing(context, id, |signing| signing.is_synced = true);
    }

    pub fn handle_signed(&mut self, context: &mut Context, attempt: SignedAttempt) {
        self.update_signing(context, attempt.id, |signing| signing.signed = Some(attempt));
    }

    /// Applies `update` if the attempt is still its order's current one, and sends it if it is then ready.
    fn update_signing(
        &mut self,
        context: &mut Context,
        (nullifier, number): AttemptId,
        update: impl FnOnce(&mut Signing),
    ) {
        let Some(OpenOrder { phase, .. }) = self.orders.get_mut(&nullifier) else { return };
        let signing = match phase {
            Phase::Signing(signing) if signing.number == number => signing,
            _ => return,
        };
        update(signing);
        let is_synced = signing.is_synced;
        let Some(SignedAttempt { order, digest, .. }) = signing.signed.take_if(|_| is_synced) else { return };
        context.auctions.expect_notices(digest, &order.get_authorization().venues);
        let (coordinators, repeat_cause) = (std::mem::take(&mut signing.coordinators), signing.repeat_cause);
        *phase = Phase::Attempting(Box::new(Attempt::new(
            digest,
            order,
            repeat_cause,
            coordinators,
            context.now_ms,
        )));
        self.attempts.insert(digest, nullifier);
        self.update_attempt(context, &digest, Attempt::send_order);
    }
}
