//! Decodes NewOrderSingle and NewOrderMultileg. A field that the order would not honour is refused.

use jiff::civil;
use vireo_gateway::api::{MIN_LIFETIME_MARGIN_MS, NewOrder, NewOrderLine};
use vireo_market::{
    Currency, Date, Instrument, InstrumentKind, MAX_REFERENCE_BYTES, Market, MemberId, ReferenceValue,
    parse_amount,
};
use vireo_protocol::{
    Side, check_count,
    limits::{MAX_LINES_PER_ORDER, MAX_QUOTES_PER_ORDER},
};

use crate::{
    codec::{FieldError, Message, MessageType, RejectReason, UtcTimestamp, tag},
    context::Context,
    instruments::{format_date, get_dealt_currency},
    quote_id::apply_quote_id,
    session::LogonTimes,
    settlement::{SAME_DAY_TYPE, decode_settlement},
    terms::{
        LEG_LINE_TAGS, LineTags, SINGLE_LINE_TAGS, TermsError, check_number, check_package, check_value,
        create_unsupported_error, create_value_error, decode_counterparties, decode_instrument,
        decode_quantity,
    },
};

/// An order is stale if any of its timestamps is older than this.
const MAX_ORDER_AGE_MS: u64 = 30_000;
/// The `received_unix_ms` of a stale order. The gateway answers with the original's status if it has one. Otherwise
/// it makes no attempt, and reports the expiry once no attempt of a lost original can trade either.
pub(crate) const STALE_RECEIPT_TIME_MS: u64 = 0;

pub(crate) fn decode_order(
    context: &Context,
    member: &MemberId,
    logon_times: Option<LogonTimes>,
    message: &Message,
) -> Result<NewOrder, TermsError> {
    let order_id = message.get_identifier(tag::CL_ORD_ID)?.to_owned();
    // A kill switch also stops the orders that were waiting to be read.
    let received_ms = context.get_market_time().0.saturating_sub(context.input_age_ms);
    let is_quoted =
        message.find_text(tag::ORD_TYPE)? == Some("D") || message.find_text(tag::QUOTE_ID)?.is_some();
    check_value(message, tag::ORD_TYPE, if is_quoted { &["2", "D"] } else { &["1", "2"] })?;
    // Day, immediate or cancel, fill or kill, and good till date all hold for one auction of the whole quantity.
    check_value(message, tag::TIME_IN_FORCE, &["0", "3", "4", "6"])?;
    // Quantities are in units.
    check_number(message, tag::QTY_TYPE, &[0])?;
    let expiry = match message.find_text(tag::TIME_IN_FORCE)? {
        Some("6") => Some(message.get_timestamp(tag::EXPIRE_TIME)?),
        _ => message.find_timestamp(tag::EXPIRE_TIME)?,
    };
    let is_stale =
        is_stale(context, logon_times, message)? || expiry.is_some_and(|expiry| expiry.0 <= received_ms);
    // A stale order cannot trade, and is only compared with its original.
    let trade_date =
        context.market.get_trade_date(if is_stale { get_first_time(message)?.0 } else { received_ms });
    if !is_stale {
        check_value(message, tag::TRADE_DATE, &[&format_date(trade_date).to_string()])?;
    }
    let has_limit = message.get_text(tag::ORD_TYPE)? != "1";
    let (legs, (instruments, lines)): (_, (Vec<_>, Vec<_>)) =
        if message.get_type() == Some(MessageType::NewOrderMultileg) {
            let legs = list_legs(message)?;
            let decode_leg = |leg| {
                let instrument = decode_instrument(context, leg, &LEG_LINE_TAGS)?;
                decode_line(instrument, leg, &LEG_LINE_TAGS).map(|line| (instrument, line))
            };
            let lines = legs.iter().map(decode_leg).collect::<Result<_, _>>()?;
            (legs, lines)
        } else {
            (Vec::new(), [decode_single_line(context, message)?].into_iter().unzip())
        };
    let (mode, settlement_date) =
        decode_settlement(&context.market, (message, &legs), &instruments, trade_date, is_quoted)?;
    if lines.iter().any(|line| line.limit_price.is_some()) != has_limit {
        return Err(create_unsupported_error(
            "OrdType (40) must be 2 for an order with a limit price, and 1 for one without",
        ));
    }
    let reference = decode_reference(message)?;
    let dealers = decode_counterparties(message, member)?;
    let currency_values = decode_currency_values(message)?;
    // The gateway checks these too, but only after the order has taken space in the log and in memory.
    for (tag, count, max_count) in [
        (tag::NO_LEGS, lines.len(), MAX_LINES_PER_ORDER),
        (tag::NO_PARTY_IDS, dealers.len(), MAX_QUOTES_PER_ORDER),
        (tag::NO_CURRENCY_VALUES, currency_values.len(), MAX_LINES_PER_ORDER),
    ] {
        check_count("length", count, 0, max_count).map_err(|error| create_value_error(tag, error))?;
    }
    let mut order = NewOrder {
        order_id,
        reference,
        lines,
        dealers,
        mode,
        path_count: 1,
        settlement_date,
        lifetime_ms: expiry.filter(|_| !is_stale).map(|expiry| expiry.0 - received_ms),
        received_unix_ms: Some(if is_stale { STALE_RECEIPT_TIME_MS } else { received_ms }),
        currency_values,
    };
    if !is_stale && let Some(tag) = find_trade_date_tag(message, mode.is_netted()) {
        limit_to_trade_date(&context.market, received_ms, tag, &mut order)?;
    }
    if is_quoted { apply_quote_id(context, order, message.get_identifier(tag::QUOTE_ID)?) } else { Ok(order) }
}

