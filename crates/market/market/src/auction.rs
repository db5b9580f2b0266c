//! The auction rule, as a pure function of an order and its responses.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Opening, Secret, impl_redacted_debug};
use vireo_protocol::{AssetId, LineValues, Party, compute_margin, compute_score, list_input_assets};

use crate::{
    Order, Quote, RankedLine, Request, Response,
    messages::QuotedPrices,
    ranking::{NetCost, compute_cash},
};

/// A closed auction: the input of the rule, and the witness behind its decision.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Auction {
    pub order: Order,
    /// At most one for each named dealer, in ascending order of dealer.
    pub responses: Vec<Response>,
}

/// Why an auction has no trade. It tells the client nothing about a dealer's holdings or prices.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Unmatched {
    /// Every dealer has declined, or quoted outside a limit, beyond the input notes or for too short a time.
    NoTrade,
    /// No quote can trade, and a named dealer did not answer before the quote timeout.
    Timeout,
}

impl_redacted_debug!(Unmatched);

/// A quote with the openings of the trade that it would make.
pub struct Candidate<'a> {
    pub quote: &'a Quote,
    /// Determines the blindings of the cash: see [`derive_cash_opening`].
    pub trade_secret: Secret,
    pub lines: Vec<LineValues<Opening>>,
}

pub struct Match<'a> {
    pub winner: Candidate<'a>,
    /// The other quotes that the client could have traded on, best first.
    pub rivals: Vec<Candidate<'a>>,
}

impl Match<'_> {
    /// Returns the winning quote, then its rivals best first.
    pub fn list_ranked_prices(&self) -> Vec<QuotedPrices> {
        ([&self.winner].into_iter().chain(&self.rivals))
            .map(|candidate| QuotedPrices {
                dealer: candidate.quote.authorization.body.dealer,
                prices: candidate.quote.terms.prices.clone(),
                score_blinding: Some(compute_score(&candidate.lines).1.blinding),
            })
            .collect()
    }
}

pub fn derive_cash_opening(trade_secret: &Secret, line_index: usize, cash: u64) -> Opening {
    Opening::new(cash, trade_secret.derive_blinding("vireo/cash-blinding", &line_index))
}

impl Request {
    /// Returns the cash of each line at `prices`, or `None` if their total exceeds [`crate::MAX_AMOUNT`].
    ///
    /// The bound on the total keeps the difference between two packages' net cash below 2^64.
    pub fn compute_cash(&self, prices: &[u64]) -> Option<Vec<u64>> {
        compute_cash(self.terms.lines.iter().map(|line| (line.quantity, line.accrued)), prices)
    }

    pub fn list_ranked_lines(&self) -> Vec<RankedLine> {
        (self.authorization.body.lines.iter().zip(&self.terms.lines))
            .map(|(signed, line)| RankedLine {
                assets: signed.assets,
                quantity: line.quantity,
                accrued: line.accrued,
            })
            .collect()
    }

    /// Returns how much of each asset `payer` delivers if the lines' cash is `cash`. Lines are not netted.
    pub fn sum_legs(&self, payer: Party, cash: &[u64]) -> Vec<(AssetId, u64)> {
        let mut totals: Vec<(AssetId, u64)> = Vec::new();
        for ((line, terms), &cash) in self.authorization.body.lines.iter().zip(&self.terms.lines).zip(cash) {
            let (asset, amount) = line.assets.select_leg(payer, terms.quantity, cash);
            match totals.iter_mut().find(|(total_asset, _)| *total_asset == asset) {
                Some((_, total)) => *total = total.saturating_add(amount),
                None => totals.push((asset, amount)),
            }
        }
        totals
    }
}

/// A quote within every limit of an order, with the cash of each line.
struct PricedQuote<'a> {
    quote: &'a Quote,
    cash: Vec<u64>,
}

impl<'a> PricedQuote<'a> {
    fn new(order: &Order, quote: &'a Quote) -> Option<Self> {
        let (authorization, terms, prices) = (order.get_authorization(), &order.terms, &quote.terms.prices);
        let cash = order.request.compute_cash(prices)?;
        let is_complete = [authorization.lines.len(), terms.limits.len(), prices.len()] == [cash.len(); 3];
        let is_firm =
            quote.authorization.body.expiry_ms >= terms.min_quote_expiry_ms.min(authorization.expiry_ms);
        let is_within_limits =
            (authorization.lines.iter().zip(prices).zip(&terms.limits)).all(|((line, &price), &limit)| {
                compute_margin(line.assets.side, i128::from(price), limit.into()) >= 0
            });
        (is_complete && !cash.is_empty() && is_firm && is_within_limits).then_some(Self { quote, cash })
    }

