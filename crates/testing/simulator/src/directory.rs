//! The participants, their keys, and the genesis and market files. They are the same for every seed.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
};

use vireo_crypto::PublicKey;
use vireo_instruction::{KeyShare, simulate_key_generation};
use vireo_market::{
    Collar, Instrument, InstrumentKind, Market, MarketSpec, Member, MemberRole, ReferencePrice,
    ReferenceValue,
};
use vireo_protocol::{Configuration, Parameters};
use vireo_prover::{
    AccountKeys,
    testing::{
        BOND_ID, FX_ID, create_genesis_spec, create_market_spec, derive_test_key, derive_test_keys,
        derive_test_secret,
    },
};

/// Both are hosted by the gateway of the first.
pub const CLIENTS: [&str; 2] = ["client-0", "client-2"];
pub const DEALERS: [&str; 3] = ["dealer-0", "dealer-1", "dealer-2"];
pub const LYING_CLIENT: &str = "client-1";
pub const LYING_DEALER: &str = "dealer-3";
pub const GATEWAYS: [&str; 4] =
    ["gateway-client-0", "gateway-dealer-0", "gateway-dealer-1", "gateway-dealer-2"];
pub const ISSUER: &str = "issuer";
/// The key of the members' applications and of the issuer's operator.
pub const OPERATOR: &str = "operator";
pub const CHALLENGER: &str = "challenger";

pub const YEN_FX_ID: &str = "USDJPY";
pub const ASSETS: [&str; 4] = ["USD", "EUR", "JPY", BOND_ID];
/// Members hold less of it than the orders in [`SCARCE_FX_ID`] need.
pub const SCARCE_ASSET: &str = "GBP";
pub const SCARCE_FX_ID: &str = "GBPUSD";
pub const COLLAR_PERCENT: u64 = 20;

pub struct Listing {
    instrument: &'static str,
    /// The currency of the instrument's cash.
    pub currency: &'static str,
    /// Encoded.
    pub reference_price: u64,
}

const LISTINGS: [Listing; 4] = [
    Listing { instrument: BOND_ID, currency: "USD", reference_price: 1_000_000_000_000 },
    Listing { instrument: FX_ID, currency: "USD", reference_price: 1_080_000_000_000 },
    Listing { instrument: YEN_FX_ID, currency: "JPY", reference_price: 1_500_000_000_000 },
    Listing { instrument: SCARCE_FX_ID, currency: "USD", reference_price: 1_250_000_000_000 },
];

pub struct ListedCurrency {
    pub code: &'static str,
    /// In one major unit.
    pub minor_unit_count: u64,
    /// The reference value of one major unit, times 10^12.
    pub scaled_value: u64,
}

pub const CURRENCIES: [ListedCurrency; 4] = [
    ListedCurrency { code: "EUR", minor_unit_count: 100, scaled_value: 1_080_000_000_000 },
    ListedCurrency { code: SCARCE_ASSET, minor_unit_count: 100, scaled_value: 1_250_000_000_000 },
    ListedCurrency { code: "JPY", minor_unit_count: 1, scaled_value: 6_666_666_667 },
    ListedCurrency { code: "USD", minor_unit_count: 100, scaled_value: 1_000_000_000_000 },
];

pub struct Directory {
    pub configuration: Arc<Configuration>,
    pub market: Arc<Market>,
    /// By venue and member index.
    pub key_shares: Vec<Vec<KeyShare>>,
    keys: BTreeMap<String, AccountKeys>,
    names: BTreeMap<PublicKey, String>,
}

pub static DIRECTORY: LazyLock<Directory> = LazyLock::new(Directory::new);

pub fn list_committee(prefix: &str, member_count: usize) -> Vec<String> {
    (0..member_count).map(|index| format!("{prefix}-{index}")).collect()
}

