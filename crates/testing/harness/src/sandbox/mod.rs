//! A network to try the product on: a fixed market, funded members, and dealers that quote by themselves.

mod credit;
mod quoter;

use anyhow::{Context, Result};
pub use credit::grant_sandbox_credit;
use futures_util::future::try_join_all;
pub(crate) use quoter::derive_api_key;
pub use quoter::run_quoter_node;
use vireo_ceremony::LoadMarket;
use vireo_crypto::SigningKey;
use vireo_gateway::api::{ClientConfig, GatewayClient};
use vireo_issuer::IssuerClient;
use vireo_market::{
    Asset, BondInstrument, Collar, CouponFrequency, DayCount, Instrument, InstrumentKind, Market, MemberId,
    MemberRole, ReferenceData, ReferencePrice,
};
use vireo_protocol::Parameters;
use vireo_runtime::{Role, read_key_file};
use vireo_wallet::split_deposit;

use crate::network::{Endpoints, MemberEndpoint, Network, NetworkSpec, Profile};

/// The automatic dealer whose quotes are nearest to the mid price.
pub(crate) const BEST_DEALER: &str = "auto-dealer-1";
const AUTOMATIC_DEALERS: [&str; 2] = [BEST_DEALER, "auto-dealer-2"];
/// These answer only through a program of the user's.
const MANUAL_DEALERS: [&str; 2] = ["dealer-1", "dealer-2"];
const CLIENTS: [&str; 4] = ["client-1", "client-2", "client-3", "client-4"];
const SETTLEMENT_DATE: &str = "2027-01-15";
/// The ISIN, currency, coupon, maturity date and mid price of each bond. No real ISIN starts with ZZ.
const BONDS: [(&str, &str, &str, &str, &str); 3] = [
    ("ZZ0000000016", "USD", "4.25", "2031-06-30", "99-16"),
    ("ZZ0000000024", "USD", "3.5", "2036-11-15", "94-08"),
    ("ZZ0000000032", "EUR", "2.5", "2034-02-15", "101.25"),
];
/// The base currency, quote currency and mid rate of each pair.
const CURRENCY_PAIRS: [(&str, &str, &str); 3] =
    [("EUR", "USD", "1.1"), ("GBP", "USD", "1.3"), ("USD", "JPY", "150")];
/// Each currency's value in USD, at the mid rates.
const CURRENCY_VALUES: [(&str, &str); 4] =
    [("USD", "1"), ("EUR", "1.1"), ("GBP", "1.3"), ("JPY", "0.006666666667")];
/// What each member holds of each asset, in major units.
const CLIENT_HOLDING: u64 = 1_000_000_000;
const DEALER_HOLDING: u64 = 10_000_000_000;

fn parse_constant<T: std::str::FromStr<Err: std::fmt::Debug>>(text: &str) -> T {
    text.parse().expect("the sandbox's constants are valid")
}

/// Returns each instrument with its encoded mid price.
fn list_instruments() -> Vec<(Instrument, u64)> {
    let bonds = BONDS.map(|(id, currency, coupon_percent, maturity_date, mid_price)| {
        let kind = InstrumentKind::Bond(BondInstrument::new(
            parse_constant(coupon_percent),
            CouponFrequency::Semiannual,
            DayCount::ActualActualIcma,
            parse_constant(&format!("2024{}", &maturity_date[4..])),
            parse_constant(maturity_date),
        ));
        (Instrument { id: parse_constant(id), currency: parse_constant(currency), kind }, mid_price)
    });
    let pairs = CURRENCY_PAIRS.map(|(base_currency, currency, mid_price)| {
        let kind = InstrumentKind::Fx { base_currency: parse_constant(base_currency) };
        let id = parse_constant(&format!("{base_currency}{currency}"));
        (Instrument { id, currency: parse_constant(currency), kind }, mid_price)
    });
    let encode_price = |(instrument, mid_price): (Instrument, _)| {
        let mid_price = instrument.parse_price(mid_price).expect("the sandbox's prices are valid");
        (instrument, mid_price)
    };
    bonds.into_iter().chain(pairs).map(encode_price).collect()
}

fn create_reference_data() -> ReferenceData {
    let create_price = |(instrument, encoded_price): (Instrument, _)| {
        (instrument.id, ReferencePrice { encoded_price, collar_percent: Collar::DEFAULT })
    };
    ReferenceData {
        prices: list_instruments().into_iter().map(create_price).collect(),
        currency_values: CURRENCY_VALUES
            .map(|(code, value)| (parse_constant(code), parse_constant(value)))
            .into(),
    }
}