    /// Returns a key that is lowest for the best quote: a package's net cost, then the price line by line.
    fn compute_rank(&self, order: &Order) -> (NetCost, Vec<i128>) {
        let sides = order.get_authorization().lines.iter().map(|line| line.assets.side);
        let legs = sides.clone().zip(self.cash.iter().map(|&cash| cash.into()));
        let prices = sides
            .zip(&self.quote.terms.prices)
            .map(|(side, &price)| -compute_margin(side, i128::from(price), 0));
        (NetCost::new(legs, &order.terms.currency_values), prices.collect())
    }

    fn is_affordable(&self, order: &Order) -> bool {
        let legs = order.request.sum_legs(Party::Client, &self.cash);
        is_funded(&order.get_authorization().inputs, &order.terms.funding, &legs)
    }

    fn into_candidate(self, order: &Order, order_values: &[LineValues<Opening>]) -> Candidate<'a> {
        let Self { quote, cash } = self;
        let trade_secret =
            order.terms.client_secret.derive_secret("vireo/trade-secret", &quote.terms.dealer_secret);
        let priced_lines = order_values.iter().zip(quote.terms.list_price_openings()).zip(cash).enumerate();
        let lines = priced_lines
            .map(|(index, ((line, price), cash))| LineValues {
                price,
                cash: derive_cash_opening(&trade_secret, index, cash),
                ..*line
            })
            .collect();
        Candidate { quote, trade_secret, lines }
    }
}

impl Auction {
    /// Returns whether every named dealer has responded, which allows closing before the timeout.
    pub fn is_complete(&self) -> bool {
        self.responses.len() == self.order.terms.dealers.len()
    }

    /// Returns what the client is told if the auction has no trade.
    pub fn get_no_match_reason(&self) -> Unmatched {
        let is_answered = self.is_complete() && !self.responses.iter().any(Response::is_timeout);
        if is_answered { Unmatched::NoTrade } else { Unmatched::Timeout }
    }

    /// Returns whether [`Self::select_winner`] finds a winner, without deriving any opening.
    pub fn has_winner(&self) -> bool {
        !self.rank_quotes().is_empty()
    }

    /// Returns the winner and then its rivals, or nothing if there is no winner.
    fn rank_quotes(&self) -> Vec<PricedQuote<'_>> {
        let (order, quotes) = (&self.order, self.responses.iter().filter_map(Response::as_quote));
        let mut quotes: Vec<_> = quotes.filter_map(|quote| PricedQuote::new(order, quote)).collect();
        quotes.sort_by_cached_key(|quote| quote.compute_rank(order));
        if !quotes.first().is_some_and(|best| best.is_affordable(order)) {
            return Vec::new();
        }
        quotes.retain(|quote| quote.is_affordable(order));
        quotes
    }

    /// Applies the auction rule to an auction that a [`crate::Verifier`] has accepted.
    ///
    /// Of the quotes that are within every limit and last until `min_quote_expiry_ms`, the best one wins if the
    /// client's input notes cover it. An exact tie goes to the lowest dealer key. A quote that does not win an auction
    /// wins none that has the same responses and more.
    pub fn select_winner(&self) -> Result<Match<'_>, Unmatched> {
        let order = &self.order;
        let authorization = order.get_authorization();
        let order_values: Vec<_> = (authorization.lines.iter())
            .zip(order.request.terms.list_openings())
            .zip(order.terms.list_limit_openings())
            .map(|((line, (quantity, accrued)), limit)| LineValues {
                assets: line.assets,
                quantity,
                accrued,
                limit,
                price: Opening::default(),
                cash: Opening::default(),
            })
            .collect();
        let mut candidates =
            self.rank_quotes().into_iter().map(|quote| quote.into_candidate(order, &order_values));
        Ok(Match {
            winner: candidates.next().ok_or(self.get_no_match_reason())?,
            rivals: candidates.collect(),
        })
    }
}

/// Returns whether `funding`, the totals of `inputs`, covers `required_amounts`.
pub(crate) fn is_funded(
    inputs: &[vireo_protocol::InputNote],
    funding: &[Opening],
    required_amounts: &[(AssetId, u64)],
) -> bool {
    let assets = list_input_assets(inputs);
    required_amounts.iter().all(|(asset, amount)| {
        assets
            .iter()
            .zip(funding)
            .any(|(funded, total)| funded == asset && total.value >= i128::from(*amount))
    })
}
