//! Decodes the fields that orders and quotes share, and refuses a value that the trade would not meet.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_market::{BondInstrument, CouponRate, Instrument, InstrumentKind, MemberId, parse_amount};

use crate::{
    codec::{FieldError, Message, tag},
    context::Context,
    instruments::{
        InstrumentTags, LEG_TAGS, NO_SYMBOL, SINGLE_TAGS, format_date, format_pair, get_price_type,
    },
};

/// The values of SecurityType (167) that a bond with a fixed or zero coupon can have.
const BOND_SECURITY_TYPES: &[&str] = &[
    "CORP", "EUCORP", "EUSOV", "EUSUPRA", "FAC", "FADN", "GO", "MTN", "PFAND", "REV", "SUPRA", "TBILL",
    "TBOND", "TINT", "TNOTE", "TPRN", "UST", "USTB", "YANK",
];
/// The values of Product (460) for agency, corporate, government, money market and municipal securities.
const BOND_PRODUCTS: &[u64] = &[1, 3, 6, 9, 11];
/// The values of PartyRole (452) that name the other side: executing firm, contra firm and liquidity provider.
const COUNTERPARTY_ROLES: [u64; 3] = [1, 17, 35];
/// The values that name a trader, a system or the firm that entered the message.
const INFORMATIONAL_ROLES: [u64; 7] = [7, 11, 12, 13, 16, 36, 37];

/// Values of OrdRejReason (103).
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub(crate) enum OrderRejectReason {
    UnknownSymbol = 1,
    UnknownOrder = 5,
    DuplicateOrder = 6,
    StaleOrder = 8,
    Unsupported = 11,
    IncorrectQuantity = 13,
    Other = 99,
}

pub(crate) enum TermsError {
    /// Answered with a Reject.
    Field(FieldError),
    /// Answered with an ExecutionReport, or for a quote with a QuoteStatusReport.
    Refused(OrderRejectReason, String),
}

impl From<FieldError> for TermsError {
    fn from(error: FieldError) -> Self {
        Self::Field(error)
    }
}

/// The tags of one line's terms, in the body of a message or in a leg.
pub(crate) struct LineTags {
    instrument: InstrumentTags,
    security_type: u32,
    product: u32,
    coupon_rate: u32,
    maturity_date: u32,
    pub currency: u32,
    price_type: u32,
    pub settlement_type: u32,
    pub settlement_date: u32,
    pub side: u32,
    pub quantity: u32,
    pub limit_price: u32,
    pub bid_price: u32,
    pub offer_price: u32,
}

pub(crate) const SINGLE_LINE_TAGS: LineTags = LineTags {
    instrument: SINGLE_TAGS,
    security_type: tag::SECURITY_TYPE,
    product: tag::PRODUCT,
    coupon_rate: tag::COUPON_RATE,
    maturity_date: tag::MATURITY_DATE,
    currency: tag::CURRENCY,
    price_type: tag::PRICE_TYPE,
    settlement_type: tag::SETTL_TYPE,
    settlement_date: tag::SETTL_DATE,
    side: tag::SIDE,
    quantity: tag::ORDER_QTY,
    limit_price: tag::PRICE,
    bid_price: tag::BID_PX,
    offer_price: tag::OFFER_PX,
};

pub(crate) const LEG_LINE_TAGS: LineTags = LineTags {
    instrument: LEG_TAGS,
    security_type: tag::LEG_SECURITY_TYPE,
    product: tag::LEG_PRODUCT,
    coupon_rate: tag::LEG_COUPON_RATE,
    maturity_date: tag::LEG_MATURITY_DATE,
    currency: tag::LEG_CURRENCY,
    price_type: tag::LEG_PRICE_TYPE,
    settlement_type: tag::LEG_SETTL_TYPE,
    settlement_date: tag::LEG_SETTL_DATE,
    side: tag::LEG_SIDE,
    quantity: tag::LEG_QTY,
    limit_price: tag::LEG_PRICE,
    bid_price: tag::LEG_BID_PX,
    offer_price: tag::LEG_OFFER_PX,
};

pub(crate) fn create_unsupported_error(text: impl Into<String>) -> TermsError {
    TermsError::Refused(OrderRejectReason::Unsupported, text.into())
}

pub(crate) fn create_value_error(tag: u32, cause: impl std::fmt::Display) -> TermsError {
    TermsError::Refused(OrderRejectReason::Other, format!("tag {tag}: {cause}"))
}

/// Fails if `tag` is present with a value outside `values`. Its FIX data type must have one spelling for each value.
pub(crate) fn check_value(fields: &Message, tag: u32, values: &[&str]) -> Result<(), TermsError> {
    check_membership(tag, fields.find_text(tag)?, values)
}

/// Like [`check_value`], for an integer, which may have leading zeros.
pub(crate) fn check_number(fields: &Message, tag: u32, values: &[u64]) -> Result<(), TermsError> {
    check_membership(tag, fields.find_number(tag)?, values)
}

