//! The auction rule, as a pure function of signed messages. It reads no clock.
//!
//! 1. Every named dealer has a response, or is in the client's waiver.
//! 2. The eligible quotes are ranked, and those with a shortfall are passed over. If none remains, there is no trade.
//! 3. The best one must be funded. The quotes after it are its rivals.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Blinding, Commitment, Opening, PublicKey, Secret, impl_redacted_debug};
use vireo_protocol::{
    AssetId, LineValues, Party, Side, compute_margin, compute_score, limits::MAX_QUOTES_PER_ORDER,
    list_input_assets,
};

use crate::{
    DealerMask, FundedQuote, Order, Quote, QuoteFunding, RankedLine, Request, Response, Waiver,
    derive_cash_openings, derive_limit_openings, derive_request_openings,
    messages::QuotedPrices,
    openings::open_prices,
    ranking::{NetCost, compute_cash, compute_padding_value, hash_tied_blindings, open_scores, pad_scores},
};

/// The input of the rule, and the witness behind its decision.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Auction {
    pub order: Order,
    /// At most one for each named dealer, in ascending order of dealer.
    pub responses: Vec<Response>,
    /// Excuses the dealers without a response.
    pub waiver: Option<Waiver>,
}

/// Why an auction has no trade. It tells the client nothing about a dealer's holdings or prices.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Unmatched {
    /// Every dealer has declined, signed a shortfall, or quoted outside a limit, beyond the input notes or for too short a time.
    NoTrade,
    /// No quote can trade, and a named dealer has timed out or is waived.
    Timeout,
    /// The order names two venues, and a dealer has declined to this one only. The other may have a better quote.
    PathDeclined,
}

impl_redacted_debug!(Unmatched);

/// Why the rule gives no [`Match`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NoWinner {
    /// A dealer has neither responded nor been waived, or a cancelled auction has a response.
    Incomplete,
    /// The best quote without a shortfall lacks its funding.
    Unfunded,
    /// The only case that a venue may report as a result.
    Unmatched(Unmatched),
}

