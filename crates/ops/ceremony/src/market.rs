//! Builds the market file. Its inputs, like the file itself, are withheld from settlement nodes.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use anyhow::Result;
use rayon::prelude::*;
use serde::{Deserialize, Deserializer, Serialize, de::Error};
use vireo_crypto::{Digest, PublicKey, SigningKey};
use vireo_genesis::{CeremonyError, Layout, NodeDescriptors, create_key_file};
use vireo_market::{
    Address, Asset, Calendar, Currency, Date, Instrument, InstrumentId, InstrumentKind, MARKET_VERSION,
    Market, MarketSpec, ReferenceData, SettlementTerms, TimeZone,
};
use vireo_protocol::{RULES_VERSION, Rules};
use vireo_runtime::{FormatVersion, read_json, read_toml, write_secret_json, write_secret_toml};

/// The name of the price publisher's file in `keys/`.
pub const PRICE_PUBLISHER_KEY_NAME: &str = "price-publisher";
/// The release that started a network under earlier rules inferred none, and the same files must give the same market.
const FIRST_RULES_WITH_COUPON_DAYS: u32 = 4;

/// `market.toml`: the fields of a [`MarketSpec`] that no descriptor and no instrument supplies.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MarketPlan {
    pub version: FormatVersion<1>,
    #[serde(deserialize_with = "deserialize_date")]
    pub settlement_date: Date,
    #[serde(default)]
    pub time_zone: TimeZone,
    #[serde(default, deserialize_with = "deserialize_dates")]
    pub holidays: BTreeSet<Date>,
    #[serde(default, deserialize_with = "deserialize_currency_dates")]
    pub currency_holidays: BTreeMap<Currency, BTreeSet<Date>>,
    #[serde(default)]
    pub price_publisher: Option<PublicKey>,
    pub quote_timeout_ms: u64,
    pub asset_salt: Digest,
    #[serde(default)]
    pub currencies: Vec<Currency>,
    #[serde(default)]
    pub issuer_indexes: BTreeMap<Asset, u8>,
}

/// Reads a TOML date, with or without quotes.
fn deserialize_date<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Date, D::Error> {
    let value = toml::Value::deserialize(deserializer)?;
    let text = value.as_str().map(str::to_owned).or(value.as_datetime().map(ToString::to_string));
    text.unwrap_or_else(|| value.to_string()).parse().map_err(D::Error::custom)
}

