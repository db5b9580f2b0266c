//! The auction rule, as a pure function of an order and its responses.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Blinding, Commitment, Opening, Secret, impl_redacted_debug};
use vireo_protocol::{
    AssetId, LineValues, Party, Side, compute_margin, compute_score, limits::MAX_QUOTES_PER_ORDER,
    list_input_assets,
};

use crate::{
    Order, Quote, RankedLine, Request, Response, derive_cash_openings, derive_limit_openings,
    derive_price_openings, derive_request_openings,
    messages::QuotedPrices,
    ranking::{NetCost, compute_cash, compute_padding_value, hash_tied_blindings, open_scores, pad_scores},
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
    /// The order names two venues, and a dealer has declined to this one only. The other may have a better quote.
    PathDeclined,
}

impl_redacted_debug!(Unmatched);

/// A quote with the openings of the trade that it would make.
pub struct Candidate<'a> {
    pub quote: &'a Quote,
    /// Determines the blindings of the cash: see [`derive_cash_openings`].
    pub trade_secret: Secret,
    pub lines: Vec<LineValues<Opening>>,
}

pub struct Match<'a> {
    pub order: &'a Order,
    pub winner: Candidate<'a>,
    /// The other quotes that the client could have traded on, best first, each with the blinding of its score.
    pub rivals: Vec<(&'a Quote, Blinding)>,
}

impl Match<'_> {
    /// Returns the winning quote, then its rivals best first.
    pub fn list_ranked_prices(&self) -> Vec<QuotedPrices> {
        let winner = (self.winner.quote, compute_score(&self.winner.lines).1.blinding);
        ([&winner].into_iter().chain(&self.rivals))
            .map(|&(quote, blinding)| QuotedPrices {
                dealer: quote.authorization.body.dealer,
                prices: quote.terms.prices.clone(),
                score_blinding: Some(blinding),
            })
            .collect()
    }

    /// Returns the side by which the decision ranks, and the opening of each of its scores: the winner's, then the
    /// rivals' and the padding.
    pub fn open_scores(&self) -> (Side, Vec<Opening>) {
        let Order { request, terms } = self.order;
        let (side, mut scores) = if let ([line], []) = (&self.winner.lines[..], &terms.currency_values[..]) {
            let rivals =
                self.rivals.iter().map(|&(quote, blinding)| Opening::new(quote.terms.prices[0], blinding));
            (line.assets.side, [line.price].into_iter().chain(rivals).collect())
        } else {
            open_scores(&request.list_ranked_lines(), &terms.currency_values, &self.list_ranked_prices())
                .expect("the auction rule ranks only quotes that price every line")
        };
        if terms.currency_values.is_empty() {
            hash_tied_blindings(&mut scores);
        }
        let rival_count = terms.dealers.len().saturating_sub(1).min(MAX_QUOTES_PER_ORDER);
        if self.rivals.len() < rival_count {
            let value = compute_padding_value(side, scores[0].value);
            pad_scores(&mut scores, rival_count, value, &terms.derive_padding_salt());
        }
        (side, scores)
    }

    /// Returns the commitments of the first scores of [`Self::open_scores`], as far as the quotes hold them.
    pub fn list_signed_scores(&self) -> Vec<Commitment> {
        let rivals = self.rivals.iter().map(|(quote, _)| *quote);
        let untied_rivals = rivals.take_while(|quote| quote.terms.prices != self.winner.quote.terms.prices);
        let quotes = [self.winner.quote].into_iter().chain(untied_rivals);
        quotes.map_while(|quote| quote.authorization.body.prices.as_array().map(|&[price]| price)).collect()
    }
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