/// The winning quote with the openings of its trade.
pub struct Candidate<'a> {
    pub quote: &'a FundedQuote,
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
        let FundedQuote { authorization, terms } = self.winner.quote;
        let winner = (authorization.body.dealer, &terms.prices, compute_score(&self.winner.lines).1.blinding);
        let rivals = self.rivals.iter().map(|&(quote, blinding)| (quote.dealer, &quote.prices, blinding));
        ([winner].into_iter().chain(rivals))
            .map(|(dealer, prices, blinding)| QuotedPrices {
                dealer,
                prices: prices.clone(),
                score_blinding: Some(blinding),
            })
            .collect()
    }

    /// Returns the side by which the decision ranks, and the opening of each of its scores: the winner's, then the
    /// rivals' and the padding.
    pub fn open_scores(&self) -> (Side, Vec<Opening>) {
        let Order { request, terms } = self.order;
        let (side, mut scores) = if let ([line], []) = (&self.winner.lines[..], &terms.currency_values[..]) {
            let rivals = self.rivals.iter().map(|&(quote, blinding)| Opening::new(quote.prices[0], blinding));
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

    /// Returns the commitment of the first score of [`Self::open_scores`], if the funded quote holds it.
    pub fn find_signed_score(&self) -> Option<Commitment> {
        self.winner.quote.authorization.body.prices.as_array().map(|&[price]| price)
    }
}

impl Request {
    /// Returns the earliest award deadline with which a quote can win a correct client's attempt.
    pub fn compute_min_quote_expiry_ms(&self) -> u64 {
        let expiry_ms = self.authorization.body.expiry_ms;
        let full_expiry_ms = expiry_ms.saturating_add(self.terms.expiry_reduction_ms.into());
        let margin_ms = crate::timing::ATTEMPT_MARGIN_MS - crate::timing::REQUIRED_QUOTE_MARGIN_MS
            + u64::from(self.terms.quote_expiry_reduction_ms);
        full_expiry_ms.saturating_sub(margin_ms).min(expiry_ms)
    }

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

/// A quote that the client could trade on, with the cash of each line.
struct EligibleQuote<'a> {
    quote: &'a Quote,
    funding: Option<&'a QuoteFunding>,
    cash: Vec<u64>,
}

impl<'a> EligibleQuote<'a> {
    /// Returns `None` unless `response` is a firm quote within every limit of `order` and, unless that is netted, its input notes.
    fn new(order: &Order, response: &'a Response) -> Option<Self> {
        let (authorization, terms, quote) = (order.get_authorization(), &order.terms, response.as_quote()?);
        let cash = order.request.compute_cash(&quote.prices)?;
        let has_every_line = [authorization.lines.len(), order.request.terms.lines.len(), terms.limits.len()]
            == [quote.prices.len(); 3];
        let is_within_limits = (authorization.lines.iter().zip(&quote.prices).zip(&terms.limits)).all(
            |((line, &price), &limit)| compute_margin(line.assets.side, i128::from(price), limit.into()) >= 0,
        );
        let is_eligible = has_every_line
            && !cash.is_empty()
            && order.is_firm(quote.award_deadline_ms)
            && is_within_limits
            && (authorization.is_netted
                || is_funded(
                    &authorization.inputs,
                    &terms.funding,
                    &order.request.sum_legs(Party::Client, &cash),
                ));
        is_eligible.then_some(Self { quote, funding: response.get_funding(), cash })
    }
}

impl Order {
    /// Returns whether a response with `award_deadline_ms` lasts as long as this order requires.
    pub fn is_firm(&self, award_deadline_ms: u64) -> bool {
        award_deadline_ms >= self.terms.min_quote_expiry_ms.min(self.get_authorization().expiry_ms)
    }
}

impl Auction {
    pub fn is_cancelled(&self) -> bool {
        self.waiver.is_some_and(|waiver| waiver.is_cancellation())
    }

    /// The responses must be in ascending order of dealer.
    pub fn find_response(&self, dealer: &PublicKey) -> Option<&Response> {
        let index = self.responses.binary_search_by(|response| response.get_dealer().cmp(dealer));
        index.ok().map(|index| &self.responses[index])
    }

    /// Returns whether the client could trade on one of the quotes so far.
    pub fn has_eligible_quote(&self) -> bool {
        self.responses.iter().any(|response| EligibleQuote::new(&self.order, response).is_some())
    }

    /// Returns the named dealers that have neither responded nor been waived.
    pub fn get_missing_dealers(&self) -> DealerMask {
        let (terms, waived) = (&self.order.terms, self.waiver.map_or(0, |waiver| waiver.dealers));
        let named =
            (0..terms.dealers.len().min(MAX_QUOTES_PER_ORDER)).map(|index| 1 << index).sum::<DealerMask>();
        let responded = self.responses.iter().map(|response| terms.get_dealer_mask(response.get_dealer()));
        responded.fold(named & !waived, |missing, mask| missing & !mask)
    }

    /// Applies the whole rule to an auction that a [`crate::Verifier`] has accepted.
    pub fn select_winner(&self) -> Result<Match<'_>, NoWinner> {
        create_matches(&[CompleteAuction::new(self).ok_or(NoWinner::Incomplete)?]).remove(0)
    }
}

/// An auction that satisfies rule 1, with its ranking.
pub struct CompleteAuction<'a> {
    auction: &'a Auction,
    /// Best first. An exact tie goes to the lowest dealer key.
    quotes: Vec<EligibleQuote<'a>>,
    /// The number of `quotes`, from the first, that have a shortfall.
    shortfall_count: usize,
}

impl<'a> CompleteAuction<'a> {
    pub fn new(auction: &'a Auction) -> Option<Self> {
        if auction.get_missing_dealers() != 0 || (auction.is_cancelled() && !auction.responses.is_empty()) {
            return None;
        }
        let (order, mut complete) =
            (&auction.order, Self { auction, quotes: Vec::new(), shortfall_count: 0 });
        if !complete.is_path_declined() {
            complete
                .quotes
                .extend(auction.responses.iter().filter_map(|response| EligibleQuote::new(order, response)));
            complete
                .quotes
                .sort_by_cached_key(|eligible| compute_rank(order, &eligible.quote.prices, &eligible.cash));
            let is_shortfall =
                |eligible: &&EligibleQuote| matches!(eligible.funding, Some(QuoteFunding::Shortfall(_)));
            complete.shortfall_count = complete.quotes.iter().take_while(is_shortfall).count();
        }
        Some(complete)
    }

