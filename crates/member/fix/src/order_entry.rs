//! Decodes NewOrderSingle and NewOrderMultileg. A field that the order would not honour is refused.

use vireo_gateway::api::{NewOrder, NewOrderLine};
use vireo_market::{Date, Instrument, MemberId};
use vireo_protocol::{Mode, Side};

use crate::{
    codec::{FieldError, Message, MessageType, tag},
    context::Context,
    instruments::{InstrumentTags, LEG_TAGS, SINGLE_TAGS, format_date, get_dealt_currency, get_price_type},
};

/// The values of PartyRole (452) that name a dealer to ask: contra firm and liquidity provider.
const DEALER_ROLES: [u64; 2] = [17, 35];

/// Values of OrdRejReason (103).
#[derive(Clone, Copy)]
pub(crate) enum OrderRejectReason {
    UnknownSymbol = 1,
    UnknownOrder = 5,
    DuplicateOrder = 6,
    Unsupported = 11,
    IncorrectQuantity = 13,
    Other = 99,
}

pub(crate) enum OrderError {
    /// Answered with a Reject.
    Field(FieldError),
    /// Answered with an ExecutionReport.
    Refused(OrderRejectReason, String),
}

impl From<FieldError> for OrderError {
    fn from(error: FieldError) -> Self {
        Self::Field(error)
    }
}

struct LineTags {
    instrument: InstrumentTags,
    side: u32,
    quantity: u32,
    price: u32,
}

const SINGLE_LINE_TAGS: LineTags =
    LineTags { instrument: SINGLE_TAGS, side: tag::SIDE, quantity: tag::ORDER_QTY, price: tag::PRICE };
const LEG_LINE_TAGS: LineTags =
    LineTags { instrument: LEG_TAGS, side: tag::LEG_SIDE, quantity: tag::LEG_QTY, price: tag::LEG_PRICE };

fn create_unsupported_error(text: impl Into<String>) -> OrderError {
    OrderError::Refused(OrderRejectReason::Unsupported, text.into())
}

/// Fails if `tag` is present with a value outside `values`.
fn check_value(message: &Message, tag: u32, values: &[&str]) -> Result<(), OrderError> {
    match message.find_text(tag)? {
        Some(_) if values.is_empty() => Err(create_unsupported_error(format!("tag {tag} must be absent"))),
        Some(value) if !values.contains(&value) => {
            Err(create_unsupported_error(format!("tag {tag} must be {}", values.join(" or "))))
        }
        _ => Ok(()),
    }
}

pub(crate) fn decode_order(context: &Context, message: &Message) -> Result<NewOrder, OrderError> {
    let order_id = message.get_identifier(tag::CL_ORD_ID)?.to_owned();
    check_value(message, tag::ORD_TYPE, &["1", "2"])?;
    // Day, immediate or cancel, and fill or kill all hold for one auction of the whole quantity.
    check_value(message, tag::TIME_IN_FORCE, &["0", "3", "4"])?;
    let mut settlement_date = None;
    decode_date(context, message, tag::SETTL_DATE, &mut settlement_date)?;
    check_value(message, tag::SETTLEMENT_MODE, &["O", "P"])?;
    let has_limit = message.get_text(tag::ORD_TYPE)? == "2";
    let lines = if message.get_type() == Some(MessageType::NewOrderMultileg) {
        decode_legs(context, message, &mut settlement_date)?
    } else {
        let (instrument, line) = decode_line(context, message, &SINGLE_LINE_TAGS)?;
        check_value(message, tag::CURRENCY, &[get_dealt_currency(instrument)])?;
        check_value(message, tag::PRICE_TYPE, &[get_price_type(instrument)])?;
        vec![line]
    };
    if lines.iter().any(|line| line.limit_price.is_some()) != has_limit {
        return Err(create_unsupported_error(
            "OrdType (40) must be 2 for an order with a limit price, and 1 for one without",
        ));
    }
    Ok(NewOrder {
        order_id,
        reference: message.find_text(tag::TEXT)?.unwrap_or_default().to_owned(),
        lines,
        dealers: decode_dealers(message)?,
        mode: if message.find_text(tag::SETTLEMENT_MODE)? == Some("P") {
            Mode::Proven
        } else {
            Mode::Optimistic
        },
        path_count: 1,
        lifetime_ms: None,
        received_unix_ms: None,
        currency_values: Vec::new(),
        settlement_date,
    })
}

