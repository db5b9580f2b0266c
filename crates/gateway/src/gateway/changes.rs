//! Follows the changes of the market and of the venues.

use std::sync::Arc;

use vireo_client::LedgerUpdate;
use vireo_follower::MarketCore;
use vireo_market::Market;
use vireo_protocol::{Configuration, Stream, rpc::Cursor};
use vireo_runtime::Effects;

use super::GatewayCore;
use crate::{accounts::BOND_ACCOUNT, api::MembersFile, context::Completion};

impl MarketCore for GatewayCore {
    fn get_configuration(&self) -> &Arc<Configuration> {
        self.context.ledger.get_configuration()
    }

    fn set_market(&mut self, now_ms: u64, market: Arc<Market>, effects: &mut Effects<Completion>) {
        self.context.market = market;
        self.run_with_effects(now_ms, effects, |Self { context, orders, dealers, .. }| {
            orders.handle_market_change(context);
            dealers.handle_market_change(context);
        });
    }
}

impl GatewayCore {
    /// Applies the configuration among `updates`, and returns the updates that can be handled now.
    ///
    /// After a start, receipts may name instruments and members of a market update that the gateway lacks, so
    /// they wait for it. A gateway that has caught up once needs no such update: it signed every new trade.
    pub(super) fn release_updates(&mut self, mut updates: Vec<LedgerUpdate>) -> Vec<LedgerUpdate> {
        let context = &mut self.context;
        if updates.iter().any(|update| matches!(update, LedgerUpdate::Configuration(_))) {
            context.genesis = context.ledger.get_configuration().clone();
            let start_ms = context.complete.map(|_| context.now_ms);
            context.venues.set_configuration(&context.genesis, start_ms);
        }
        updates.retain(|update| !matches!(update, LedgerUpdate::Receipt { stream: Stream::Changes, .. }));
        self.held_updates.append(&mut updates);
        if self.is_waiting_for_market() { updates } else { std::mem::take(&mut self.held_updates) }
    }

    fn is_waiting_for_market(&self) -> bool {
        self.context.complete.is_none() && self.context.market.is_behind(&self.context.genesis)
    }

    /// Nothing more is read meanwhile, which bounds the held updates.
    pub(super) fn is_holding_receipts(&self) -> bool {
        self.held_updates.iter().any(|update| !matches!(update, LedgerUpdate::Configuration(_)))
            && self.is_waiting_for_market()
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
            let stream = Stream::Account(context.accounts[index].keys.get_account());
            context.ledger.subscribe(Cursor { stream, sequence: 0 });
        }
        // A held header says nothing of the new streams.
        self.held_updates.retain(|update| !matches!(update, LedgerUpdate::Complete(_)));
        context.ledger.request_audit(now_ms);
        Ok(())
    }
}
