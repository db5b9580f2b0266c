//! Finds the hosted accounts' matured bonds, and presents each once its issuer has announced the redemption.

use std::collections::{BTreeMap, BTreeSet};

use vireo_market::{Announcements, Distribution, Instrument};
use vireo_protocol::{AssetId, Event, Nullifier};

use crate::{accounts::AccountIndex, context::Context, netting::list_owed_assets, payments::Payments};

const MAX_CONCURRENT_REDEMPTIONS: usize = 256;

#[derive(Default)]
pub(super) struct Redemptions {
    /// The sequence of the market that gave `matured_bonds`.
    market_sequence: Option<u64>,
    matured_bonds: BTreeMap<AssetId, Distribution>,
    /// The possible holdings of matured bonds, each with its latest operation.
    holdings: BTreeMap<(AccountIndex, AssetId), Option<Nullifier>>,
}

impl Redemptions {
    /// Notices a matured bond that `event` may bring the account.
    pub fn observe_event(&mut self, account: AccountIndex, event: &Event) {
        let observe_asset = |asset| {
            if self.matured_bonds.contains_key(&asset) {
                self.holdings.entry((account, asset)).or_default();
            }
        };
        match event {
            Event::TradeSettled(effects) | Event::ClaimAccepted { effects, .. } => {
                effects.lines.iter().map(|line| line.assets.traded_asset).for_each(observe_asset)
            }
            Event::PaymentApplied(effects) => effects
                .payouts
                .iter()
                .flat_map(|payout| &payout.outputs)
                .map(|output| output.asset)
                .for_each(observe_asset),
            Event::SetSettled(set) => set.list_escrows().map(|output| output.asset).for_each(observe_asset),
            Event::SetReleased { released, .. } => {
                released.set.list_escrows().map(|output| output.asset).for_each(observe_asset)
            }
            Event::NettingApplied(effects) => {
                effects.list_notes().map(|note| note.body.asset).for_each(observe_asset)
            }
            _ => {}
        }
    }

    /// Returns the matured bonds that an account may hold.
    ///
    /// A bond counts only after the record time of its roll or correction, since an earlier redemption would forfeit its last coupon.
    pub fn update_holdings(&mut self, context: &Context, ledger_time_ms: u64) -> BTreeSet<AssetId> {
        let market = &context.market;
        if !market.is_recording(ledger_time_ms)
            && self.market_sequence.replace(market.get_sequence()) != Some(market.get_sequence())
        {
            let find_matured = |instrument: &Instrument| {
                instrument.get_bond_terms().filter(|bond| bond.maturity_date <= market.settlement_date)?;
                let distribution = Distribution { instrument: instrument.id.clone(), coupon_date: None };
                Some((market.get_asset_id(&instrument.get_traded_asset())?, distribution))
            };
            self.matured_bonds = market.instruments.iter().filter_map(find_matured).collect();
            for (index, account) in
                context.accounts.iter().enumerate().filter(|_| !self.matured_bonds.is_empty())
            {
                let assets = account
                    .get_wallet()
                    .sum_notes()
                    .into_keys()
                    .chain(account.get_wallet().sum_escrows().into_keys());
                for asset in assets.filter(|asset| self.matured_bonds.contains_key(asset)) {
                    self.holdings.entry((index, asset)).or_default();
                }
            }
        }
        self.holdings.retain(|&(index, asset), _| {
            let account = &context.accounts[index];
            account.get_funds().allocator.get_total(&asset) > 0 || !account.pending_trades.is_empty()
        });
        self.holdings.keys().map(|(_, asset)| *asset).collect()
    }

    /// A redemption takes whole notes, so a holding waits while an open obligation delivers any of it.
    pub fn start_redemptions(
        &mut self,
        context: &mut Context,
        payments: &mut Payments,
        issuer_index: usize,
        announcements: &Announcements,
    ) {
        let is_running = |payments: &Payments, operation: &Option<Nullifier>| {
            operation.is_some_and(|nullifier| payments.has_operation(&nullifier))
        };
        let mut running_count =
            self.holdings.values().filter(|operation| is_running(payments, operation)).count();
        let mut owed_assets = BTreeMap::new();
        for (&(account, asset), operation) in &mut self.holdings {
            let list_assets = || list_owed_assets(context.accounts[account].get_wallet().get_book());
            if running_count < MAX_CONCURRENT_REDEMPTIONS
                && account < context.complete_account_count
                && asset.get_issuer_index() == issuer_index
                && !is_running(payments, operation)
                && !context.is_frozen(&context.accounts[account].keys.get_account())
                && let Some(distribution) = self
                    .matured_bonds
                    .get(&asset)
                    .filter(|distribution| announcements.contains_key(distribution))
                && !owed_assets.entry(account).or_insert_with(list_assets).contains(&asset)
            {
                *operation = payments.start_redemption(context, account, asset, distribution.to_string());
                running_count += usize::from(operation.is_some());
            }
        }
    }
}