/// Returns the settlement nodes, then each venue's decision and instruction nodes, the gateways and the issuer.
pub fn list_nodes() -> Vec<String> {
    let committees = ["decision-0", "instruction-0", "decision-1", "instruction-1"];
    (list_committee("settlement", 16).into_iter())
        .chain(committees.into_iter().flat_map(|prefix| list_committee(prefix, 7)))
        .chain(list_single_nodes().map(str::to_owned))
        .collect()
}

/// Returns the nodes that belong to no committee: the gateways and the issuer.
pub fn list_single_nodes() -> impl Iterator<Item = &'static str> {
    GATEWAYS.into_iter().chain([ISSUER])
}

pub fn get_listing(instrument: &str) -> &'static Listing {
    LISTINGS.iter().find(|listing| listing.instrument == instrument).expect("the instrument is listed")
}

pub fn get_keys(name: &str) -> &'static AccountKeys {
    &DIRECTORY.keys[name]
}

pub fn get_key(name: &str) -> PublicKey {
    get_keys(name).get_account()
}

pub fn get_name(key: &PublicKey) -> &'static str {
    find_name(key).expect("the key is that of a participant")
}

pub fn find_name(key: &PublicKey) -> Option<&'static str> {
    DIRECTORY.names.get(key).map(String::as_str)
}

pub fn get_member(name: &str) -> &'static Member {
    DIRECTORY.market.get_member_by_account(&get_key(name)).expect("the name is that of a member")
}

pub fn parse_literal<T: std::str::FromStr<Err: std::fmt::Debug>>(text: &str) -> T {
    text.parse().expect("the literal is valid")
}

fn create_market() -> MarketSpec {
    let mut market = create_market_spec();
    market.members.push(Member {
        id: parse_literal(CLIENTS[1]),
        role: MemberRole::Client,
        address: derive_test_keys(CLIENTS[1]).address,
        gateway: derive_test_key(GATEWAYS[0]),
        is_suspended: false,
    });
    for (id, base_currency) in [(YEN_FX_ID, "USD"), (SCARCE_FX_ID, SCARCE_ASSET)] {
        market.instruments.push(Instrument {
            id: parse_literal(id),
            currency: parse_literal(get_listing(id).currency),
            kind: InstrumentKind::Fx { base_currency: parse_literal(base_currency) },
        });
    }
    let collar_percent = Collar::from_percent(COLLAR_PERCENT);
    for Listing { instrument, reference_price: encoded_price, .. } in LISTINGS {
        market
            .reference_data
            .prices
            .insert(parse_literal(instrument), ReferencePrice { encoded_price, collar_percent });
    }
    for ListedCurrency { code, scaled_value, .. } in CURRENCIES {
        let value = ReferenceValue::from_scaled(scaled_value).expect("it is positive");
        market.reference_data.currency_values.insert(parse_literal(code), value);
    }
    market
}

impl Directory {
    fn new() -> Self {
        // Short windows keep a run short. They still exceed every fault that cuts a party off from the ledger.
        let parameters =
            Parameters { challenge_window_ms: 8_000, response_window_ms: 10_000, ..Parameters::default() };
        let mut spec = create_genesis_spec(parameters);
        let mut key_shares = Vec::new();
        for venue in &mut spec.venues {
            let shares =
                simulate_key_generation(venue.instruction_nodes, &derive_test_secret("key-generation"))
                    .expect("all members follow the protocol");
            venue.instruction_key = shares[0].get_group_key();
            key_shares.push(shares);
        }
        let market = create_market();
        let others = [OPERATOR, CHALLENGER, "gateway-client-1", "gateway-dealer-3", "venue-0", "venue-1"];
        let names = market.members.iter().map(|member| member.id.as_str()).chain(others).map(str::to_owned);
        let keys: BTreeMap<_, _> =
            names.chain(list_nodes()).map(|name| (name.clone(), derive_test_keys(&name))).collect();
        Self {
            configuration: Arc::new(spec.try_into().expect("the genesis is valid")),
            market: Arc::new(market.try_into().expect("the market is valid")),
            key_shares,
            names: keys.iter().map(|(name, keys)| (keys.get_account(), name.clone())).collect(),
            keys,
        }
    }
}
