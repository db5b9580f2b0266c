//! Opening holdings that cover everything a member may have to deliver.

use std::collections::BTreeMap;

use rand::{RngExt, rngs::ChaCha8Rng, seq::index};
use vireo_market::Asset;
use vireo_protocol::Side;

use super::{GeneratorError, SETTLEMENT_DATE, listing::Listing, netting::VALUE_DATE, options::check_range};
use crate::{Holding, OrderLine};

/// A holding exceeds its obligations by this share, as a divisor, before it is rounded up.
const MARGIN_DIVISOR: u64 = 20;
/// Holdings are multiples of this many major units.
const HOLDING_INCREMENT: u64 = 1_000;

/// A member's totals of one asset over its netted trades.
#[derive(Clone, Copy, Default)]
struct NettedTotals {
    delivered: u64,
    received: u64,
}

impl NettedTotals {
    /// Returns the net need plus the margin's share of the other deliveries.
    fn compute_holding(self) -> u64 {
        let net_need = self.delivered.saturating_sub(self.received);
        net_need + (self.delivered - net_need).div_ceil(MARGIN_DIVISOR)
    }
}

pub(super) struct Funding<'a> {
    listings: &'a [Listing],
    /// Each asset with the decimals of its minor unit.
    assets: Vec<(Asset, u32)>,
    /// For each listing, the indexes in `assets` of its traded asset and its cash asset.
    listing_assets: Vec<(usize, usize)>,
    /// For each member, the total that it may deliver, by index in `assets`.
    obligations: Vec<BTreeMap<usize, u64>>,
    /// By member index and index in `assets`.
    netted_totals: BTreeMap<(u32, usize), NettedTotals>,
}

impl<'a> Funding<'a> {
    pub fn new(member_count: usize, listings: &'a [Listing]) -> Self {
        let (mut assets, mut asset_indexes) = (Vec::new(), BTreeMap::new());
        let mut add_asset = |asset: Asset, minor_digits| {
            *asset_indexes.entry(asset.clone()).or_insert_with(|| {
                assets.push((asset, minor_digits));
                assets.len() - 1
            })
        };
        let add_assets = |Listing { instrument, .. }: &Listing| {
            (
                add_asset(instrument.get_traded_asset(), instrument.get_quantity_digits()),
                add_asset(instrument.get_cash_asset(), instrument.currency.get_minor_digits()),
            )
        };
        let listing_assets = listings.iter().map(add_assets).collect();
        Self {
            listings,
            assets,
            listing_assets,
            obligations: vec![BTreeMap::new(); member_count],
            netted_totals: BTreeMap::new(),
        }
    }

    /// Returns whether the member holds the listing's traded asset, or fewer than `max_asset_count` assets.
    pub fn can_hold(&self, member_index: u32, listing_index: usize, max_asset_count: usize) -> bool {
        let obligations = &self.obligations[member_index as usize];
        obligations.len() < max_asset_count || obligations.contains_key(&self.listing_assets[listing_index].0)
    }

    /// Returns the index of the asset and the amount that `side` of `line` delivers at `price`.
    fn compute_delivery(
        &self,
        side: Side,
        line: &OrderLine,
        price: u64,
        date: jiff::civil::Date,
    ) -> (usize, u64) {
        let listing_index = line.instrument_index as usize;
        let (traded_index, cash_index) = self.listing_assets[listing_index];
        match side {
            Side::Sell => (traded_index, line.quantity),
            Side::Buy => {
                let instrument = &self.listings[listing_index].instrument;
                let cash = instrument.compute_cash(line.quantity, price, date.into());
                (cash_index, cash.expect("generated quantities and prices are far below the limit"))
            }
        }
    }

    /// Adds what the member delivers if it takes `side` of `line` at `price`.
    pub fn add_obligation(&mut self, member_index: u32, side: Side, line: &OrderLine, price: u64) {
        let (asset_index, amount) = self.compute_delivery(side, line, price, SETTLEMENT_DATE);
        *self.obligations[member_index as usize].entry(asset_index).or_default() += amount;
    }

    /// Adds both legs of a netted trade in which the member takes `side` of `line` at `price`.
    pub fn add_netted_line(&mut self, member_index: u32, side: Side, line: &OrderLine, price: u64) {
        let [(delivered_index, delivered), (received_index, received)] =
            [side, vireo_market::invert_side(side)]
                .map(|side| self.compute_delivery(side, line, price, VALUE_DATE));
        self.netted_totals.entry((member_index, delivered_index)).or_default().delivered += delivered;
        self.netted_totals.entry((member_index, received_index)).or_default().received += received;
        self.obligations[member_index as usize].entry(delivered_index).or_default();
    }

    /// Returns the holdings, with random ones added until there are `min_count`.
    pub fn into_holdings(
        mut self,
        min_count: usize,
        rng: &mut ChaCha8Rng,
    ) -> Result<Vec<Holding>, GeneratorError> {
        let asset_count = self.assets.len();
        let pair_count = self.obligations.len() * asset_count;
        check_range("min_holdings", min_count, 0..=pair_count)?;
        let mut holding_count: usize = self.obligations.iter().map(BTreeMap::len).sum();
        for pair_index in index::sample(rng, pair_count, min_count) {
            if holding_count >= min_count {
                break;
            }
            self.obligations[pair_index / asset_count].entry(pair_index % asset_count).or_insert_with(|| {
                holding_count += 1;
                rng.random_range(1..=1_000_000_000)
            });
        }
        let mut holdings = Vec::with_capacity(holding_count);
        for (obligations, member_index) in self.obligations.iter().zip(0..) {
            for (&asset_index, &obligation) in obligations {
                let (asset, minor_digits) = self.assets[asset_index].clone();
                let increment = HOLDING_INCREMENT * 10u64.pow(minor_digits);
                let netted_totals =
                    self.netted_totals.get(&(member_index, asset_index)).copied().unwrap_or_default();
                let amount = (obligation + obligation / MARGIN_DIVISOR).next_multiple_of(increment)
                    + netted_totals.compute_holding();
                holdings.push(Holding { member_index, asset, minor_digits, amount });
            }
        }
        Ok(holdings)
    }
}
