//! The auction rule, as a pure function of an order and its responses.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Opening, Secret, impl_redacted_debug};
use vireo_protocol::{
    AssetId, LineValues, Party, compute_change, compute_margin, compute_score, list_input_assets,
};

use crate::{
    CurrencyValue, Order, Quote, RankedLine, Request, Response,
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

/// Why an auction has no trade.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Unmatched {
    /// No quote is within every limit.
    NoTrade,
    /// The client's input notes do not cover the best quote, which requires these amounts.
    Underfunded { required_amounts: Vec<(AssetId, u64)> },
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
    /// The other quotes that the evidence compares with the winner.
    pub rivals: Vec<Candidate<'a>>,
}

impl Match<'_> {
    /// Returns the winning quote, then its rivals best first.
    pub fn list_ranked_prices(&self) -> Vec<QuotedPrices> {
        ([&self.winner].into_iter().chain(&self.rivals))
            .map(|candidate| {
                describe_quote(candidate.quote, Some(compute_score(&candidate.lines).1.blinding))
            })
            .collect()
    }

    /// Returns [`Self::list_ranked_prices`], then the quotes of `auction` that are not ranked.
    pub fn list_quoted_prices(&self, auction: &Auction) -> Vec<QuotedPrices> {
        let mut quotes = self.list_ranked_prices();
        for quote in auction.responses.iter().filter_map(Response::as_quote) {
            if quotes.iter().all(|listed| listed.dealer != quote.authorization.body.dealer) {
                quotes.push(describe_quote(quote, None));
            }
        }
        quotes
    }
}

fn describe_quote(quote: &Quote, score_blinding: Option<vireo_crypto::Blinding>) -> QuotedPrices {
    QuotedPrices {
        dealer: quote.authorization.body.dealer,
        prices: quote.terms.prices.clone(),
        score_blinding,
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

impl<'a> Candidate<'a> {
    fn new(order: &Order, quote: &'a Quote, order_values: &[LineValues<Opening>]) -> Option<Self> {
        let trade_secret =
            order.terms.client_secret.derive_secret("vireo/trade-secret", &quote.terms.dealer_secret);
        let cash = order.request.compute_cash(&quote.terms.prices)?;
        let priced_lines = order_values.iter().zip(quote.terms.list_price_openings()).zip(cash).enumerate();
        let lines = priced_lines
            .map(|(index, ((line, price), cash))| LineValues {
                price,
                cash: derive_cash_opening(&trade_secret, index, cash),
                ..*line
            })
            .collect::<Vec<_>>();
        let is_complete =
            [order.get_authorization().lines.len(), quote.terms.prices.len()] == [lines.len(); 2];
        (is_complete && !lines.is_empty()).then_some(Self { quote, trade_secret, lines })
    }

    fn is_within_limits(&self) -> bool {
        self.lines
            .iter()
            .all(|line| compute_margin(line.assets.side, line.price.value, line.limit.value) >= 0)
    }

    /// Returns a key that is lowest for the best quote: a package's net cost, then the price line by line.
    fn compute_rank(&self, currency_values: &[CurrencyValue]) -> (NetCost, Vec<i128>) {
        let legs = self.lines.iter().map(|line| (line.assets.side, line.cash.value));
        let prices = self.lines.iter().map(|line| -compute_margin(line.assets.side, line.price.value, 0));
        (NetCost::new(legs, currency_values), prices.collect())
    }
}

impl Auction {
    /// Returns whether every named dealer has responded, which allows closing before the timeout.
    pub fn is_complete(&self) -> bool {
        self.responses.len() == self.order.terms.dealers.len()
    }

    /// Applies the auction rule to an auction that a [`crate::Verifier`] has accepted.
    ///
    /// The best quote within every limit wins, and an exact tie goes to the lowest dealer key.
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
        let quotes = self.responses.iter().filter_map(Response::as_quote);
        let mut candidates: Vec<_> =
            quotes.filter_map(|quote| Candidate::new(order, quote, &order_values)).collect();
        // A single line keeps its quotes beyond the limit, so that the evidence does not count those within it.
        if order_values.len() > 1 {
            candidates.retain(Candidate::is_within_limits);
        }
        candidates.sort_by_cached_key(|candidate| candidate.compute_rank(&order.terms.currency_values));
        if !candidates.first().is_some_and(Candidate::is_within_limits) {
            return Err(if self.is_complete() { Unmatched::NoTrade } else { Unmatched::Timeout });
        }
        let winner = candidates.remove(0);
        let change =
            compute_change(Party::Client, &authorization.inputs, &order.terms.funding, &winner.lines);
        if !change.is_ok_and(|change| change.iter().all(|(_, opening)| opening.value >= 0)) {
            let cash: Vec<u64> = winner.lines.iter().filter_map(|line| line.cash.get_amount()).collect();
            return Err(Unmatched::Underfunded {
                required_amounts: order.request.sum_legs(Party::Client, &cash),
            });
        }
        Ok(Match { winner, rivals: candidates })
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
