//! The content of a workload directory.
//!
//! Rows refer to members and instruments by index, which keeps millions of orders compact. Amounts are in minor
//! units, and prices are encoded as in [`Instrument::parse_price`].

use std::{collections::BTreeMap, path::Path, sync::Arc};

use vireo_market::{
    Asset, Currency, Date, Instrument, InstrumentId, MemberId, MemberRole, ReferenceValue, Tenor,
};
use vireo_protocol::{Mode, Side};
use vireo_tables::{
    InputError, TableOptions,
    instruments::InstrumentFile,
    reference_data::{StatedPrice, load_currency_values},
};

use crate::{
    Scenario, credit_file, order_files,
    reference_files::{CURRENCIES_FILE, Definitions},
    scenario,
};

/// A trading period.
#[derive(Clone, Debug, PartialEq)]
pub struct Workload {
    pub scenario: Scenario,
    pub members: Vec<Member>,
    pub instruments: Vec<Instrument>,
    /// [`Workload::derive_reference_data`] completes these and `currency_values`.
    pub stated_prices: BTreeMap<InstrumentId, StatedPrice>,
    pub currency_values: BTreeMap<Currency, ReferenceValue>,
    /// At most one for each member and asset.
    pub holdings: Vec<Holding>,
    /// At most one for each member and counterparty.
    pub credit_lines: Vec<CreditLine>,
    /// In order of `time_ms`.
    pub orders: Vec<Order>,
}

impl Workload {
    /// Reads and validates the workload in `directory`.
    pub fn load(directory: &Path) -> Result<Self, InputError> {
        Self::load_for_venues(directory, u16::MAX.into(), &TableOptions::default())
    }

    /// Like [`Workload::load`], and also refuses a scenario that names a venue from `venue_count` on.
    pub fn load_for_venues(
        directory: &Path,
        venue_count: usize,
        options: &TableOptions,
    ) -> Result<Self, InputError> {
        let scenario = Scenario::load(&directory.join(scenario::FILE_NAME), venue_count)?;
        let definitions = Definitions::load(directory, options)?;
        let holdings = definitions.load_holdings(directory, options)?;
        let credit_lines = credit_file::load_credit_lines(directory, options, &definitions)?;
        let orders = order_files::load_orders(directory, options, &definitions, scenario.settlement_date)?;
        let Definitions {
            members, instrument_file: InstrumentFile { instruments, stated_prices, .. }, ..
        } = definitions;
        let currencies_file = directory.join(CURRENCIES_FILE);
        let currency_values = if currencies_file.exists() {
            load_currency_values(&currencies_file, options)?
        } else {
            BTreeMap::new()
        };
        Ok(Self {
            scenario,
            members,
            instruments,
            stated_prices,
            currency_values,
            holdings,
            credit_lines,
            orders,
        })
    }

    pub fn get_member(&self, member_index: u32) -> &Member {
        &self.members[member_index as usize]
    }

    pub fn get_instrument(&self, instrument_index: u32) -> &Instrument {
        &self.instruments[instrument_index as usize]
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub id: MemberId,
    pub role: MemberRole,
}

/// A member's opening deposit of one asset.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holding {
    pub member_index: u32,
    pub asset: Asset,
    /// The number of decimals of the asset's minor unit.
    pub minor_digits: u32,
    /// May be zero.
    pub amount: u64,
}

/// The credit that a member grants a counterparty for netted trades.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CreditLine {
    pub member_index: u32,
    pub counterparty_index: u32,
    pub currency: Currency,
    pub max_open_value: u64,
    pub max_tenor_days: u16,
}

/// The value date of a netted order. With neither field it is the regular date, and with both they must agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NettedTerms {
    pub tenor: Option<Tenor>,
    pub settlement_date: Option<Date>,
}

/// A request for quote, with the answers that its dealers give.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Order {
    pub id: Arc<str>,
    /// From the start of the replay.
    pub time_ms: u64,
    pub client_index: u32,
    /// `Proven` for a netted order.
    pub mode: Mode,
    pub netted: Option<NettedTerms>,
    /// The number of venues that receive the order at once: 1 or 2.
    pub path_count: u8,
    /// Line 1 first. Never empty.
    pub lines: Vec<OrderLine>,
    /// For each dealer in turn, one entry for each line.
    pub(crate) line_quotes: Vec<LineQuote>,
}

impl Order {
    /// Returns each dealer's quote. An order may have none.
    pub fn iter_quotes(&self) -> impl ExactSizeIterator<Item = Quote<'_>> + Clone {
        self.line_quotes.chunks_exact(self.lines.len()).map(Quote)
    }

    pub fn find_quote(&self, dealer_index: u32) -> Option<Quote<'_>> {
        self.iter_quotes().find(|quote| quote.get_dealer_index() == dealer_index)
    }

    /// Adds the quote of a dealer that has none yet.
    ///
    /// # Panics
    ///
    /// Panics unless `prices` has one price for each line.
    pub fn add_quote(&mut self, dealer_index: u32, delay_ms: u32, prices: &[u64]) {
        assert_eq!(prices.len(), self.lines.len(), "prices must have one price for each line");
        self.line_quotes.extend(prices.iter().map(|&price| LineQuote { dealer_index, delay_ms, price }));
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OrderLine {
    pub instrument_index: u32,
    /// The client's side, of the bond or the base currency.
    pub side: Side,
    pub quantity: u64,
    pub limit_price: Option<u64>,
}

/// One row of `quotes.csv`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LineQuote {
    pub dealer_index: u32,
    pub delay_ms: u32,
    pub price: u64,
}

/// One dealer's prices for all lines of an order.
#[derive(Clone, Copy, Debug)]
pub struct Quote<'a>(pub(crate) &'a [LineQuote]);

impl<'a> Quote<'a> {
    pub fn get_dealer_index(self) -> u32 {
        self.0[0].dealer_index
    }

    /// Returns the dealer's think time: the longest over the lines.
    pub fn get_delay_ms(self) -> u64 {
        self.0.iter().fold(0, |delay_ms, line_quote| delay_ms.max(line_quote.delay_ms.into()))
    }

    /// Returns the price of each line.
    pub fn iter_prices(self) -> impl ExactSizeIterator<Item = u64> + Clone + 'a {
        self.0.iter().map(|line_quote| line_quote.price)
    }
}
