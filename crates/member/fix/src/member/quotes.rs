//! A dealer's requests for quote, its answers and their outcomes.
//!
//! Only the quotes are logged, for their outcomes: the core shows an unanswered request again after a restart.
//! The dealer's fills come from the ledger, and name the order that the QuoteRequest named.

use std::collections::{HashMap, VecDeque};

use vireo_crypto::Digest;
use vireo_gateway::api::{
    ApiError, Call, CoverPrice, DeclineReason, ErrorCode, QuoteRequest, QuoteState, Reply, RequestedLine,
};
use vireo_market::{MAX_PRICE_LIFETIME_MS, Market, MemberId};
use vireo_protocol::Side;

use super::{Member, SentQuote, sent_quotes::RestoredQuotes};
use crate::{
    codec::{Body, FieldError, Message, MessageType, UtcTimestamp, tag},
    context::{Context, Purpose},
    instruments::{
        LEG_TAGS, NO_SYMBOL, PACKAGE_SIDE, SINGLE_TAGS, format_date, format_side, get_dealt_currency,
    },
    quote_entry::{NewQuote, decode_quote},
    session::BusinessRejectReason,
    settlement::FUTURE_TYPE,
    storage::LogRecord,
    terms::TermsError,
};

/// Past this count the oldest request is forgotten.
pub(super) const MAX_OPEN_REQUESTS: usize = 65_536;
/// How long after the quote timeout, and after the longest lifetime of a price, a request is remembered, for its outcome.
const OUTCOME_TIMEOUT_MS: u64 = 20_000;

/// A value of QuoteRespType (694).
const COVER_RESPONSE_TYPE: u8 = 4;

/// Values of QuoteStatus (297).
#[derive(Clone, Copy)]
enum QuoteStatus {
    Rejected = 5,
    NotFound = 9,
}

struct OpenRequest {
    request: QuoteRequest,
    /// The QuoteID of the first valid answer.
    quote_id: Option<String>,
    /// Whether the core has taken that quote as the request's answer.
    is_answered: bool,
    /// The quotes that the core has taken, or has yet to answer.
    unrefused_count: usize,
    /// The lifetimes of all those count from this Unix time, so that equal expiries give equal lifetimes.
    lifetime_start_ms: u64,
}

impl OpenRequest {
    fn get_quote(&self) -> Option<SentQuote> {
        let QuoteRequest { order_alias, lines, .. } = &self.request;
        Some(SentQuote { quote_id: self.quote_id.clone()?, order_alias: *order_alias, lines: lines.clone() })
    }

    fn set_quote_id(&mut self, context: &mut Context, member: &MemberId, quote_id: Option<&str>) {
        if self.quote_id.as_deref() != quote_id {
            self.quote_id = quote_id.map(str::to_owned);
            context.log.append_change(member, LogRecord::Quote(self.request.request_id, self.get_quote()));
        }
    }
}

/// A request's id, the new state of its quote, and that quote's cover prices.
type Outcome = (Digest, QuoteState, Vec<CoverPrice>);

#[derive(Default)]
pub(super) struct Requests {
    open: HashMap<Digest, OpenRequest>,
    /// The requests of auctions and the price requests, each with the time at which it is forgotten, oldest first.
    arrivals: [VecDeque<(u64, Digest)>; 2],
    /// The requests of the reconnection period that wait for a Logon.
    undelivered: Vec<QuoteRequest>,
    /// The outcomes that wait likewise.
    undelivered_outcomes: Vec<Outcome>,
    pub restored: RestoredQuotes,
}

impl Requests {
    fn find_quote(&self, request_id: &Digest) -> Option<SentQuote> {
        self.open
            .get(request_id)
            .map_or_else(|| self.restored.find_quote(request_id).cloned(), OpenRequest::get_quote)
    }
}

