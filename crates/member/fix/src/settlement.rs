//! Decodes SettlType (63), SettlDate (64), their forms in a leg, and SettlementMode (20001).

use jiff::civil;
use vireo_gateway::api::{NewOrder, OrderMode, QuoteRequest};
use vireo_market::{Date, Instrument, Market, Tenor};

use crate::{
    codec::{Message, tag},
    context::Context,
    instruments::format_date,
    terms::{
        LEG_LINE_TAGS, LineTags, SINGLE_LINE_TAGS, TermsError, check_value, create_unsupported_error,
        create_value_error,
    },
};

const REGULAR_TYPE: &str = "0";
pub(crate) const SAME_DAY_TYPE: &str = "1";
/// "Future": the trade settles on the date that the message states.
pub(crate) const FUTURE_TYPE: &str = "6";
/// The other supported values of SettlType.
const TENOR_TYPES: [(&str, Tenor); 7] = [
    (REGULAR_TYPE, Tenor::Regular),
    (SAME_DAY_TYPE, Tenor::BusinessDays(0)),
    ("2", Tenor::BusinessDays(1)),
    ("3", Tenor::BusinessDays(2)),
    ("4", Tenor::BusinessDays(3)),
    ("5", Tenor::BusinessDays(4)),
    ("9", Tenor::BusinessDays(5)),
];

/// The body of a message or one of its legs, with the instruments to which its settlement fields apply.
pub(crate) struct Scope<'a> {
    pub fields: &'a Message<'a>,
    pub tags: &'a LineTags,
    pub instruments: &'a [&'a Instrument],
}

impl<'a> Scope<'a> {
    /// Returns the body of an order and then its `legs`, given the instrument of each line.
    fn list_all(body: &'a Message, legs: &'a [Message], instruments: &'a [&'a Instrument]) -> Vec<Self> {
        let create_leg = |(fields, instruments)| Self { fields, tags: &LEG_LINE_TAGS, instruments };
        std::iter::once(Self { fields: body, tags: &SINGLE_LINE_TAGS, instruments })
            .chain(legs.iter().zip(instruments.chunks(1)).map(create_leg))
            .collect()
    }

    fn find_type(&self) -> Result<Option<&'a str>, TermsError> {
        Ok(self.fields.find_text(self.tags.settlement_type)?)
    }

    fn find_tenor(&self) -> Result<Option<Tenor>, TermsError> {
        let code = self.find_type()?;
        Ok(TENOR_TYPES.into_iter().find_map(|(other, tenor)| (Some(other) == code).then_some(tenor)))
    }

    fn find_date(&self) -> Result<Option<Date>, TermsError> {
        let tag = self.tags.settlement_date;
        let parse_date = |text| {
            (civil::Date::strptime("%Y%m%d", text).ok())
                .and_then(|date| Date::new(date.year(), date.month(), date.day()).ok())
                .filter(|date| format_date(*date).to_string() == text)
                .ok_or_else(|| create_value_error(tag, "expected a date as YYYYMMDD"))
        };
        self.fields.find_text(tag)?.map(parse_date).transpose()
    }

    fn has_later_regular_date(&self, market: &Market) -> bool {
        self.instruments.iter().any(|instrument| market.get_settlement_days(&instrument.id) > 0)
    }

    /// Returns whether SettlType asks for a date on which no immediate trade settles.
    fn requires_netting(&self, market: &Market) -> Result<bool, TermsError> {
        Ok(match self.find_tenor()? {
            Some(Tenor::Regular) => self.has_later_regular_date(market),
            Some(Tenor::BusinessDays(day_count)) => day_count > 0,
            None => {
                self.find_type()? == Some(FUTURE_TYPE)
                    && self.find_date()?.is_some_and(|date| !is_current_or_earlier_date(market, date))
            }
        })
    }

    /// Fails unless SettlDate is `date`, and SettlType is "future" beside it or has a tenor that `is_allowed`.
    fn check_fields(&self, date: Option<Date>, is_allowed: impl Fn(Tenor) -> bool) -> Result<(), TermsError> {
        let Self { fields, tags, .. } = self;
        if let Some(date) = date {
            check_value(fields, tags.settlement_date, &[&format_date(date).to_string()])?;
        }
        let Some(stated_code) = self.find_type()? else { return Ok(()) };
        let mut codes = Vec::from_iter(
            TENOR_TYPES.into_iter().filter_map(|(code, tenor)| is_allowed(tenor).then_some(code)),
        );
        match fields.find_text(tags.settlement_date)? {
            Some(_) => codes.push(FUTURE_TYPE),
            None if stated_code == FUTURE_TYPE => {
                let (type_tag, date_tag) = (tags.settlement_type, tags.settlement_date);
                return Err(create_unsupported_error(format!(
                    "tag {type_tag} can be 6 only beside tag {date_tag}"
                )));
            }
            None => {}
        }
        check_value(fields, tags.settlement_type, &codes)
    }

    /// Fails unless the fields allow an immediate trade of `trade_date` to settle on `date`.
    fn check_immediate(&self, market: &Market, date: Date, trade_date: Date) -> Result<(), TermsError> {
        self.check_fields(Some(date), |tenor| match tenor {
            Tenor::Regular => !self.has_later_regular_date(market),
            Tenor::BusinessDays(day_count) => day_count == 0 && date == trade_date,
        })
    }

    /// Fails if these fields of a Quote state another date than that of `request`.
    pub fn check_quote(&self, context: &Context, request: &QuoteRequest) -> Result<(), TermsError> {
        let (market, date) = (&context.market, request.settlement_date);
        if !request.is_netted {
            return self.check_immediate(market, date, context.get_trade_date());
        }
        let is_allowed = |tenor| market.resolve_value_date(self.instruments, Some(tenor), None) == Ok(date);
        self.check_fields(Some(date), is_allowed)
    }
}