fn deserialize_dates<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BTreeSet<Date>, D::Error> {
    #[derive(Deserialize)]
    struct Entry(#[serde(deserialize_with = "deserialize_date")] Date);
    Ok(Vec::deserialize(deserializer)?.into_iter().map(|Entry(date)| date).collect())
}

fn deserialize_currency_dates<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<BTreeMap<Currency, BTreeSet<Date>>, D::Error> {
    #[derive(Deserialize)]
    struct Entry(#[serde(deserialize_with = "deserialize_dates")] BTreeSet<Date>);
    let entries = BTreeMap::<Currency, Entry>::deserialize(deserializer)?;
    Ok(entries.into_iter().map(|(currency, Entry(dates))| (currency, dates)).collect())
}

impl MarketPlan {
    /// Draws a new `asset_salt`.
    pub fn generate(settlement_date: Date, quote_timeout_ms: u64, currencies: Vec<Currency>) -> Self {
        Self {
            version: FormatVersion,
            settlement_date,
            time_zone: TimeZone::default(),
            holidays: BTreeSet::new(),
            currency_holidays: BTreeMap::new(),
            price_publisher: None,
            quote_timeout_ms,
            asset_salt: Digest(rand::random()),
            currencies,
            issuer_indexes: BTreeMap::new(),
        }
    }

    /// Generates the price publisher's key, and writes `market.toml`.
    ///
    /// Refuses to replace that file: the id of every asset depends on its salt.
    pub fn create_files(self, layout: &Layout) -> Result<()> {
        let path = layout.get_market_plan_file();
        if path.exists() {
            return Err(CeremonyError::FileExists(path).into());
        }
        let publisher_key =
            SigningKey::from_secret(&create_key_file(&layout.get_key_file(PRICE_PUBLISHER_KEY_NAME))?);
        Ok(write_secret_toml(path, &Self { price_publisher: Some(publisher_key.get_public_key()), ..self })?)
    }

    fn load(path: &Path) -> Result<Self> {
        Ok(read_toml(path)?)
    }
}

/// Writes the market file, with its members in the order of their ids.
///
/// Refuses to replace another market, since every later update applies to the first one.
pub fn write_market(
    descriptors: &NodeDescriptors,
    mut instruments: Vec<Instrument>,
    settlement_days: BTreeMap<InstrumentId, u8>,
    reference_data: ReferenceData,
) -> Result<Market> {
    let plan = MarketPlan::load(&descriptors.layout.get_market_plan_file())?;
    if descriptors.find_rules_version()? < FIRST_RULES_WITH_COUPON_DAYS {
        for instrument in &mut instruments {
            if let InstrumentKind::Bond(bond) = &mut instrument.kind {
                bond.coupon_day = None;
            }
        }
    }
    let members = descriptors.plan.gateways.par_iter().map(|gateway| descriptors.list_members(gateway));
    let mut members = members.collect::<Result<Vec<_>, _>>()?.concat();
    members.sort_by(|left, right| left.id.cmp(&right.id));
    let issuers = descriptors.nodes.iter().filter(|node| descriptors.plan.issuers.contains(&node.name));
    let market = Market::try_from(MarketSpec {
        version: MARKET_VERSION,
        settlement_date: plan.settlement_date,
        quote_timeout_ms: plan.quote_timeout_ms,
        asset_salt: plan.asset_salt,
        issuers: issuers
            .filter_map(|node| Some(Address { account: node.key, encryption_key: node.encryption_key? }))
            .collect(),
        issuer_indexes: plan.issuer_indexes.into(),
        currencies: plan.currencies,
        instruments: instruments.into(),
        members: members.into(),
        calendar: Calendar { time_zone: plan.time_zone, holidays: plan.holidays },
        settlement_terms: SettlementTerms { currency_holidays: plan.currency_holidays, settlement_days },
        reference_data: reference_data.into(),
        price_publisher: plan.price_publisher,
        history: Default::default(),
    })?;
    market.instruments.iter().try_for_each(|instrument| market.check_unique_pair(&instrument.id))?;
    market.check_dealer_count(Rules { version: RULES_VERSION, proof_scheme: Default::default() })?;
    market.check_size(None)?;
    market.get_gateways().iter().try_for_each(|gateway| market.check_member_count(*gateway))?;
    let path = descriptors.layout.get_market_file();
    if path.exists() && *read_json::<Market>(&path)? != *market {
        let reason = "the plan, the members and the instruments give another market; remove it only if no node has run \
                      on it, and otherwise use `vireo change propose`";
        return Err(CeremonyError::from_content(&path, reason).into());
    }
    write_secret_json::<MarketSpec>(path, &market)?;
    Ok(market)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_plan(settlement_date: &str, holidays: &str) -> Result<MarketPlan, toml::de::Error> {
        toml::from_str(&format!(
            "version = 1\nsettlement_date = {settlement_date}\nholidays = [{holidays}]\n\
             quote_timeout_ms = 2000\nasset_salt = \"{}\"\n",
            "00".repeat(32)
        ))
    }

    #[test]
    fn read_dates_with_or_without_quotes() {
        let holidays = BTreeSet::from([Date::new(2027, 1, 18).unwrap(), Date::new(2027, 2, 15).unwrap()]);
        for settlement_date in ["2027-01-15", "\"2027-01-15\""] {
            let plan = parse_plan(settlement_date, "2027-01-18, \"2027-02-15\"").unwrap();
            assert_eq!(plan.settlement_date, Date::new(2027, 1, 15).unwrap());
            assert_eq!(plan.holidays, holidays);
        }
    }

    #[test]
    fn refuse_a_value_that_is_not_a_date() {
        for value in ["23:30:00", "2027-02-30", "true"] {
            assert!(parse_plan(value, "").is_err(), "settlement_date = {value} was accepted");
            assert!(parse_plan("2027-01-15", value).is_err(), "holidays = [{value}] was accepted");
        }
    }
}