impl Member {
    pub(super) fn forward_request(&mut self, context: &mut Context, request: QuoteRequest) {
        let Requests { open, arrivals, undelivered, .. } = &mut self.requests;
        let (now_ms, arrivals) =
            (context.time.monotonic_ms, &mut arrivals[usize::from(request.is_price_request)]);
        while let Some(&(end_ms, request_id)) = arrivals.front()
            && (end_ms <= now_ms || arrivals.len() >= MAX_OPEN_REQUESTS)
        {
            arrivals.pop_front();
            open.remove(&request_id);
        }
        if self.session.get_connection().is_some() {
            self.session.send_transient(context, &create_quote_request(context, &request));
            let price_lifetime_ms = if request.is_price_request { MAX_PRICE_LIFETIME_MS } else { 0 };
            let end_ms = now_ms + context.market.quote_timeout_ms + price_lifetime_ms + OUTCOME_TIMEOUT_MS;
            arrivals.push_back((end_ms, request.request_id));
            open.insert(
                request.request_id,
                OpenRequest {
                    request,
                    quote_id: None,
                    is_answered: false,
                    unrefused_count: 0,
                    lifetime_start_ms: 0,
                },
            );
        } else if context.is_reconnection_period {
            undelivered.push(request);
        }
    }

    pub(super) fn forward_outcome(&mut self, context: &mut Context, outcome: Outcome) {
        if self.session.get_connection().is_none() && context.is_reconnection_period {
            return self.requests.undelivered_outcomes.push(outcome);
        }
        let (request_id, state, cover_prices) = outcome;
        self.report_cover_prices(context, request_id, &cover_prices);
        self.report_quote_state(context, request_id, state)
    }

    pub(super) fn forward_undelivered_events(&mut self, context: &mut Context) {
        for outcome in std::mem::take(&mut self.requests.undelivered_outcomes) {
            self.forward_outcome(context, outcome);
        }
        let requests = std::mem::take(&mut self.requests.undelivered);
        if context.is_reconnection_period {
            requests.into_iter().for_each(|request| self.forward_request(context, request));
        }
    }

    pub(super) fn handle_quote(
        &mut self,
        context: &mut Context,
        message: &Message,
    ) -> Result<(), FieldError> {
        let quote_id = message.get_identifier(tag::QUOTE_ID)?;
        let request_id = message.get_identifier(tag::QUOTE_REQ_ID)?;
        let open =
            request_id.parse().ok().and_then(|request_id: Digest| self.requests.open.get_mut(&request_id));
        let is_copy = message.is_copy()?;
        let Some(open) = open else {
            self.report_closed_request(context, request_id, quote_id, is_copy);
            return Ok(());
        };
        match decode_quote(context, &self.identity.member, &open.request, message) {
            Ok(NewQuote { prices, expiry }) => {
                if open.unrefused_count == 0 {
                    open.lifetime_start_ms = context.get_market_time().0;
                }
                open.unrefused_count += 1;
                let lifetime_ms = expiry.map(|expiry| expiry.0.saturating_sub(open.lifetime_start_ms));
                if open.quote_id.is_none() {
                    open.set_quote_id(context, &self.identity.member, Some(quote_id));
                }
                let (member, request_id) = (self.identity.member.clone(), open.request.request_id);
                let call = Call::Quote { member, request_id, prices, lifetime_ms };
                self.start_call(
                    context,
                    Purpose::Quote { request_id, quote_id: quote_id.to_owned(), is_copy },
                    call,
                );
            }
            Err(TermsError::Field(error)) => return Err(error),
            Err(TermsError::Refused(_, text)) => {
                self.refuse_quote(context, request_id, quote_id, QuoteStatus::Rejected, &text)
            }
        }
        Ok(())
    }

    /// A decline of a request that is closed, or already answered, has no effect.
    pub(super) fn handle_decline(
        &mut self,
        context: &mut Context,
        message: &Message,
    ) -> Result<(), FieldError> {
        if let Ok(request_id) = message.get_identifier(tag::QUOTE_REQ_ID)?.parse()
            && self.requests.open.contains_key(&request_id)
        {
            self.start_call(
                context,
                Purpose::Decline,
                Call::Decline { member: self.identity.member.clone(), request_id },
            );
        }
        Ok(())
    }