fn check_membership<T: PartialEq + ToString>(
    tag: u32,
    value: Option<T>,
    values: &[T],
) -> Result<(), TermsError> {
    match value {
        Some(_) if values.is_empty() => Err(create_unsupported_error(format!("tag {tag} must be absent"))),
        Some(value) if !values.contains(&value) => {
            let values = Vec::from_iter(values.iter().map(T::to_string));
            Err(create_unsupported_error(format!("tag {tag} must be {}", values.join(" or "))))
        }
        _ => Ok(()),
    }
}

pub(crate) fn decode_quantity(
    fields: &Message,
    tag: u32,
    instrument: &Instrument,
) -> Result<Option<u64>, TermsError> {
    (fields.find_text(tag)?.map(|text| instrument.parse_quantity(text)).transpose()).map_err(|error| {
        TermsError::Refused(OrderRejectReason::IncorrectQuantity, format!("tag {tag}: {error}"))
    })
}

/// Returns the listed instrument that `fields` name, if every field that describes it agrees. The caller checks
/// the currency.
pub(crate) fn decode_instrument<'a>(
    context: &'a Context,
    fields: &Message,
    tags: &LineTags,
) -> Result<&'a Instrument, TermsError> {
    let [symbol_tag, id_tag, source_tag] = tags.instrument;
    let name =
        fields.get_identifier(if fields.find_text(id_tag)?.is_some() { id_tag } else { symbol_tag })?;
    let is_cusip = fields.find_text(source_tag)? == Some("1");
    let find_instrument = |name| context.instruments.find_instrument(&context.market, name);
    let instrument = if is_cusip { context.market.resolve_cusip(name) } else { find_instrument(name) };
    let instrument = instrument.map_err(|error| {
        TermsError::Refused(OrderRejectReason::UnknownSymbol, format!("instrument {name} {error}"))
    })?;
    let (id, pair) = (instrument.id.as_str(), format_pair(instrument));
    if fields
        .find_text(symbol_tag)?
        .is_some_and(|symbol| symbol != NO_SYMBOL && find_instrument(symbol) != Ok(instrument))
    {
        check_value(fields, symbol_tag, &Vec::from_iter(pair.as_deref().into_iter().chain([id, NO_SYMBOL])))?;
    }
    if !is_cusip {
        check_value(fields, source_tag, if isin::validate(id).is_ok() { &["4", "8"] } else { &["8"] })?;
    }
    check_number(fields, tags.price_type, &[get_price_type(instrument)])?;
    match &instrument.kind {
        InstrumentKind::Bond(bond) => check_bond(fields, tags, bond)?,
        InstrumentKind::Fx { .. } => {
            check_value(fields, tags.security_type, &["FOR", "FXSPOT"])?;
            check_number(fields, tags.product, &[4])?;
            check_value(fields, tags.coupon_rate, &[])?;
            check_value(fields, tags.maturity_date, &[])?;
        }
    }
    Ok(instrument)
}

fn check_bond(fields: &Message, tags: &LineTags, bond: &BondInstrument) -> Result<(), TermsError> {
    check_value(fields, tags.security_type, BOND_SECURITY_TYPES)?;
    check_number(fields, tags.product, BOND_PRODUCTS)?;
    check_value(fields, tags.maturity_date, &[&format_date(bond.maturity_date).to_string()])?;
    match fields.find_text(tags.coupon_rate)? {
        Some(text) if text.parse::<CouponRate>().ok() != Some(bond.coupon_percent) => {
            Err(create_unsupported_error(format!("tag {} must be {}", tags.coupon_rate, bond.coupon_percent)))
        }
        _ => Ok(()),
    }
}

/// Returns the firms that a message of `member` names as the other side. It may name no account but its own.
pub(crate) fn decode_counterparties(
    message: &Message,
    member: &MemberId,
) -> Result<Vec<MemberId>, TermsError> {
    check_value(message, tag::ACCOUNT, &[member.as_str()])?;
    let mut counterparties = Vec::new();
    for party in message.list_entries(tag::NO_PARTY_IDS, tag::PARTY_ID)? {
        let role = party.get_number(tag::PARTY_ROLE)?;
        // A member is its own executing firm in the convention of some engines.
        let is_own_entry = party.find_bytes(tag::PARTY_ID)? == Some(member.as_str().as_bytes())
            && !COUNTERPARTY_ROLES[1..].contains(&role);
        if is_own_entry || INFORMATIONAL_ROLES.contains(&role) {
            continue;
        }
        if !COUNTERPARTY_ROLES.contains(&role) {
            return Err(create_unsupported_error(format!("tag 452: only {member} can have the role {role}")));
        }
        let id = party.get_identifier(tag::PARTY_ID)?.parse();
        counterparties.push(id.map_err(|error| create_value_error(tag::PARTY_ID, error))?);
    }
    Ok(counterparties)
}

/// Fails unless the body of `message` describes one unit of a package, as its legs define it.
pub(crate) fn check_package(message: &Message) -> Result<(), TermsError> {
    check_value(message, tag::SECURITY_TYPE, &["MLEG"])?;
    if message.find_text(tag::ORDER_QTY)?.is_some_and(|text| parse_amount(text, 0) != Ok(1)) {
        return Err(create_unsupported_error("tag 38 must be 1"));
    }
    check_value(message, tag::SIDE, &["B", "1"])
}
