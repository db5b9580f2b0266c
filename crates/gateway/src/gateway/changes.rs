//! Follows the changes of the market and of the venues.

use std::sync::Arc;

use vireo_market::Market;
use vireo_protocol::{Stream, rpc::Cursor};
use vireo_runtime::Effects;

use super::GatewayCore;
use crate::{api::MembersFile, context::Completion};

impl GatewayCore {
    /// Continues under `market`, which is a later state of the current one.
    pub fn set_market(&mut self, now_ms: u64, market: Arc<Market>, effects: &mut Effects<Completion>) {
        self.context.market = market;
        self.run_with_effects(now_ms, effects, |Self { context, orders, dealers, .. }| {
            orders.handle_market_change(context);
            dealers.handle_market_change(context);
        });
    }

    /// Returns whether `market` lists a member at this gateway that it does not host.
    pub fn lacks_member(&self, market: &Market) -> bool {
        let accounts = &self.context.accounts;
        let own_key = accounts[crate::accounts::BOND_ACCOUNT].keys.get_account();
        market.members.iter().any(|member| member.gateway == own_key && !accounts.is_hosted(&member.id))
    }

    /// Hosts the members of `file` that `market` has admitted. Each is served once its stream has been read.
    pub fn add_members(&mut self, now_ms: u64, market: &Market, file: MembersFile) -> anyhow::Result<()> {
        let context = &mut self.context;
        for index in context.accounts.add_members(market, file)? {
            let stream = Stream::Account(context.accounts[index].keys.get_account());
            context.ledger.subscribe(Cursor { stream, sequence: 0 });
        }
        context.ledger.request_audit(now_ms);
        Ok(())
    }
}