/// Returns Text (58) as the dealers see it. The limit applies to the bytes as sent, which U+FFFD can outgrow.
fn decode_reference(message: &Message) -> Result<String, TermsError> {
    let bytes = message.find_bytes(tag::TEXT)?.unwrap_or_default();
    check_count("length", bytes.len(), 0, MAX_REFERENCE_BYTES)
        .map_err(|error| create_value_error(tag::TEXT, error))?;
    let text = String::from_utf8_lossy(bytes);
    Ok(text[..text.floor_char_boundary(MAX_REFERENCE_BYTES)].to_owned())
}

/// Returns the first tag whose value holds only if the order trades today. A netted tenor counts from the business date.
fn find_trade_date_tag(message: &Message, is_netted: bool) -> Option<u32> {
    let names_trade_date = |&&(tag, value): &&(u32, &[u8])| match tag {
        tag::SETTL_TYPE | tag::LEG_SETTL_TYPE => !is_netted && value == SAME_DAY_TYPE.as_bytes(),
        tag => tag == tag::TRADE_DATE,
    };
    message.list_fields().iter().find(names_trade_date).map(|(tag, _)| *tag)
}

/// Shortens the lifetime of `order` if the trade date of `now_ms` ends before it.
fn limit_to_trade_date(
    market: &Market,
    now_ms: u64,
    tag: u32,
    order: &mut NewOrder,
) -> Result<(), TermsError> {
    let next_date = civil::Date::from(market.get_trade_date(now_ms)).tomorrow().ok();
    let end_ms = next_date
        .and_then(|date| Date::new(date.year(), date.month(), date.day()).ok())
        .and_then(|date| market.calendar.compute_unix_ms(date, 0, 0));
    let remaining_ms = end_ms.unwrap_or(0).saturating_sub(now_ms);
    if remaining_ms < market.quote_timeout_ms + MIN_LIFETIME_MARGIN_MS {
        return Err(create_value_error(tag, "the date ends too soon for an auction"));
    }
    if remaining_ms < order.get_lifetime_ms(market) {
        order.lifetime_ms = Some(remaining_ms);
    }
    Ok(())
}

/// Returns the order for which a client's QuoteRequest asks for prices.
pub(crate) fn decode_price_request(
    context: &Context,
    member: &MemberId,
    message: &Message,
) -> Result<NewOrder, TermsError> {
    let id_tag =
        if message.find_text(tag::CL_ORD_ID)?.is_some() { tag::CL_ORD_ID } else { tag::QUOTE_REQ_ID };
    check_number(message, tag::NO_RELATED_SYM, &[1])?;
    check_number(message, tag::QUOTE_TYPE, &[1])?;
    check_number(message, tag::QTY_TYPE, &[0])?;
    let (instrument, line) = decode_single_line(context, message)?;
    let (mode, settlement_date) =
        decode_settlement(&context.market, (message, &[]), &[instrument], context.get_trade_date(), true)?;
    Ok(NewOrder {
        order_id: message.get_identifier(id_tag)?.to_owned(),
        reference: decode_reference(message)?,
        lines: vec![line],
        dealers: decode_counterparties(message, member)?,
        mode,
        path_count: 1,
        settlement_date,
        lifetime_ms: None,
        received_unix_ms: None,
        currency_values: Vec::new(),
    })
}

/// Returns the earliest of the message's timestamps.
fn get_first_time(message: &Message) -> Result<UtcTimestamp, FieldError> {
    let sending_time = message.get_timestamp(tag::SENDING_TIME)?;
    let earlier_times =
        [message.find_timestamp(tag::ORIG_SENDING_TIME)?, message.find_timestamp(tag::TRANSACT_TIME)?];
    Ok(earlier_times.into_iter().flatten().fold(sending_time, Ord::min))
}