    pub(super) fn handle_quote_reply(
        &mut self,
        context: &mut Context,
        request_id: Digest,
        quote_id: &str,
        is_copy: bool,
        mut reply: Result<Reply, ApiError>,
    ) {
        match (self.requests.open.get_mut(&request_id), &reply) {
            // After a timeout the quote may be live, so it is not reported as refused.
            (_, Err(ApiError { code: ErrorCode::Timeout, .. })) => return,
            (Some(open), Ok(_)) if !open.is_answered => {
                open.set_quote_id(context, &self.identity.member, Some(quote_id));
                open.is_answered = true;
            }
            // The core compares no QuoteID, so it takes another quote for a copy of the first.
            (Some(open), Ok(_)) if open.quote_id.as_deref() != Some(quote_id) => {
                reply = Err(ApiError::new(ErrorCode::Conflict, "QuoteReqID has another answer"))
            }
            (Some(open), Err(_)) if !open.is_answered => {
                open.unrefused_count = open.unrefused_count.saturating_sub(1);
                if open.quote_id.as_deref() == Some(quote_id) {
                    open.set_quote_id(context, &self.identity.member, None);
                }
            }
            _ => {}
        }
        match reply {
            Ok(Reply::Quote(state @ (QuoteState::Declined(_) | QuoteState::Late))) => {
                self.report_quote_state(context, request_id, state)
            }
            Ok(_) => {}
            Err(ApiError { code: ErrorCode::NotFound, .. }) => {
                self.report_closed_request(context, &request_id.to_string(), quote_id, is_copy)
            }
            Err(ApiError { message, .. }) => {
                self.refuse_quote(context, &request_id.to_string(), quote_id, QuoteStatus::Rejected, &message)
            }
        }
    }

    fn report_quote_state(&mut self, context: &mut Context, request_id: Digest, state: QuoteState) {
        let Some(SentQuote { quote_id, order_alias, lines }) = self.requests.find_quote(&request_id) else {
            return;
        };
        // The values of QuoteRespType (694) are "done away" and "expired".
        let response_type = match state {
            QuoteState::Waiting | QuoteState::Sent | QuoteState::Matched => return,
            QuoteState::Declined(reason) => {
                let text = describe_decline(reason);
                return self.refuse_quote(
                    context,
                    &request_id.to_string(),
                    &quote_id,
                    QuoteStatus::Rejected,
                    text,
                );
            }
            QuoteState::Lost | QuoteState::Shortfall => 5,
            QuoteState::Expired | QuoteState::Late => 3,
        };
        let body = Body::new(MessageType::QuoteResponse)
            .add_field(tag::QUOTE_RESP_ID, self.session.create_unique_id(context))
            .add_field(tag::QUOTE_ID, quote_id)
            .add_field(tag::QUOTE_RESP_TYPE, response_type)
            .add_field(tag::CL_ORD_ID, order_alias)
            .add_optional_field(tag::TEXT, (state == QuoteState::Late).then_some("late"));
        self.session.send_transient(context, &add_subject(body, &context.market, &lines));
        if matches!(state, QuoteState::Expired | QuoteState::Late) {
            self.requests.open.remove(&request_id);
            self.requests.restored.remove_quote(&request_id);
        }
    }

    fn report_cover_prices(&mut self, context: &mut Context, request_id: Digest, covers: &[CoverPrice]) {
        let quote = covers.first().and_then(|_| self.requests.find_quote(&request_id));
        let Some(SentQuote { quote_id, order_alias, lines }) = quote else { return };
        let body = Body::new(MessageType::QuoteResponse)
            .add_field(tag::QUOTE_RESP_ID, self.session.create_unique_id(context))
            .add_field(tag::QUOTE_ID, quote_id)
            .add_field(tag::QUOTE_RESP_TYPE, COVER_RESPONSE_TYPE)
            .add_field(tag::CL_ORD_ID, order_alias);
        let body = add_cover_prices(body, &context.market, &lines, covers);
        self.session.send_transient(context, &body);
    }

    /// The original of a copy may have been sent, so a copy gets no QuoteStatusReport.
    fn report_closed_request(
        &mut self,
        context: &mut Context,
        request_id: &str,
        quote_id: &str,
        is_copy: bool,
    ) {
        if !is_copy {
            return self.refuse_quote(
                context,
                request_id,
                quote_id,
                QuoteStatus::NotFound,
                "QuoteReqID is not open",
            );
        }
        let body = Body::new(MessageType::BusinessMessageReject)
            .add_field(tag::REF_MSG_TYPE, 'S')
            .add_field(tag::BUSINESS_REJECT_REF_ID, quote_id)
            .add_field(tag::BUSINESS_REJECT_REASON, BusinessRejectReason::UnknownId as u8)
            .add_field(tag::TEXT, "QuoteReqID is not open; the original of this copy may have been sent");
        self.session.send_transient(context, &body);
    }

