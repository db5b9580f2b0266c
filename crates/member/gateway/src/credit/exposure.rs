//! Compares one account's booked and reserved trades with its credit limits.

use std::collections::BTreeMap;

use vireo_crypto::PublicKey;
use vireo_market::{Date, Market, MemberId};
use vireo_protocol::LineAssets;
use vireo_wallet::Wallet;

use super::{
    reservations::{Capacity, CreditRequest},
    value::Notional,
};
use crate::api::{CreditControls, CreditLimit};

/// The open obligations with one counterparty. One whose memo is invalid has no known amount, and cannot settle.
#[derive(Default)]
pub(super) struct BookedTotals {
    pub open: Notional,
    /// By due date.
    overdue: BTreeMap<Date, Notional>,
}

impl BookedTotals {
    pub fn add_obligation(
        &mut self,
        market: &Market,
        value_date: Date,
        lines: impl Iterator<Item = (LineAssets, u64)> + Clone,
    ) {
        let overdue_date = (value_date < market.settlement_date)
            .then(|| market.compute_due_date(value_date, lines.clone().map(|line| line.0)))
            .filter(|due_date| *due_date < market.settlement_date);
        for (assets, quantity) in lines {
            let instrument = market.get_instrument_by_assets(&assets);
            self.open.add_line(instrument, quantity);
            if let Some(due_date) = overdue_date {
                self.overdue.entry(due_date).or_default().add_line(instrument, quantity);
            }
        }
    }

    /// Returns the total of the overdue obligations that were due before `date`.
    pub fn sum_overdue(&self, date: Date) -> Notional {
        let mut total = Notional::default();
        self.overdue.range(..date).for_each(|(_, notional)| total.add_notional(notional));
        total
    }

    /// Counts only what was due before `date`, so the limit never holds the oldest obligations, whose settlement ends it.
    pub fn is_overdue_limit_exceeded(&self, market: &Market, limit: &CreditLimit, date: Date) -> bool {
        (limit.max_overdue_value)
            .is_some_and(|max_value| !is_within(market, &self.sum_overdue(date), limit, max_value))
    }
}

fn is_within(market: &Market, notional: &Notional, limit: &CreditLimit, max_value: u64) -> bool {
    notional.compute_value(market, limit.currency).is_some_and(|value| value <= max_value.into())
}

/// Caches the totals of an account's book, so that a check does not visit each obligation.
#[derive(Default)]
pub(super) struct BookedCache {
    /// That of the market under which `totals` hold.
    market_sequence: u64,
    pub totals: BTreeMap<PublicKey, BookedTotals>,
}

impl BookedCache {
    pub fn get_totals(
        &mut self,
        market: &Market,
        wallet: &Wallet,
        counterparty: &PublicKey,
    ) -> &BookedTotals {
        if std::mem::replace(&mut self.market_sequence, market.get_sequence()) != market.get_sequence() {
            self.totals.clear();
        }
        self.totals.entry(*counterparty).or_insert_with(|| {
            let mut totals = BookedTotals::default();
            for booked in wallet.get_book().list_obligations_with(counterparty) {
                if let Some((lines, value_date)) = booked.lines.as_ref().zip(booked.find_settlement_date()) {
                    let assets = booked.obligation.lines.iter().map(|legs| legs.assets);
                    totals.add_obligation(
                        market,
                        value_date,
                        assets.zip(lines.iter().map(|line| line.amounts.quantity)),
                    );
                }
            }
            totals
        })
    }
}

/// What decides one account's capacity, apart from its reservations.
pub(super) struct Exposures<'a> {
    pub market: &'a Market,
    pub wallet: &'a Wallet,
    pub controls: Option<&'a CreditControls>,
    pub booked: &'a mut BookedCache,
}

impl<'a> Exposures<'a> {
    pub fn find_member(&self, counterparty: &PublicKey) -> Option<&'a MemberId> {
        self.market.get_member_by_account(counterparty).map(|member| &member.id)
    }

    pub fn find_limit(&self, counterparty: &PublicKey) -> Option<&'a CreditLimit> {
        self.controls?.limits.get(self.find_member(counterparty)?)
    }

    pub fn get_totals(&mut self, counterparty: &PublicKey) -> &BookedTotals {
        self.booked.get_totals(self.market, self.wallet, counterparty)
    }

    pub fn check_capacity(
        &mut self,
        counterparty: &PublicKey,
        request: &CreditRequest,
        reserved: Option<&Notional>,
    ) -> Capacity {
        let market = self.market;
        let day_count = market.settlement_date.count_days_until(request.value_date);
        let Some(limit) =
            self.find_limit(counterparty).filter(|limit| day_count <= limit.max_tenor_days.into())
        else {
            return Capacity::Exhausted;
        };
        let (booked, mut total) = (self.get_totals(counterparty), request.notional.clone());
        total.add_notional(&booked.open);
        if booked.is_overdue_limit_exceeded(market, limit, market.settlement_date)
            || !is_within(market, &total, limit, limit.max_open_value)
        {
            return Capacity::Exhausted;
        }
        reserved.into_iter().for_each(|reserved| total.add_notional(reserved));
        if is_within(market, &total, limit, limit.max_open_value) {
            Capacity::Free
        } else {
            Capacity::Reserved
        }
    }
}