/// Sets `date` to the value of `tag`, if the message has one. Every date of an order must be the same.
///
/// An earlier business date passes, so that the gateway recognizes a repeated order. It refuses a new one.
fn decode_date(
    context: &Context,
    message: &Message,
    tag: u32,
    date: &mut Option<Date>,
) -> Result<(), OrderError> {
    let Some(text) = message.find_text(tag)? else { return Ok(()) };
    let mut earlier_dates = context.market.history.rolls.iter().map(|roll| roll.previous_date);
    let earlier_date = earlier_dates.rfind(|earlier| format_date(*earlier).to_string() == text);
    let expected = *date.get_or_insert(earlier_date.unwrap_or(context.market.settlement_date));
    check_value(message, tag, &[&format_date(expected).to_string()])
}

fn decode_legs(
    context: &Context,
    message: &Message,
    settlement_date: &mut Option<Date>,
) -> Result<Vec<NewOrderLine>, OrderError> {
    check_value(message, tag::PRICE, &[])?;
    check_value(message, tag::ORDER_QTY, &["1"])?;
    check_value(message, tag::SIDE, &["B", "1"])?;
    let legs = message.list_entries(tag::NO_LEGS, tag::LEG_SYMBOL)?;
    if legs.len() < 2 {
        return Err(create_unsupported_error("NoLegs (555) must be at least 2"));
    }
    let decode_leg = |leg| {
        let (instrument, line) = decode_line(context, leg, &LEG_LINE_TAGS)?;
        check_value(leg, tag::LEG_CURRENCY, &[get_dealt_currency(instrument)])?;
        decode_date(context, leg, tag::LEG_SETTL_DATE, settlement_date)?;
        Ok(line)
    };
    legs.iter().map(decode_leg).collect()
}

fn decode_line<'a>(
    context: &'a Context,
    fields: &Message,
    tags: &LineTags,
) -> Result<(&'a Instrument, NewOrderLine), OrderError> {
    let [symbol_tag, security_id_tag, _] = tags.instrument;
    let name = fields.get_identifier(if fields.find_text(security_id_tag)?.is_some() {
        security_id_tag
    } else {
        symbol_tag
    })?;
    let instrument = (context.instruments.find_instrument(&context.market, name)).ok_or_else(|| {
        OrderError::Refused(OrderRejectReason::UnknownSymbol, format!("instrument {name} is not listed"))
    })?;
    check_value(fields, tags.side, &["1", "2"])?;
    let side = if fields.get_text(tags.side)? == "1" { Side::Buy } else { Side::Sell };
    let quantity = (instrument.parse_quantity(fields.get_text(tags.quantity)?)).map_err(|error| {
        OrderError::Refused(OrderRejectReason::IncorrectQuantity, format!("tag {}: {error}", tags.quantity))
    })?;
    let limit_price = (fields.find_text(tags.price)?.map(|text| instrument.parse_price(text)).transpose())
        .map_err(|error| {
            OrderError::Refused(OrderRejectReason::Other, format!("tag {}: {error}", tags.price))
        })?;
    Ok((instrument, NewOrderLine { instrument: instrument.id.clone(), side, quantity, limit_price }))
}

/// An order that names no dealer goes to all of them.
fn decode_dealers(message: &Message) -> Result<Vec<MemberId>, OrderError> {
    let mut dealers = Vec::new();
    for party in message.list_entries(tag::NO_PARTY_IDS, tag::PARTY_ID)? {
        if DEALER_ROLES.contains(&party.get_number(tag::PARTY_ROLE)?) {
            let dealer = party.get_identifier(tag::PARTY_ID)?.parse::<MemberId>();
            dealers.push(
                dealer.map_err(|error| OrderError::Refused(OrderRejectReason::Other, error.to_string()))?,
            );
        }
    }
    Ok(dealers)
}
