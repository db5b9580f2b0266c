//! Requests for quote, and a dealer's answers.

use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use vireo_crypto::Digest;
use vireo_gateway::api::{self, OrderAlias, QuoteState};
use vireo_market::{InstrumentId, Market, compute_principal, invert_side};
use vireo_reports::format_time;

use super::{Mode, Price, Side, mirror_enum};
use crate::error::{Error, Result};

#[derive(Serialize, ToSchema)]
pub(crate) struct RequestLine {
    instrument: String,
    side: Side,
    /// With a `terms_amount`, this is only an estimate at the reference price, or zero if the gateway has none yet.
    quantity: String,
    /// The exact amount of `currency`, if the client has fixed that. The base amount is this divided by the quoted rate.
    #[serde(skip_serializing_if = "Option::is_none")]
    terms_amount: Option<String>,
    currency: String,
    /// The interest that the buyer pays on top of the principal.
    accrued: String,
}

impl RequestLine {
    fn new(market: &Market, line: &api::RequestedLine) -> Option<Self> {
        let (instrument, side, quantity, terms_amount) = match market.find_listed_pair(&line.instrument) {
            Some(pair) => {
                let price = market.find_encoded_reference_price(&line.instrument);
                let estimate = price.and_then(|price| compute_principal(line.quantity, price).ok());
                (pair, invert_side(line.side), estimate.unwrap_or(0), Some(pair.format_cash(line.quantity)))
            }
            None => (market.get_instrument(&line.instrument)?, line.side, line.quantity, None),
        };
        Some(Self {
            instrument: instrument.id.to_string(),
            side: side.into(),
            quantity: instrument.format_quantity(quantity),
            terms_amount,
            currency: instrument.currency.to_string(),
            accrued: instrument.format_accrued(line.accrued),
        })
    }
}

/// A client's request for quote. Each attempt at an order is a request of its own, and each needs an answer.
#[derive(Serialize, ToSchema)]
pub(crate) struct QuoteRequest {
    #[schema(value_type = String)]
    request_id: Digest,
    /// Equal for all attempts at the order. The first event of the dealer's trade has it too.
    #[schema(value_type = String)]
    order_alias: OrderAlias,
    /// Equal to `order_alias`. It is not the trade's nullifier.
    #[schema(value_type = String, deprecated)]
    nullifier: OrderAlias,
    client: String,
    reference: String,
    lines: Vec<RequestLine>,
    /// The date to which the interest accrues, as `YYYY-MM-DD`. Around a roll it can be the previous business date.
    settlement_date: String,
    /// Present, as `netted`, if the trade would be booked and settle net on `settlement_date`. Only a client to which
    /// the dealer has granted credit can ask for that.
    #[serde(skip_serializing_if = "Option::is_none")]
    mode: Option<Mode>,
    /// By the gateway's clock. An answer that reaches the gateway by then takes part in the auction.
    #[schema(format = DateTime)]
    deadline: String,
    /// Whether the client sees the price first, and may accept it at any time within its lifetime.
    is_price_request: bool,
}