    fn refuse_quote(
        &mut self,
        context: &mut Context,
        request_id: &str,
        quote_id: &str,
        status: QuoteStatus,
        text: &str,
    ) {
        let open = request_id.parse().ok().and_then(|request_id: Digest| self.requests.open.get(&request_id));
        let body = Body::new(MessageType::QuoteStatusReport)
            .add_field(tag::QUOTE_REQ_ID, request_id)
            .add_field(tag::QUOTE_ID, quote_id);
        let body = add_subject(body, &context.market, open.map_or(&[], |open| &open.request.lines))
            .add_field(tag::QUOTE_STATUS, status as u8)
            .add_field(tag::TEXT, text);
        self.session.send_transient(context, &body);
    }
}

fn describe_decline(reason: DeclineReason) -> &'static str {
    match reason {
        DeclineReason::Dealer => "dealer",
        DeclineReason::Insufficient => "insufficient",
        DeclineReason::Reserved => "reserved",
        DeclineReason::KillSwitch => "kill_switch",
        DeclineReason::SizeLimit => "size_limit",
        DeclineReason::PriceBand => "price_band",
        DeclineReason::Suspended => "suspended",
        DeclineReason::ClientLimit => "client_limit",
        DeclineReason::CreditLimit => "credit_limit",
    }
}

fn add_subject(body: Body, market: &Market, lines: &[RequestedLine]) -> Body {
    match lines {
        [line] => body.add_instrument(market, SINGLE_TAGS, &line.instrument),
        _ => body.add_field(tag::SYMBOL, NO_SYMBOL),
    }
}

/// A leg's price is in the field in which the dealer quoted it.
fn add_cover_prices(body: Body, market: &Market, lines: &[RequestedLine], covers: &[CoverPrice]) -> Body {
    let format_price = |cover: &CoverPrice| {
        market.get_instrument(&cover.instrument).expect("the request is verified").format_price(cover.price)
    };
    let body = add_subject(body, market, lines);
    if let [cover] = covers {
        return body.add_field(tag::PRICE, format_price(cover));
    }
    lines.iter().zip(covers).fold(body.add_field(tag::NO_LEGS, lines.len()), |body, (line, cover)| {
        let price_tag = if line.side == Side::Buy { tag::LEG_OFFER_PX } else { tag::LEG_BID_PX };
        body.add_instrument(market, LEG_TAGS, &line.instrument).add_field(price_tag, format_price(cover))
    })
}

/// Every side is the client's. The fields of each group are in the order of the specification.
///
/// Only a netted request has a SettlType, since the standard dictionary has no field for the mode.
fn create_quote_request(context: &Context, request: &QuoteRequest) -> Body {
    let market = &context.market;
    let get_instrument =
        |line: &RequestedLine| market.get_instrument(&line.instrument).expect("the request is verified");
    let body = Body::new(MessageType::QuoteRequest)
        .add_field(tag::QUOTE_REQ_ID, request.request_id)
        .add_field(tag::CL_ORD_ID, request.order_alias)
        .add_field(tag::NO_RELATED_SYM, 1);
    let body = add_subject(body, market, &request.lines).add_field(tag::QUOTE_TYPE, 1);
    let settlement_type = request.is_netted.then_some(FUTURE_TYPE);
    let body = match &request.lines[..] {
        [line] => (body.add_field(tag::SIDE, format_side(line.side)))
            .add_field(tag::ORDER_QTY, get_instrument(line).format_quantity(line.quantity))
            .add_optional_field(tag::SETTL_TYPE, settlement_type)
            .add_field(tag::SETTL_DATE, format_date(request.settlement_date))
            .add_field(tag::CURRENCY, get_dealt_currency(get_instrument(line))),
        lines => {
            let body = (body.add_field(tag::SIDE, PACKAGE_SIDE))
                .add_optional_field(tag::SETTL_TYPE, settlement_type)
                .add_field(tag::SETTL_DATE, format_date(request.settlement_date))
                .add_field(tag::NO_LEGS, lines.len());
            lines.iter().fold(body, |body, line| {
                body.add_instrument(market, LEG_TAGS, &line.instrument)
                    .add_field(tag::LEG_SIDE, format_side(line.side))
                    .add_field(tag::LEG_QTY, get_instrument(line).format_quantity(line.quantity))
            })
        }
    };
    let deadline_ms =
        request.deadline_unix_ms.unwrap_or(context.get_market_time().0 + market.quote_timeout_ms);
    body.add_field(tag::EXPIRE_TIME, UtcTimestamp(deadline_ms))
        .add_counterparty(&request.client)
        .add_field(tag::TEXT, &request.reference)
}
