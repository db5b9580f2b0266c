//! A client's QuoteRequest, and the dealers' answers to it. None of this is logged.

use vireo_gateway::api::{ApiError, Call, ErrorCode, PriceAnswer, PriceReport, Reply};
use vireo_market::invert_side;
use vireo_protocol::Side;

use super::{CATCHING_UP_TEXT, Member};
use crate::{
    codec::{Body, FieldError, Message, MessageType, UtcTimestamp, tag},
    context::{Context, Purpose},
    instruments::{NO_SYMBOL, SINGLE_TAGS, format_date, format_side},
    order_entry::decode_price_request,
    quote_id::format_quote_id,
    terms::TermsError,
};

/// Values of QuoteRequestRejectReason (658).
#[derive(Clone, Copy)]
enum RequestRejectReason {
    Pass = 10,
    Other = 99,
}

fn create_rejection(request_id: &str, reason: RequestRejectReason) -> Body {
    Body::new(MessageType::QuoteRequestReject)
        .add_field(tag::QUOTE_REQ_ID, request_id)
        .add_field(tag::QUOTE_REQUEST_REJECT_REASON, reason as u8)
        .add_field(tag::NO_RELATED_SYM, 1)
        .add_field(tag::SYMBOL, NO_SYMBOL)
}

impl Member {
    pub(super) fn handle_price_request(
        &mut self,
        context: &mut Context,
        message: &Message,
    ) -> Result<(), FieldError> {
        let request_id = message.get_identifier(tag::QUOTE_REQ_ID)?;
        match decode_price_request(context, &self.identity.member, message) {
            Ok(order) => {
                let call = Call::RequestPrices { member: self.identity.member.clone(), order };
                self.start_call(context, Purpose::Prices { request_id: request_id.to_owned() }, call);
            }
            Err(TermsError::Field(error)) => return Err(error),
            Err(_) if context.is_catching_up => self.refuse_request(context, message, CATCHING_UP_TEXT),
            Err(TermsError::Refused(_, text)) => {
                self.report_prices(context, request_id, Err(ApiError::new(ErrorCode::InvalidArgument, text)))
            }
        }
        Ok(())
    }

    /// Sends one message for each dealer, or one for a refused request.
    pub(super) fn report_prices(
        &mut self,
        context: &mut Context,
        request_id: &str,
        reply: Result<Reply, ApiError>,
    ) {
        let PriceReport { mut order, answers } = match reply {
            Ok(Reply::Prices(report)) => report,
            reply => {
                let body = create_rejection(request_id, RequestRejectReason::Other)
                    .add_optional_field(tag::TEXT, reply.err().map(|error| error.message));
                return self.session.send_transient(context, &body);
            }
        };
        let (market, line) = (context.market.clone(), order.lines[0].clone());
        let date = order.settlement_date.unwrap_or(market.settlement_date);
        for (dealer, answer) in answers {
            let body = match (answer, market.get_instrument(&line.instrument)) {
                (PriceAnswer::Quoted { prices, valid_for_ms, .. }, Some(instrument)) => {
                    let expiry = UtcTimestamp(context.get_market_time().0 + valid_for_ms);
                    // A terms amount has two signed prices for one rate, and the acceptance states only the rate.
                    let price = instrument.format_price(prices[0]);
                    (order.dealers, order.lines[0].limit_price) =
                        (vec![dealer.clone()], instrument.parse_price(&price).ok());
                    let terms_currency = market.find_listed_pair(&line.instrument).map(|pair| pair.currency);
                    let base_side = if terms_currency.is_some() { invert_side(line.side) } else { line.side };
                    let price_tag = if base_side == Side::Buy { tag::OFFER_PX } else { tag::BID_PX };
                    Body::new(MessageType::Quote)
                        .add_field(tag::QUOTE_REQ_ID, request_id)
                        .add_field(tag::QUOTE_ID, format_quote_id(&dealer, &order, date, expiry))
                        .add_field(tag::QUOTE_TYPE, 1)
                        .add_counterparty(&dealer)
                        .add_instrument(&market, SINGLE_TAGS, &line.instrument)
                        .add_field(tag::SIDE, format_side(line.side))
                        .add_field(tag::ORDER_QTY, instrument.format_quantity(line.quantity))
                        .add_optional_field(tag::CURRENCY, terms_currency)
                        .add_field(tag::SETTL_DATE, format_date(date))
                        .add_field(price_tag, price)
                        .add_field(tag::VALID_UNTIL_TIME, expiry)
                }
                (answer, _) => create_rejection(request_id, RequestRejectReason::Pass)
                    .add_counterparty(&dealer)
                    .add_field(
                        tag::TEXT,
                        if answer == PriceAnswer::Unanswered { "unanswered" } else { "declined" },
                    ),
            };
            self.session.send_transient(context, &body);
        }
    }
}