impl QuoteRequest {
    pub fn new(market: &Market, request: api::QuoteRequest) -> Option<Self> {
        let create_line = |line| RequestLine::new(market, line);
        let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Some(Self {
            request_id: request.request_id,
            order_alias: request.order_alias,
            nullifier: request.order_alias,
            client: request.client.to_string(),
            reference: request.reference,
            is_price_request: request.is_price_request,
            lines: request.lines.iter().map(create_line).collect::<Option<_>>()?,
            settlement_date: request.settlement_date.to_string(),
            mode: request.is_netted.then_some(Mode::Netted),
            deadline: format_time(request.deadline_unix_ms.unwrap_or(now_ms + market.quote_timeout_ms)),
        })
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewQuote {
    /// One for each line of the request, as a decimal or, for a bond, in 32nds.
    #[schema(min_items = 1, max_items = 128, example = json!(["99-16+"]))]
    prices: Vec<String>,
    /// How long the ledger honours the quote, at most. The minimum is `quote_timeout_ms` plus 1000. A repeat must state the same.
    pub lifetime_ms: Option<u64>,
}

impl NewQuote {
    pub fn parse_prices(&self, market: &Market, instruments: &[InstrumentId]) -> Result<Vec<u64>> {
        let (expected_count, count) = (instruments.len(), self.prices.len());
        if count != expected_count {
            return Err(Error::for_field("prices", format!("expected {expected_count} values, got {count}")));
        }
        let parse_price = |(index, (id, text)): (usize, (_, &String))| {
            let field = format!("prices[{index}]");
            let instrument = (market.get_instrument(id))
                .ok_or_else(|| Error::for_field(&field, format!("instrument {id} is not listed")))?;
            instrument.parse_price(text).map_err(|error| Error::for_field(field, error))
        };
        instruments.iter().zip(&self.prices).enumerate().map(parse_price).collect()
    }
}

/// - `waiting`: no longer reported.
/// - `sent`: signed, so it can trade until it expires.
/// - `declined`: final. No price was signed.
/// - `matched`: final. The ledger has accepted its trade.
/// - `lost`: it cannot trade any more, because it was not awarded or the holdings no longer covered it. `expired` follows.
/// - `expired`: final. The ledger can no longer honour it.
/// - `late`: final. It came after the quote timeout, and cannot trade.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum QuoteStatus {
    Waiting,
    Sent,
    Declined,
    Matched,
    Lost,
    Expired,
    Late,
}

mirror_enum!(
    /// - `dealer`: the dealer declined.
    /// - `insufficient`: its settled holdings, less the trades that it has just won, do not cover the quote.
    /// - `reserved`: no longer reported.
    /// - `kill_switch`, `size_limit`, `price_band`: one of its controls stopped the quote.
    /// - `client_limit`: the client has too many unfilled requests, or the ledger has refused its notes.
    /// - `credit_limit`: the booked trades with the client leave no room under its credit limit.
    DeclineReason = api::DeclineReason { Dealer, Insufficient, Reserved, KillSwitch, SizeLimit, PriceBand, Suspended, ClientLimit, CreditLimit }
);

#[derive(Serialize, ToSchema)]
pub(crate) struct Quote {
    #[schema(value_type = String)]
    request_id: Digest,
    status: QuoteStatus,
    /// Present if the status is `declined`.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<DeclineReason>,
    /// The second-best quote's price of each line. Present in a `matched` event if the market shows cover prices, and
    /// the client could have traded on another quote.
    #[serde(skip_serializing_if = "Option::is_none")]
    cover_prices: Option<Vec<Price>>,
}

impl Quote {
    pub fn new(request_id: Digest, state: QuoteState) -> Self {
        let (status, reason) = match state {
            QuoteState::Waiting => (QuoteStatus::Waiting, None),
            QuoteState::Sent => (QuoteStatus::Sent, None),
            QuoteState::Declined(reason) => (QuoteStatus::Declined, Some(reason.into())),
            QuoteState::Matched => (QuoteStatus::Matched, None),
            QuoteState::Lost | QuoteState::Shortfall => (QuoteStatus::Lost, None),
            QuoteState::Expired => (QuoteStatus::Expired, None),
            QuoteState::Late => (QuoteStatus::Late, None),
        };
        Self { request_id, status, reason, cover_prices: None }
    }

    pub fn with_cover_prices(self, market: &Market, covers: &[api::CoverPrice]) -> Self {
        let create_price = |cover: &api::CoverPrice| {
            Some(Price::new(market.get_instrument(&cover.instrument)?, cover.price))
        };
        let cover_prices =
            covers.iter().map(create_price).collect::<Option<_>>().filter(|_| !covers.is_empty());
        Self { cover_prices, ..self }
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Answer {
    #[schema(value_type = String, pattern = "^[0-9a-f]{64}$")]
    pub request_id: Digest,
    /// Without a quote, the answer is a decline.
    pub quote: Option<NewQuote>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Answers {
    #[schema(max_items = 256)]
    pub answers: Vec<Answer>,
}

/// It has either `quote` or `error`.
#[derive(Serialize, ToSchema)]
pub(crate) struct AnswerResult {
    #[schema(value_type = String)]
    pub request_id: Digest,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub quote: Option<Quote>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<Error>,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct AnswerResults {
    /// In the order of the answers.
    pub results: Vec<AnswerResult>,
}

#[cfg(test)]
mod tests {
    use vireo_market::MarketSpec;
    use vireo_prover::testing::create_market_spec;

    use super::*;

    #[test]
    fn show_a_terms_amount_of_a_pair_without_a_reference_price() {
        let spec = MarketSpec { reference_data: Default::default(), ..create_market_spec() };
        let line = api::RequestedLine {
            instrument: "EURUSD:terms".parse().unwrap(),
            side: vireo_protocol::Side::Sell,
            quantity: 100_000,
            accrued: 0,
        };

        let line = RequestLine::new(&spec.try_into().unwrap(), &line).expect("the request is dropped");

        assert_eq!((line.terms_amount.as_deref(), line.quantity.as_str()), (Some("1000.00"), "0.00"));
    }
}
