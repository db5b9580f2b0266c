//! What the market, the member's controls and its allocator say of an account's obligations.

use std::collections::{BTreeMap, BTreeSet};

use vireo_market::{Asset, Date, Market};
use vireo_protocol::AssetId;
use vireo_wallet::{Book, BookedObligation};

use super::{
    batch::{Eligibility, Environment},
    coupons::is_coupon_changed,
};
use crate::{accounts::AccountIndex, context::Context};

pub(super) fn find_due_date(market: &Market, booked: &BookedObligation) -> Option<Date> {
    let assets = booked.obligation.lines.iter().map(|line| line.assets);
    Some(market.compute_due_date(booked.find_settlement_date()?, assets))
}

/// Returns the assets that the account delivers under the readable obligations of `book`.
pub(crate) fn list_owed_assets(book: &Book) -> BTreeSet<AssetId> {
    let obligations = book.list_obligations().filter(|booked| booked.lines.is_some());
    let assets = obligations.flat_map(|booked| {
        booked.obligation.lines.iter().map(|line| line.assets.select_leg(booked.role, (), ()).0)
    });
    assets.collect()
}

pub(super) fn is_bond(market: &Market, asset: &AssetId) -> bool {
    matches!(market.get_asset(asset), Some(Asset::Bond(_)))
}

/// A corrupt venue can book with a dealer that the client has not named, so a counterparty without credit is held too.
/// So is an obligation with a frozen party, since one such set would void a whole settlement.
pub(super) fn is_held(
    context: &mut Context,
    account: AccountIndex,
    booked: &BookedObligation,
    due_date: Date,
) -> bool {
    context.check_unfrozen(account, &booked.counterparty).is_err()
        || !context.has_credit_entry(account, &booked.counterparty)
        || context.is_obligation_held(account, &booked.counterparty, &booked.obligation.nullifier, due_date)
}

pub(super) struct AccountView<'a> {
    pub context: &'a mut Context,
    pub account: AccountIndex,
    /// The ledger time up to which the wallet is complete.
    pub time_ms: u64,
    /// The totals of a batch's granted inputs, which replace the allocator's free amounts.
    pub granted_totals: Option<BTreeMap<AssetId, u64>>,
}

impl Environment for AccountView<'_> {
    fn get_time_ms(&self) -> u64 {
        self.time_ms
    }

    fn classify_obligation(&mut self, booked: &BookedObligation) -> Eligibility {
        let market = &*self.context.market;
        // A settlement up to the record time of a roll would move a coupon that the seller keeps.
        let date = (market.history.rolls.last().filter(|roll| self.time_ms <= roll.ledger_time_ms))
            .map_or(market.settlement_date, |roll| roll.previous_date);
        if booked.find_settlement_date().is_some_and(|value_date| value_date > date) {
            return Eligibility::Scheduled;
        }
        match find_due_date(market, booked) {
            None => Eligibility::Unreadable,
            Some(due_date) if due_date > date => Eligibility::Scheduled,
            Some(due_date) if is_coupon_changed(market, booked, due_date, date) => Eligibility::Held,
            Some(due_date) if is_held(self.context, self.account, booked, due_date) => Eligibility::Held,
            Some(_) => Eligibility::Due,
        }
    }

    fn get_free_amount(&self, asset: &AssetId) -> u64 {
        match &self.granted_totals {
            Some(totals) => totals.get(asset).copied().unwrap_or(0),
            None => {
                let total =
                    self.context.accounts[self.account].get_funds().allocator.get_uncommitted_total(asset);
                u64::try_from(total).unwrap_or(u64::MAX)
            }
        }
    }

    fn is_bond(&self, asset: &AssetId) -> bool {
        is_bond(&self.context.market, asset)
    }
}