/// Returns whether `date` is or was the business date.
fn is_current_or_earlier_date(market: &Market, date: Date) -> bool {
    date == market.settlement_date || market.history.rolls.iter().any(|roll| roll.previous_date == date)
}

/// Returns the mode and the settlement date of the order in `body`. The gateway checks a netted date.
///
/// An order that `is_priced` asks for a price or accepts one, and so cannot be netted.
pub(crate) fn decode_settlement(
    market: &Market,
    (body, legs): (&Message, &[Message]),
    instruments: &[&Instrument],
    trade_date: Date,
    is_priced: bool,
) -> Result<(OrderMode, Option<Date>), TermsError> {
    check_value(body, tag::SETTLEMENT_MODE, if is_priced { &["O", "P"] } else { &["N", "O", "P"] })?;
    let (scopes, stated_mode) =
        (Scope::list_all(body, legs, instruments), body.find_text(tag::SETTLEMENT_MODE)?);
    if stated_mode == Some("N") {
        return decode_netted(&scopes);
    }
    for scope in &scopes {
        if scope.requires_netting(market)? {
            let conflict = match stated_mode {
                _ if is_priced => "a price request".to_owned(),
                Some(mode) => format!("20001={mode}"),
                None => return decode_netted(&scopes),
            };
            return Err(create_unsupported_error(format!(
                "tag {} states another date than the business date {}, which needs a netted order and not {conflict}",
                scope.tags.settlement_type,
                format_date(market.settlement_date),
            )));
        }
    }
    let mode = if stated_mode == Some("O") { OrderMode::Optimistic } else { OrderMode::Proven };
    Ok((mode, decode_immediate_date(market, &scopes, trade_date)?))
}

/// Returns the date that `scopes` state, or that T+0 implies.
///
/// An earlier business date passes, so that the gateway recognizes a repeated order. It refuses a new one.
fn decode_immediate_date(
    market: &Market,
    scopes: &[Scope],
    trade_date: Date,
) -> Result<Option<Date>, TermsError> {
    let mut date = None;
    for scope in scopes {
        let same_day = (scope.find_type()? == Some(SAME_DAY_TYPE)).then_some(trade_date);
        date = date.or(scope.find_date()?.or(same_day).map(|stated| {
            if is_current_or_earlier_date(market, stated) { stated } else { market.settlement_date }
        }));
        scope.check_immediate(market, date.unwrap_or(market.settlement_date), trade_date)?;
    }
    Ok(date)
}

/// A package has one date, which either its body or each of its legs states.
fn decode_netted(scopes: &[Scope]) -> Result<(OrderMode, Option<Date>), TermsError> {
    let (mut tenor, mut date, mut has_fields) = (None, None, Vec::new());
    for scope in scopes {
        let (own_tenor, own_date) = (scope.find_tenor()?, scope.find_date()?);
        (tenor, date) = (tenor.or(own_tenor), date.or(own_date));
        for (tag, is_different) in [
            (scope.tags.settlement_date, own_date.is_some() && own_date != date),
            (scope.tags.settlement_type, own_tenor.is_some() && own_tenor != tenor),
        ] {
            if is_different {
                return Err(create_unsupported_error(format!(
                    "tag {tag} must be the same for the whole package"
                )));
            }
        }
        scope.check_fields(None, |_| true)?;
        has_fields.push(own_tenor.is_some() || own_date.is_some());
    }
    if !has_fields[0] && has_fields[1..].contains(&true) && has_fields[1..].contains(&false) {
        return Err(create_unsupported_error(
            "tag 587 or 588 must be in every leg, since a package has one date",
        ));
    }
    Ok((OrderMode::Netted(tenor), date))
}

/// Returns the mode that `message`, which is now `order`, had before a roll or another `settlement_days`, if that
/// could differ. A duplicate is compared with its original in that mode too.
pub(crate) fn find_earlier_mode(message: &Message, order: &NewOrder) -> Option<OrderMode> {
    let has_type = |code: &str| {
        let is_type = |tag| matches!(tag, tag::SETTL_TYPE | tag::LEG_SETTL_TYPE);
        message.list_fields().iter().any(|&(tag, value)| is_type(tag) && value == code.as_bytes())
    };
    match order.mode {
        _ if message.find_bytes(tag::SETTLEMENT_MODE) != Ok(None) => None,
        OrderMode::Netted(Some(Tenor::Regular)) => Some(OrderMode::Proven),
        OrderMode::Proven if has_type(REGULAR_TYPE) => Some(OrderMode::Netted(Some(Tenor::Regular))),
        OrderMode::Proven if has_type(FUTURE_TYPE) => Some(OrderMode::Netted(None)),
        _ => None,
    }
}

/// Returns `message` as it reads while its regular date is immediate, if that is the only type that it states.
pub(crate) fn omit_regular_type<'a>(message: &Message<'a>) -> Option<Message<'a>> {
    const TYPE_TAGS: [u32; 2] = [tag::SETTL_TYPE, tag::LEG_SETTL_TYPE];
    let mut types = message.list_fields().iter().filter(|(tag, _)| TYPE_TAGS.contains(tag));
    types.all(|(_, value)| *value == REGULAR_TYPE.as_bytes()).then(|| message.omit_tags(&TYPE_TAGS))
}
