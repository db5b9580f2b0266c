//! Follows the changes of the market and of the venues.

use std::{collections::BTreeSet, sync::Arc};

use vireo_ledger_client::LedgerUpdate;
use vireo_market::{InstrumentId, Market, list_market_commitments};
use vireo_market_sync::MarketCore;
use vireo_protocol::{Configuration, Event, Lineage, PaymentKind, Stream};
use vireo_runtime::Effects;

use super::GatewayCore;
use crate::{accounts::BOND_ACCOUNT, api::MembersFile, context::Completion, orders::is_bond_corrected};

impl MarketCore for GatewayCore {
    const NEEDS_CURRENT_PRICES: bool = true;

    fn set_prices_outdated(&mut self, may_be_outdated: bool) {
        self.orders.set_prices_outdated(&self.context, may_be_outdated);
    }

    fn get_configuration(&self) -> &Arc<Configuration> {
        self.context.ledger.get_configuration()
    }

    fn get_latest_header(&self) -> Option<&vireo_protocol::Header> {
        self.context.ledger.get_header()
    }

    fn set_market(&mut self, now_ms: u64, market: Arc<Market>, effects: &mut Effects<Completion>) {
        self.run_with_effects(now_ms, effects, |Self { context, orders, dealers, .. }| {
            orders.spawn_signing_jobs(context);
            let corrected_bonds = list_corrected_bonds(&context.market, &market);
            context.market = market;
            context.advance_run();
            orders.handle_corrections(context, &corrected_bonds);
            dealers.expire_prices(&corrected_bonds);
            orders.handle_market_change(context);
            dealers.handle_market_change(context);
        });
    }
}

/// Returns the bonds that have another coupon rate or maturity date in `market` than in `previous_market`.
fn list_corrected_bonds(previous_market: &Market, market: &Market) -> BTreeSet<InstrumentId> {
    (market.history.superseded_terms.keys())
        .filter(|id| is_bond_corrected(previous_market.get_instrument(id), market, id))
        .cloned()
        .collect()
}

/// Returns whether `update` is a payment whose asset or sender `market` lacks.
fn is_unlisted_payment(market: &Market, update: &LedgerUpdate) -> bool {
    let LedgerUpdate::Receipt { receipt, .. } = update else { return false };
    let Event::PaymentApplied(effects) = receipt.get_event() else { return false };
    let mut outputs = effects.payouts.iter().flat_map(|payout| &payout.outputs);
    outputs.any(|output| market.get_asset(&output.asset).is_none())
        || (effects.kind == PaymentKind::Transfer && market.get_member_by_account(&effects.sender).is_none())
}

/// Returns whether `update` may be the result of something that the gateway has signed under a market update of
/// ledger time `update_time_ms`. A transfer needs only its asset, which [`is_unlisted_payment`] checks.
fn may_require_update(update: &LedgerUpdate, update_time_ms: u64) -> bool {
    let LedgerUpdate::Receipt { stream, receipt, .. } = update else { return false };
    receipt.get_header().ledger_time_ms >= update_time_ms
        && match receipt.get_event() {
            Event::PaymentApplied(effects) => {
                effects.kind != PaymentKind::Transfer && *stream == Stream::Account(effects.sender)
            }
            Event::ClaimChallenged { .. }
            | Event::ClaimDefended { .. }
            | Event::ClaimSettled { .. }
            | Event::ClaimRejected { .. }
            | Event::OperationRefused { .. }
            | Event::BondChanged { .. } => false,
            _ => true,
        }
}

impl GatewayCore {
    pub(super) fn apply_configuration(&mut self) {
        let context = &mut self.context;
        let previous =
            std::mem::replace(&mut context.configuration, context.ledger.get_configuration().clone());
        if previous.get_accounts().list_frozen_accounts()
            != context.configuration.get_accounts().list_frozen_accounts()
        {
            self.orders.handle_market_change(context);
        }
        if let Some(sender) = &context.copies.users.directory {
            let lineage = Lineage::new(&context.configuration);
            sender.send_if_modified(|directory| {
                std::mem::replace(&mut directory.lineage, lineage.clone()) != lineage
            });
        }
        let start_ms = context.complete.map(|_| context.now_ms);
        context.venues.set_configuration(&context.configuration, start_ms);
        self.dealers.handle_market_change(context);
    }

    /// After a start, receipts may name instruments and members of a market update that the gateway lacks, so
    /// they wait for it. A gateway that has caught up once signed every new trade, but no incoming payment.
    /// It applies receipts until one is such a payment, or until the wallets' histories, which restore the holdings at
    /// a late roll, reach their limit.
    ///
    /// A takeover continues likewise. Unless its log shows that the run has had no later market, it also stops at a receipt
    /// that may require the update, until it has caught up.
    pub(super) fn is_waiting_for_update(&self) -> bool {
        let Self { context, distributions, watcher, ledger_updates, .. } = self;
        let missing_update =
            list_market_commitments(&context.configuration).nth(context.market.history.updates.len());
        let Some((_, update_time_ms)) = missing_update else { return false };
        let is_catching_up = context.complete.is_none();
        let has_market_of_run =
            context.run.is_some_and(|run| run.market_update_count <= context.market.get_update_count());
        (is_catching_up && !context.is_takeover)
            || distributions.is_history_full()
            || watcher.is_reading_ahead
            || ledger_updates.iter().any(|update| {
                is_unlisted_payment(&context.market, update)
                    || (is_catching_up && !has_market_of_run && may_require_update(update, update_time_ms))
            })
    }

    /// Receipts wait for a due roll, since a coupon's holdings are those of the wallets at its ledger time.
    /// No roll passes a missing update, which may never arrive.
    pub(super) fn is_waiting_for_roll(&self) -> bool {
        self.context.market.is_roll_due(self.get_latest_header())
            && !self.context.market.is_behind(&self.context.configuration)
    }

    /// Replaces the default limit on the events that the gateway applies while it lacks a market update.
    pub fn set_max_history_byte_count(&mut self, max_byte_count: usize) {
        self.distributions.max_history_byte_count = Some(max_byte_count);
    }

    /// Follows only a ledger that has `held_header`, which an earlier process has saved.
    pub(crate) fn with_held_header(mut self, held_header: Option<vireo_protocol::HeldHeader>) -> Self {
        held_header.into_iter().for_each(|header| self.context.ledger.require_header(header));
        self
    }

    /// Returns whether `market` lists a member at this gateway that it does not host.
    pub fn lacks_member(&self, market: &Market) -> bool {
        let accounts = &self.context.accounts;
        let own_key = accounts[BOND_ACCOUNT].keys.get_account();
        market.members.iter().any(|member| member.gateway == own_key && !accounts.is_hosted(&member.id))
    }

    /// Hosts the members of `file` that `market` has admitted. Each is served once its stream has been read.
    pub fn add_members(&mut self, now_ms: u64, market: &Market, file: MembersFile) -> anyhow::Result<()> {
        let context = &mut self.context;
        for index in context.accounts.add_members(market, file)? {
            context.ledger.follow_account(&context.accounts[index].keys.signing_key, 0);
        }
        self.orders.restore_unhosted_orders(context);
        // A queued header says nothing of the new streams.
        self.ledger_updates.retain(|update| !matches!(update, LedgerUpdate::Complete(_)));
        context.ledger.request_audit(now_ms);
        Ok(())
    }
}