/// A copy of an order from before the acceptor's start is stale at any age. An acceptor that has lost its disk asks
/// for such copies by itself, and the original may have had a final answer. A takeover counts as no start.
fn is_stale(
    context: &Context,
    logon_times: Option<LogonTimes>,
    message: &Message,
) -> Result<bool, FieldError> {
    let first_time = get_first_time(message)?;
    let is_copy = message.is_copy()?;
    // A copy may be read long after it was sent, so its age is compared with the uptime at the Logon that preceded it.
    let sent_ms = (logon_times.filter(|logon| first_time <= logon.sending_time))
        .map_or(context.time.monotonic_ms, |logon| logon.monotonic_ms);
    let uptime_ms = context.compute_uptime_ms(sent_ms);
    // That age is too small if the engine's clock has stepped back, so the host's clock is compared too.
    let sequence = message.get_number(tag::MSG_SEQ_NUM)?;
    let may_precede_start = logon_times.is_some_and(|logon| sequence < logon.min_new_sequence)
        && first_time.0 + context.compute_uptime_ms(context.time.monotonic_ms) < context.time.utc.0;
    Ok(first_time.0 + MAX_ORDER_AGE_MS < context.time.utc.0
        || (is_copy && may_precede_start)
        || (is_copy && message.get_max_timestamp(tag::SENDING_TIME)?.0 - first_time.0 > uptime_ms))
}

fn decode_single_line<'a>(
    context: &'a Context,
    message: &Message,
) -> Result<(&'a Instrument, NewOrderLine), TermsError> {
    let mut instrument = decode_instrument(context, message, &SINGLE_LINE_TAGS)?;
    // Side and OrderQty refer to Currency, as those of a terms instrument do.
    if matches!(instrument.kind, InstrumentKind::Fx { .. })
        && message.find_text(tag::CURRENCY)? == Some(instrument.currency.as_str())
    {
        instrument = (context.market.get_terms_instrument(instrument))
            .map_err(|error| create_value_error(tag::CURRENCY, error))?;
    }
    let line = decode_line(instrument, message, &SINGLE_LINE_TAGS)?;
    check_value(message, tag::SETTL_CURRENCY, &[instrument.currency.as_str()])?;
    let is_zero = message.find_text(tag::MIN_QTY)?.is_some_and(|text| parse_amount(text, 0) == Ok(0));
    if !is_zero && decode_quantity(message, tag::MIN_QTY, instrument)? > Some(line.quantity) {
        return Err(create_unsupported_error("tag 110 must not exceed OrderQty (38)"));
    }
    Ok((instrument, line))
}

fn list_legs<'a>(message: &Message<'a>) -> Result<Vec<Message<'a>>, TermsError> {
    check_value(message, tag::PRICE, &[])?;
    check_package(message)?;
    let legs = message.list_entries(tag::NO_LEGS, tag::LEG_SYMBOL)?;
    if legs.len() < 2 {
        return Err(create_unsupported_error("NoLegs (555) must be at least 2"));
    }
    Ok(legs)
}

fn decode_line(
    instrument: &Instrument,
    fields: &Message,
    tags: &LineTags,
) -> Result<NewOrderLine, TermsError> {
    check_value(fields, tags.currency, &[get_dealt_currency(instrument)])?;
    check_value(fields, tags.side, &["1", "2"])?;
    let side = if fields.get_text(tags.side)? == "1" { Side::Buy } else { Side::Sell };
    let quantity = decode_quantity(fields, tags.quantity, instrument)?
        .ok_or(FieldError::new(tags.quantity, RejectReason::Missing))?;
    let limit_price =
        (fields.find_text(tags.limit_price)?.map(|text| instrument.parse_price(text)).transpose())
            .map_err(|error| create_value_error(tags.limit_price, error))?;
    Ok(NewOrderLine { instrument: instrument.id.clone(), side, quantity, limit_price })
}

fn decode_currency_values(message: &Message) -> Result<Vec<(Currency, ReferenceValue)>, TermsError> {
    let decode_entry = |entry: &Message| {
        let (currency, value) =
            (entry.get_identifier(tag::VALUED_CURRENCY)?, entry.get_identifier(tag::CURRENCY_VALUE)?);
        Ok((
            currency.parse().map_err(|error| create_value_error(tag::VALUED_CURRENCY, error))?,
            value.parse().map_err(|error| create_value_error(tag::CURRENCY_VALUE, error))?,
        ))
    };
    message.list_entries(tag::NO_CURRENCY_VALUES, tag::VALUED_CURRENCY)?.iter().map(decode_entry).collect()
}
