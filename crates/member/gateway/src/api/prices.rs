//! The calls with which a client asks for prices, and accepts one.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, impl_redacted_debug};
use vireo_market::MemberId;

use super::{
    ApiError, Call, ErrorCode, GatewayClient, NewOrder, OrderReport, OrderState, Reply, client::call,
};

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PriceAnswer {
    Unanswered,
    Declined,
    /// `valid_for_ms` is the time that remains to accept the prices. It is zero once they have expired.
    Quoted {
        quote_id: Digest,
        prices: Vec<u64>,
        valid_for_ms: u64,
    },
}

impl_redacted_debug!(PriceAnswer);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PriceReport {
    /// The request's terms, with its settlement date.
    pub order: NewOrder,
    /// In order of dealer id.
    pub answers: Vec<(MemberId, PriceAnswer)>,
}

pub(crate) fn create_acceptance_conflict(order_id: &str) -> ApiError {
    ApiError::new(ErrorCode::Conflict, format!("order_id {order_id:?} is in use with another dealer"))
}

impl GatewayClient {
    /// Asks the dealers of `order`, which has no limits, for prices. Returns once all have answered, or at the quote
    /// timeout. Nothing trades without [`Self::accept_price`].
    pub async fn request_prices(&self, member: MemberId, order: NewOrder) -> Result<PriceReport, ApiError> {
        call!(self, Call::RequestPrices { member, order }, Reply::Prices(report) => report)
    }

    pub async fn get_prices(&self, member: MemberId, order_id: String) -> Result<PriceReport, ApiError> {
        call!(self, Call::GetPrices { member, order_id }, Reply::Prices(report) => report)
    }

    /// Submits the order `order_id` to `dealer` alone, limited at its prices.
    pub async fn accept_price(
        &self,
        member: MemberId,
        order_id: String,
        dealer: MemberId,
        quote_id: Digest,
    ) -> Result<OrderReport, ApiError> {
        let call = Call::AcceptPrice { member, order_id, dealer: dealer.clone(), quote_id };
        let report = call!(self, call, Reply::Order(report) => report)?;
        // A gateway that no longer has the request reports the order's trade, whichever dealer it is with.
        match &report.status.state {
            OrderState::Traded(trade) if trade.counterparty != Some(dealer) => {
                Err(create_acceptance_conflict(&report.status.order_id))
            }
            _ => Ok(report),
        }
    }
}
