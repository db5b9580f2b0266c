//! Turns an instrument file into listings or corrections.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use anyhow::Result;
use vireo_market::{Asset, Market, MarketChange};
use vireo_protocol::wire::encode;
use vireo_tables::{TableOptions, instruments::InstrumentFile};

use crate::output::InvalidArgument;

#[derive(clap::Args)]
pub struct InstrumentFileArguments {
    /// In the format of a workload's instruments.csv
    file: PathBuf,
    #[command(flatten)]
    table_options: TableOptions,
}

#[derive(clap::Args)]
pub struct ListingArguments {
    #[command(flatten)]
    input: InstrumentFileArguments,
    /// The issuer of each new bond, by its position in the genesis file
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    issuer_index: u8,
    /// The issuer of each new currency. It is required for one if the network has several issuers
    #[arg(long, value_name = "INDEX")]
    currency_issuer_index: Option<u8>,
}

impl ListingArguments {
    pub(super) fn create_listings(&self, market: &Market) -> Result<Vec<MarketChange>> {
        let file = InstrumentFile::load_listings(&self.input.file, &self.input.table_options)?;
        let (prices, mut new_assets, mut changes) =
            (file.list_reference_prices(), BTreeSet::new(), Vec::new());
        for instrument in file.instruments {
            let mut issuer_indexes = BTreeMap::new();
            for asset in [instrument.get_traded_asset(), instrument.get_cash_asset()] {
                if market.get_asset_id(&asset).is_none() && new_assets.insert(asset.clone()) {
                    issuer_indexes.insert(asset.clone(), self.select_issuer(market, &asset)?);
                }
            }
            let id = instrument.id.clone();
            changes.push(MarketChange::ListInstrument { instrument, issuer_indexes });
            let day_count = file.settlement_days.get(&id);
            changes.extend(day_count.map(|&count| MarketChange::SetSettlementDays(id.clone(), count)));
            changes.extend(prices.get(&id).map(|&price| MarketChange::SetReferencePrice { id, price }));
        }
        Ok(changes)
    }

    fn select_issuer(&self, market: &Market, asset: &Asset) -> Result<u8, InvalidArgument> {
        let Asset::Currency(currency) = asset else { return Ok(self.issuer_index) };
        let issuer_count = market.issuers.len();
        self.currency_issuer_index.or((issuer_count == 1).then_some(0)).ok_or_else(|| {
            let reason =
                format!("{currency} is a new currency; name which of the {issuer_count} issuers may mint it");
            InvalidArgument::new("--currency-issuer-index", reason)
        })
    }
}

impl InstrumentFileArguments {
    /// Returns a correction for each row whose terms differ from the listed ones. An empty `settlement_days` is no change.
    pub(super) fn create_corrections(&self, market: &Market) -> Result<Vec<MarketChange>> {
        let file = InstrumentFile::load_listings(&self.file, &self.table_options)?;
        let (prices, mut changes) = (file.list_reference_prices(), Vec::new());
        for instrument in file.instruments {
            let id = &instrument.id;
            let previous = (market.get_instrument(id).cloned())
                .ok_or_else(|| InvalidArgument::new("FILE", format!("instrument {id} is not listed")))?;
            if prices.get(id).is_some_and(|&price| market.get_reference_price(id) != Some(price)) {
                let reason = format!(
                    "a correction cannot change the reference price of {id}; use `vireo market publish-prices`"
                );
                return Err(InvalidArgument::new("FILE", reason).into());
            }
            let day_count =
                file.settlement_days.get(id).filter(|count| **count != market.get_settlement_days(id));
            changes.extend(day_count.map(|&count| MarketChange::SetSettlementDays(id.clone(), count)));
            if encode(&previous) != encode(&instrument) {
                changes.push(MarketChange::CorrectInstrument { previous, instrument });
            }
        }
        Ok(changes)
    }
}
