//! Resolves the names and amounts that a user types against the market file.

use vireo_gateway::api::{MAX_ID_BYTES, OrderMode};
use vireo_market::{
    Asset, Instrument, LookupError, Market, Member, MemberId, MemberRole, Tenor, parse_amount,
};
use vireo_protocol::limits::MAX_QUOTES_PER_ORDER;
use vireo_tables::{Keyword, normalize_id};

use crate::output::InvalidArgument;

const ISIN_LENGTH: usize = 12;

/// An order's mode without its tenor.
#[derive(Clone, Copy)]
pub enum ModeName {
    Optimistic,
    Proven,
    Netted,
}

impl Keyword for ModeName {
    const ALL: &[Self] = &[Self::Optimistic, Self::Proven, Self::Netted];

    fn get_keyword(self) -> &'static str {
        match self {
            Self::Optimistic => "optimistic",
            Self::Proven => "proven",
            Self::Netted => "netted",
        }
    }
}

impl ModeName {
    pub fn with_tenor(self, tenor: Option<Tenor>) -> Result<OrderMode, &'static str> {
        match (self, tenor) {
            (Self::Netted, tenor) => Ok(OrderMode::Netted(tenor)),
            (_, Some(_)) => Err("a tenor requires the mode netted"),
            (Self::Optimistic, None) => Ok(OrderMode::Optimistic),
            (Self::Proven, None) => Ok(OrderMode::Proven),
        }
    }
}

/// Returns the only one of `items` whose name differs from `text` at most in letter case, or in the slash of a currency pair.
fn find_ignoring_case<'a, T>(items: &'a [T], text: &str, get_name: impl Fn(&T) -> &str) -> Option<&'a T> {
    let normalized_text = normalize_id(text);
    let mut matches = items.iter().filter(|item| normalize_id(get_name(item)) == normalized_text);
    matches.next().filter(|_| matches.next().is_none())
}

fn find_instrument<'a>(market: &'a Market, text: &str) -> Result<&'a Instrument, String> {
    let instrument = (market.resolve_instrument(text))
        .or_else(|error| find_ignoring_case(&market.instruments, text, |item| item.id.as_str()).ok_or(error));
    instrument.map_err(|lookup_error| match isin::parse_loose(text) {
        Err(error) if text.len() == ISIN_LENGTH && text.is_ascii() => {
            format!("it is not a valid ISIN ({error})")
        }
        _ if lookup_error == LookupError::NotListed => "it is not listed in the market file".to_owned(),
        _ => format!("it {lookup_error}"),
    })
}

/// Refuses an unlisted instrument and an invalid ISIN or CUSIP, and for a new order a suspended or matured one.
pub fn find_order_instrument<'a>(
    market: &'a Market,
    text: &str,
    is_new: bool,
) -> Result<&'a Instrument, String> {
    let instrument = find_instrument(market, text)?;
    if is_new {
        market.check_tradable(instrument, market.settlement_date).map_err(|error| error.to_string())?;
    }
    Ok(instrument)
}

/// Returns a currency or a bond that the market file lists.
pub fn find_asset(market: &Market, text: &str) -> Result<Asset, String> {
    let asset = match text.parse() {
        Ok(currency) => {
            market.resolve_asset(&Asset::Currency(currency)).map_err(|error| error.to_string())?
        }
        Err(_) => Asset::Bond(find_instrument(market, text)?.id.clone()),
    };
    market.get_asset_id(&asset).map(|_| asset).ok_or_else(|| "it is not a listed currency or bond".to_owned())
}

pub fn find_member<'a>(market: &'a Market, text: &str) -> Result<&'a Member, String> {
    let exact_match = text.parse().ok().and_then(|id| market.get_member(&id));
    let member =
        exact_match.or_else(|| find_ignoring_case(&market.members, text, |member| member.id.as_str()));
    member.ok_or_else(|| format!("{text:?} is not a member of this network"))
}

/// Returns the dealers of `names` in order of id. With none, the gateway asks every other dealer.
pub fn select_dealers(market: &Market, client: &MemberId, names: &[&str]) -> Result<Vec<MemberId>, String> {
    let is_other_dealer = |member: &Member| member.role == MemberRole::Dealer && member.id != *client;
    let find_dealer = |name: &&str| match find_member(market, name)? {
        member if is_other_dealer(member) => Ok(member.id.clone()),
        _ => Err(format!("{name:?} is not a dealer, or is the order's own client")),
    };
    let mut dealers: Vec<_> = names.iter().map(find_dealer).collect::<Result<_, _>>()?;
    dealers.sort_unstable();
    dealers.dedup();
    match dealers.len() {
        0..=MAX_QUOTES_PER_ORDER => Ok(dealers),
        count => Err(format!("an order must name at most {MAX_QUOTES_PER_ORDER} dealers, got {count}")),
    }
}

/// Parses an order id, a payment id or an operation id.
pub fn parse_id(text: &str) -> Result<String, String> {
    if (1..=MAX_ID_BYTES).contains(&text.len()) && !text.contains(char::is_control) {
        Ok(text.to_owned())
    } else {
        Err(format!("an id must have 1 to {MAX_ID_BYTES} bytes and no control character"))
    }
}

#[derive(clap::Args)]
pub struct AmountArguments {
    /// A currency code, or a bond's ISIN, CUSIP or instrument id
    #[arg(long)]
    asset: String,
    /// In major units, or a bond's face, without a thousands separator
    #[arg(long)]
    amount: String,
}

impl AmountArguments {
    /// Returns the asset and a positive amount in its minor units.
    pub fn parse_amount(&self, market: &Market) -> Result<(Asset, u64), InvalidArgument> {
        let asset =
            find_asset(market, &self.asset).map_err(|reason| InvalidArgument::new("--asset", reason))?;
        match parse_amount(&self.amount, market.get_minor_digits(&asset).unwrap_or(0)) {
            Ok(0) => Err(InvalidArgument::new("--amount", "the value must be greater than zero")),
            Ok(amount) => Ok((asset, amount)),
            Err(error) => Err(InvalidArgument::new("--amount", error)),
        }
    }
}