    /// Returns the quote to award: the best one without a shortfall.
    pub fn find_best_quote(&self) -> Option<&'a Quote> {
        self.quotes.get(self.shortfall_count).map(|eligible| eligible.quote)
    }

    /// Returns whether [`Self::find_best_quote`] is funded.
    pub fn has_winner(&self) -> bool {
        self.get_ranking().is_ok()
    }

    /// Returns the dealers that rank before [`Self::find_best_quote`], and have signed a shortfall.
    pub fn list_shortfalls(&self) -> impl Iterator<Item = PublicKey> {
        self.quotes[..self.shortfall_count].iter().map(|eligible| eligible.quote.dealer)
    }

    /// Returns what the client is told if the auction has no trade.
    pub fn get_no_match_reason(&self) -> Unmatched {
        let Auction { order, responses, .. } = self.auction;
        let is_answered =
            responses.len() == order.terms.dealers.len() && !responses.iter().any(Response::is_timeout);
        match (self.is_path_declined(), is_answered) {
            (true, _) => Unmatched::PathDeclined,
            (false, true) => Unmatched::NoTrade,
            (false, false) => Unmatched::Timeout,
        }
    }

    fn is_path_declined(&self) -> bool {
        self.auction.order.get_authorization().venues.len() > 1
            && self.auction.responses.iter().any(|response| matches!(response, Response::VenueDecline { .. }))
    }

    /// Returns the winner's funding, and the winning quote followed by its rivals.
    fn get_ranking(&self) -> Result<(&'a FundedQuote, &[EligibleQuote<'a>]), NoWinner> {
        let quotes = &self.quotes[self.shortfall_count..];
        match quotes.first().map(|winner| winner.funding) {
            None => Err(NoWinner::Unmatched(self.get_no_match_reason())),
            Some(Some(QuoteFunding::Funded(funded))) => Ok((funded, quotes)),
            Some(_) => Err(NoWinner::Unfunded),
        }
    }
}

/// Returns those of the ranked `quotes` whose cash needs an opening: the winner, and every quote of a package.
fn select_cash_quotes<'a, 'b>(quotes: &'b [EligibleQuote<'a>]) -> &'b [EligibleQuote<'a>] {
    if quotes[0].cash.len() == 1 { &quotes[..1] } else { quotes }
}

/// Applies rules 2 and 3 to each of `auctions`, deriving each kind of opening together.
pub fn create_matches<'a>(auctions: &[CompleteAuction<'a>]) -> Vec<Result<Match<'a>, NoWinner>> {
    let matches = || {
        (auctions.iter())
            .filter_map(|complete| Some((&complete.auction.order, complete.get_ranking().ok()?.1)))
    };
    let cash_quotes: Vec<_> = matches()
        .flat_map(|(order, quotes)| select_cash_quotes(quotes).iter().map(move |eligible| (order, eligible)))
        .collect();
    let trade_secrets = Secret::derive_secrets(
        "vireo/trade-secret",
        (cash_quotes.iter())
            .map(|(order, eligible)| (&order.terms.client_secret, &eligible.quote.dealer_secret)),
    );
    let cash_lines = cash_quotes.iter().zip(&trade_secrets).flat_map(|((_, eligible), secret)| {
        eligible.cash.iter().enumerate().map(move |(index, &cash)| (secret, index, cash.into()))
    });
    let cash = derive_cash_openings(cash_lines);
    let requests = derive_request_openings(matches().map(|(order, _)| &order.request.terms));
    let limits = derive_limit_openings(matches().map(|(order, _)| &order.terms));
    let quotes = matches().flat_map(|(_, quotes)| quotes).map(|eligible| eligible.quote);
    let prices = open_prices(quotes.map(|quote| (&quote.dealer_secret, &quote.prices)));

    let (mut cash, mut prices) = (cash.into_iter(), prices.into_iter());
    let (mut trade_secrets, mut line_range) = (trade_secrets.into_iter(), 0..0);
    let create_match = |complete: &CompleteAuction<'a>| {
        let ((funded, quotes), order) = (complete.get_ranking()?, &complete.auction.order);
        let signed_lines = &order.get_authorization().lines;
        line_range = line_range.end..line_range.end + signed_lines.len();
        let mut open_lines = |prices: &mut std::vec::IntoIter<Opening>| {
            let lines = line_range.clone().zip(signed_lines.iter()).zip(prices.zip(&mut cash));
            let lines = lines.map(|((index, line), (price, cash))| {
                let (quantity, accrued) = requests[index];
                LineValues { assets: line.assets, quantity, accrued, limit: limits[index], price, cash }
            });
            (Vec::from_iter(lines), trade_secrets.next().expect("each quote with cash has a secret"))
        };
        let (lines, trade_secret) = open_lines(&mut prices);
        let open_rival = |rival: &EligibleQuote<'a>| {
            let score = match signed_lines.len() {
                1 => prices.next().expect("each ranked quote has a price"),
                _ => compute_score(&open_lines(&mut prices).0).1,
            };
            (rival.quote, score.blinding)
        };
        let rivals = quotes[1..].iter().map(open_rival).collect();
        Ok(Match { order, winner: Candidate { quote: funded, trade_secret, lines }, rivals })
    };
    auctions.iter().map(create_match).collect()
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