pub fn list_automatic_dealers() -> Vec<MemberId> {
    AUTOMATIC_DEALERS.map(parse_constant).into()
}

pub fn create_sandbox_spec(profile: Profile) -> NetworkSpec {
    let dealers = AUTOMATIC_DEALERS.iter().chain(&MANUAL_DEALERS).map(|id| (id, MemberRole::Dealer));
    let members = CLIENTS.iter().map(|id| (id, MemberRole::Client)).chain(dealers);
    NetworkSpec {
        discard_proofs_above_bytes: None,
        profile,
        topology: Default::default(),
        parameters: Parameters { challenge_window_ms: 5_000, ..Parameters::default() },
        members: members.map(|(id, role)| (parse_constant(id), role)).collect(),
        instruments: list_instruments().into_iter().map(|(instrument, _)| instrument).collect(),
        reference_data: create_reference_data(),
        currencies: Vec::new(),
        settlement_date: parse_constant(SETTLEMENT_DATE),
        quote_timeout_ms: 2_000,
        venue_bond_claims: None,
        automatic_dealers: list_automatic_dealers(),
    }
}

pub fn is_sandbox(endpoints: &Endpoints) -> bool {
    endpoints.nodes.iter().any(|node| node.role == Role::Quoter)
}

pub(crate) async fn connect_member(endpoints: &Endpoints, member: &MemberEndpoint) -> Result<GatewayClient> {
    let gateway = endpoints.get_node(&member.gateway)?;
    let api_key = SigningKey::from_secret(&read_key_file(&member.api_key_file)?);
    GatewayClient::start(ClientConfig::new(api_key, gateway.key, gateway.address.clone())).await
}

/// Deposits each member's opening holdings, and returns once its gateway has them. Repeating it deposits nothing.
pub async fn fund_sandbox(network: &Network) -> Result<()> {
    let (endpoints, market) = (network.get_endpoints(), network.load_market()?);
    let node = endpoints.get_issuer();
    let issuer = IssuerClient::connect(node.read_operator_key()?, node.key, node.address.clone()).await?;
    let fund_member = async |member: &MemberEndpoint| {
        let notes = list_opening_notes(&market, member.role);
        let height = (issuer.deposit(&format!("sandbox-{}", member.id), &member.id, notes).await)
            .with_context(|| format!("cannot deposit the holdings of {}", member.id))?;
        let client = connect_member(endpoints, member).await?;
        match client.get_stream_head(member.id.clone(), height).await {
            // The member has revoked its key since an earlier call.
            Err(error) if error.code == vireo_gateway::api::ErrorCode::Unauthorized => Ok(()),
            result => anyhow::Ok(result.map(drop)?),
        }
    };
    // A member that was added later may still await its admission.
    let members = endpoints.members.iter().filter(|member| market.get_member(&member.id).is_some());
    try_join_all(members.map(fund_member)).await.map(drop)
}

fn list_opening_notes(market: &Market, role: MemberRole) -> Vec<(Asset, u64)> {
    let holding = if role == MemberRole::Dealer { DEALER_HOLDING } else { CLIENT_HOLDING };
    let mut assets: Vec<_> = (list_instruments().iter())
        .flat_map(|(instrument, _)| [instrument.get_traded_asset(), instrument.get_cash_asset()])
        .collect();
    assets.sort();
    assets.dedup();
    let split_holding = |asset: Asset| {
        let minor_digits = market.get_minor_digits(&asset).expect("the asset is of a listed instrument");
        let amounts = split_deposit(role, &asset, holding * 10u64.pow(minor_digits));
        amounts.into_iter().map(move |amount| (asset.clone(), amount))
    };
    assets.into_iter().flat_map(split_holding).collect()
}

/// Returns a shell command with which the first client buys a bond and waits for the receipt.
pub fn create_first_order_command(network: &Network) -> Result<String> {
    let gateway = network.get_endpoints().gateways.first().context("the sandbox has no member")?;
    let order = serde_json::json!({
        "order_id": "first-order",
        "dealers": AUTOMATIC_DEALERS,
        "lines": [{"instrument": BONDS[0].0, "side": "buy", "quantity": "1000000"}],
    });
    Ok(format!(
        "curl '{}/v1/orders?wait_ms=30000' \\\n  -H 'Authorization: Bearer {}' \\\n  -d '{order}'",
        gateway.rest_url,
        gateway.token.expose_text()
    ))
}
