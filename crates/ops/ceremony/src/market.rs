//! Builds the market file. Its inputs, like the file itself, are withheld from settlement nodes.

use std::{collections::BTreeMap, fs, path::Path};

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use vireo_crypto::{Digest, hash};
use vireo_market::{Address, Asset, Currency, Date, Instrument, MARKET_VERSION, Market, MarketSpec, Member};
use vireo_runtime::{FileError, FormatVersion, read_toml, write_secret_json, write_secret_toml};

use crate::{
    Roster,
    error::{CeremonyError, Result},
    read_member_descriptors,
};

/// `market.toml`: the fields of a [`MarketSpec`] that no descriptor and no instrument supplies.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MarketPlan {
    pub version: FormatVersion<1>,
    pub settlement_date: Date,
    pub quote_timeout_ms: u64,
    pub asset_salt: Digest,
    #[serde(default)]
    pub currencies: Vec<Currency>,
    #[serde(default)]
    pub issuer_indexes: BTreeMap<Asset, u8>,
}

impl MarketPlan {
    /// Draws a new `asset_salt`.
    pub fn generate(settlement_date: Date, quote_timeout_ms: u64, currencies: Vec<Currency>) -> Self {
        Self {
            version: FormatVersion,
            settlement_date,
            quote_timeout_ms,
            asset_salt: Digest(rand::random()),
            currencies,
            issuer_indexes: BTreeMap::new(),
        }
    }

    /// Refuses to replace a file: the id of every asset depends on its salt.
    pub fn write(&self, path: &Path) -> Result<()> {
        if path.exists() {
            return Err(CeremonyError::FileExists(path.to_owned()));
        }
        Ok(write_secret_toml(path, self)?)
    }

    fn load(path: &Path) -> Result<Self> {
        Ok(read_toml(path)?)
    }
}

impl Roster {
    /// Returns the members of the plan's `gateway`, each of which has signed its choice of that gateway.
    pub fn list_members(&self, gateway: &str) -> Result<Vec<Member>> {
        let (path, gateway_key) = (self.layout.get_member_descriptors_file(gateway), self.get_key(gateway));
        let members = read_member_descriptors(&path)?;
        if let Some(member) = members.iter().find(|member| member.gateway != gateway_key) {
            let reason =
                format!("member {} names gateway {}, expected {gateway_key}", member.id, member.gateway);
            return Err(CeremonyError::from_content(&path, reason));
        }
        Ok(members.iter().map(|member| member.to_member()).collect())
    }

    /// Writes the market file, with its members in the order of their ids.
    pub fn write_market(&self, instruments: Vec<Instrument>) -> Result<Market> {
        let plan = MarketPlan::load(&self.layout.get_market_plan_file())?;
        let members = self.plan.gateways.par_iter().map(|gateway| self.list_members(gateway));
        let mut members = members.collect::<Result<Vec<_>>>()?.concat();
        members.sort_by(|left, right| left.id.cmp(&right.id));
        let issuers = self.nodes.iter().filter(|node| self.plan.issuers.contains(&node.name));
        let market = Market::try_from(MarketSpec {
            version: MARKET_VERSION,
            settlement_date: plan.settlement_date,
            quote_timeout_ms: plan.quote_timeout_ms,
            asset_salt: plan.asset_salt,
            issuers: issuers
                .filter_map(|node| Some(Address { account: node.key, encryption_key: node.encryption_key? }))
                .collect(),
            issuer_indexes: plan.issuer_indexes,
            currencies: plan.currencies,
            instruments,
            members,
            calendar: Default::default(),
            reference_data: Default::default(),
            price_publisher: None,
            history: Default::default(),
        })?;
        write_secret_json::<MarketSpec>(self.layout.get_market_file(), &market)?;
        Ok(market)
    }
}

/// Returns the digest by which firms compare a file that each has built.
pub fn compute_file_digest(path: &Path) -> Result<Digest> {
    Ok(hash("vireo/ceremony-file", &fs::read(path).map_err(FileError::from_io(path))?))
}