/// Returns a key that is lowest for the best quote: a package's net cost, then the price line by line.
fn compute_rank(order: &Order, prices: &[u64], cash: &[u64]) -> (NetCost, Vec<i128>) {
    let sides = order.get_authorization().lines.iter().map(|line| line.assets.side);
    let legs = sides.clone().zip(cash.iter().map(|&cash| cash.into()));
    let prices = sides.zip(prices).map(|(side, &price)| -compute_margin(side, i128::from(price), 0));
    (NetCost::new(legs, &order.terms.currency_values), prices.collect())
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
        let is_complete = [authorization.lines.len(), order.request.terms.lines.len(), terms.limits.len()]
            == [prices.len(); 3];
        let is_firm =
            quote.authorization.body.expiry_ms >= terms.min_quote_expiry_ms.min(authorization.expiry_ms);
        let is_within_limits =
            (authorization.lines.iter().zip(prices).zip(&terms.limits)).all(|((line, &price), &limit)| {
                compute_margin(line.assets.side, i128::from(price), limit.into()) >= 0
            });
        (is_complete && !cash.is_empty() && is_firm && is_within_limits).then_some(Self { quote, cash })
    }

    fn compute_rank(&self, order: &Order) -> (NetCost, Vec<i128>) {
        compute_rank(order, &self.quote.terms.prices, &self.cash)
    }

    fn is_affordable(&self, order: &Order) -> bool {
        let legs = order.request.sum_legs(Party::Client, &self.cash);
        is_funded(&order.get_authorization().inputs, &order.terms.funding, &legs)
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
        match (self.is_path_declined(), is_answered) {
            (true, _) => Unmatched::PathDeclined,
            (false, true) => Unmatched::NoTrade,
            (false, false) => Unmatched::Timeout,
        }
    }

    fn is_path_declined(&self) -> bool {
        self.order.get_authorization().venues.len() > 1
            && self.responses.iter().any(|response| matches!(response, Response::VenueDecline { .. }))
    }

    /// Returns whether there is a winner, and no quote at one of `other_prices` would rank before it.
    pub fn has_winner_no_worse_than<'a>(&self, mut other_prices: impl Iterator<Item = &'a [u64]>) -> bool {
        let order = &self.order;
        self.rank_quotes().first().map(|winner| winner.compute_rank(order)).is_some_and(|winner_rank| {
            other_prices.all(|prices| {
                (order.request.compute_cash(prices))
                    .is_none_or(|cash| winner_rank <= compute_rank(order, prices, &cash))
            })
        })
    }

    /// Returns whether [`Self::select_winner`] finds a winner, without deriving any opening.
    pub fn has_winner(&self) -> bool {
        !self.rank_quotes().is_empty()
    }

    /// Returns the winner and then its rivals, or nothing if there is no winner.
    fn rank_quotes(&self) -> Vec<PricedQuote<'_>> {
        if self.is_path_declined() {
            return Vec::new();
        }
        let (order, quotes) = (&self.order, self.responses.iter().filter_map(Response::as_quote));
        let mut quotes: Vec<_> = quotes.filter_map(|quote| PricedQuote::new(order, quote)).collect();
        quotes.retain(|quote| quote.is_affordable(order));
        quotes.sort_by_cached_key(|quote| quote.compute_rank(order));
        quotes
    }

    /// Applies the auction rule to an auction that a [`crate::Verifier`] has accepted.
    ///
    /// Of the quotes that are within every limit and the client's input notes, and last until `min_quote_expiry_ms`,
    /// the best one wins, unless the result is [`Unmatched::PathDeclined`]. An exact tie goes to the lowest dealer key.
    /// A quote that does not win an auction wins none that has the same responses and more.
    pub fn select_winner(&self) -> Result<Match<'_>, Unmatched> {
        select_winners(&[self]).remove(0)
    }
}

/// Returns those of the ranked `quotes` whose cash needs an opening: the winner, and every quote of a package.
fn select_cash_quotes<'a, 'b>(quotes: &'b [PricedQuote<'a>]) -> &'b [PricedQuote<'a>] {
    if quotes[0].cash.len() == 1 { &quotes[..1] } else { quotes }
}

/// Computes [`Auction::select_winner`] of each of `auctions`, deriving each kind of opening together.
pub fn select_winners<'a>(auctions: &[&'a Auction]) -> Vec<Result<Match<'a>, Unmatched>> {
    let rankings: Vec<_> = auctions.iter().map(|&auction| (auction, auction.rank_quotes())).collect();
    let matches = || {
        let matched = rankings.iter().filter(|(_, quotes)| !quotes.is_empty());
        matched.map(|(auction, quotes)| (&auction.order, quotes))
    };
    let cash_quotes: Vec<_> = matches()
        .flat_map(|(order, quotes)| select_cash_quotes(quotes).iter().map(move |priced| (order, priced)))
        .collect();
    let trade_secrets = Secret::derive_secrets(
        "vireo/trade-secret",
        cash_quotes
            .iter()
            .map(|(order, priced)| (&order.terms.client_secret, &priced.quote.terms.dealer_secret)),
    );
    let cash_lines = cash_quotes.iter().zip(&trade_secrets).flat_map(|((_, priced), secret)| {
        priced.cash.iter().enumerate().map(move |(index, &cash)| (secret, index, cash.into()))
    });
    let cash = derive_cash_openings(cash_lines);
    let requests = derive_request_openings(matches().map(|(order, _)| &order.request.terms));
    let limits = derive_limit_openings(matches().map(|(order, _)| &order.terms));
    let prices =
        derive_price_openings(matches().flat_map(|(_, quotes)| quotes).map(|priced| &priced.quote.terms));

    let (mut cash, mut prices) = (cash.into_iter(), prices.into_iter());
    let (mut trade_secrets, mut line_range) = (trade_secrets.iter(), 0..0);
    let create_match = |(auction, quotes): &(&'a Auction, Vec<PricedQuote<'a>>)| {
        let (winner, rivals) = quotes.split_first()?;
        let signed_lines = &auction.order.get_authorization().lines;
        line_range = line_range.end..line_range.end + signed_lines.len();
        let mut create_candidate = |priced: &PricedQuote<'a>, prices: &mut std::vec::IntoIter<Opening>| {
            let lines = line_range.clone().zip(signed_lines.iter()).zip(prices.zip(&mut cash));
            let lines = lines.map(|((index, line), (price, cash))| {
                let (quantity, accrued) = requests[index];
                LineValues { assets: line.assets, quantity, accrued, limit: limits[index], price, cash }
            });
            Some(Candidate {
                quote: priced.quote,
                lines: lines.collect(),
                trade_secret: trade_secrets.next()?.clone(),
            })
        };
        let winner = create_candidate(winner, &mut prices)?;
        let open_rival = |rival: &PricedQuote<'a>| {
            let score = match signed_lines.len() {
                1 => prices.next()?,
                _ => compute_score(&create_candidate(rival, &mut prices)?.lines).1,
            };
            Some((rival.quote, score.blinding))
        };
        Some(Match {
            order: &auction.order,
            winner,
            rivals: rivals.iter().map(open_rival).collect::<Option<_>>()?,
        })
    };
    (rankings.iter().map(create_match).zip(auctions))
        .map(|(matched, auction)| matched.ok_or_else(|| auction.get_no_match_reason()))
        .collect()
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
