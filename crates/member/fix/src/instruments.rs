//! How instruments, sides and dates appear in FIX fields.

use std::{collections::HashMap, fmt::Display};

use jiff::civil;
use vireo_market::{Instrument, InstrumentId, InstrumentKind, LookupError, Market, is_cusip};
use vireo_protocol::Side;

use crate::codec::{Body, tag};

/// The Symbol of something that has none: a bond, or a package.
pub(crate) const NO_SYMBOL: &str = "[N/A]";
/// The Side of a package, whose legs have their own.
pub(crate) const PACKAGE_SIDE: char = 'B';

/// The tags of a Symbol, its SecurityID and its SecurityIDSource.
pub(crate) type InstrumentTags = [u32; 3];
pub(crate) const SINGLE_TAGS: InstrumentTags = [tag::SYMBOL, tag::SECURITY_ID, tag::SECURITY_ID_SOURCE];
pub(crate) const LEG_TAGS: InstrumentTags =
    [tag::LEG_SYMBOL, tag::LEG_SECURITY_ID, tag::LEG_SECURITY_ID_SOURCE];

pub(crate) fn format_side(side: Side) -> char {
    match side {
        Side::Buy => '1',
        Side::Sell => '2',
    }
}

pub(crate) fn format_date(date: impl Into<civil::Date>) -> impl Display {
    date.into().strftime("%Y%m%d")
}

pub(crate) fn format_pair(instrument: &Instrument) -> Option<String> {
    match instrument.kind {
        InstrumentKind::Bond(_) => None,
        InstrumentKind::Fx { base_currency } => Some(format!("{base_currency}/{}", instrument.currency)),
    }
}

/// Returns the currency of the instrument's quantities.
pub(crate) fn get_dealt_currency(instrument: &Instrument) -> &'static str {
    match instrument.kind {
        InstrumentKind::Bond(_) => instrument.currency.as_str(),
        InstrumentKind::Fx { base_currency } => base_currency.as_str(),
    }
}

/// Returns the PriceType (423) of the instrument's prices: a percentage, or per unit.
pub(crate) fn get_price_type(instrument: &Instrument) -> u64 {
    if matches!(instrument.kind, InstrumentKind::Bond(_)) { 1 } else { 2 }
}

/// Finds listed instruments by the names that members use.
pub(crate) struct Instruments {
    /// By `BASE/QUOTE`. `None` if several instruments have that pair.
    pairs: HashMap<String, Option<InstrumentId>>,
}

impl Instruments {
    pub fn new(market: &Market) -> Self {
        let mut pairs = HashMap::new();
        for instrument in &market.instruments {
            if let Some(pair) = format_pair(instrument) {
                pairs.entry(pair).and_modify(|id| *id = None).or_insert_with(|| Some(instrument.id.clone()));
            }
        }
        Self { pairs }
    }

    /// `name` is an instrument id, a CUSIP or a currency pair.
    pub fn find_instrument<'a>(&self, market: &'a Market, name: &str) -> Result<&'a Instrument, LookupError> {
        let find_pair = || market.get_instrument(self.pairs.get(name)?.as_ref()?);
        market.resolve_instrument(name).or_else(|error| find_pair().ok_or(error))
    }
}

impl Body {
    /// Names the instrument `id`, also if the market no longer lists it.
    pub(crate) fn add_instrument(self, market: &Market, tags: InstrumentTags, id: &InstrumentId) -> Self {
        let id = market.find_listed_pair(id).map_or(id, |pair| &pair.id);
        let pair = market.get_instrument(id).and_then(format_pair);
        // The sources are ISIN, CUSIP and exchange symbol.
        let source = match id.as_str() {
            id if isin::validate(id).is_ok() => '4',
            id if pair.is_none() && is_cusip(id) => '1',
            _ => '8',
        };
        self.add_field(tags[0], pair.as_deref().unwrap_or(NO_SYMBOL))
            .add_field(tags[1], id)
            .add_field(tags[2], source)
            .add_optional_field(tag::SECURITY_TYPE, (pair.is_some() && tags == SINGLE_TAGS).then_some("FOR"))
    }
}
