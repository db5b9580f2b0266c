//! Derives the hidden statement of a match. It uses no randomness, so all decision members agree.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Commitment, Opening, Relation, Secret};
use vireo_market::{
    Auction, CurrencyValue, Match, Order, RankedLine, Unmatched, messages::QuotedPrices, open_scores,
    pad_scores,
};
use vireo_protocol::{
    Decision, Party, Ranking, Side, Trade, TradeValues, append_ranking, compute_change,
    limits::MAX_QUOTES_PER_ORDER,
};

use crate::{LineAmounts, TradeMemo};

/// The openings of a decision's ranking: all that is needed to defend its claim.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RankingWitness {
    pub side: Side,
    pub winner: Opening,
    /// In the order of [`Decision::rivals`].
    pub rivals: Vec<Opening>,
}

impl RankingWitness {
    /// Returns `None` unless `quotes`, of which the first is the winner, are exactly those that `decision` ranks.
    pub fn open(
        decision: &Decision,
        lines: &[RankedLine],
        currency_values: &[CurrencyValue],
        quotes: &[QuotedPrices],
        padding_salt: &Secret,
    ) -> Option<Self> {
        let (side, mut rivals) = open_scores(lines, currency_values, quotes)?;
        pad_scores(&mut rivals, decision.rivals.len(), padding_salt);
        let winner = rivals.remove(0);
        let mut rivals: Vec<_> = rivals.into_iter().map(|rival| (rival.commit(), rival)).collect();
        rivals.sort_by_key(|(commitment, _)| *commitment);
        let (commitments, rivals): (Vec<_>, _) = rivals.into_iter().unzip();
        (Ranking { side, winner: winner.commit() } == decision.ranking && commitments == decision.rivals)
            .then_some(Self { side, winner, rivals })
    }

    pub fn is_winner_best(&self) -> bool {
        let mut relation = Relation::default();
        self.append_to(&mut relation);
        relation.check().is_ok()
    }

    pub fn append_to(&self, relation: &mut Relation<Opening>) {
        append_ranking(relation, self.side, self.winner, self.rivals.iter().copied());
    }
}

/// A match as the ledger will see it, with the openings that prove it.
#[derive(Clone, Debug)]
pub struct DerivedTrade {
    pub trade: Trade,
    pub decision: Decision,
    pub values: TradeValues<Opening>,
    pub witness: RankingWitness,
}

/// Returns the ranking, the rivals' commitments and their witness, without deriving the trade.
pub fn derive_ranking(order: &Order, matched: &Match) -> (Ranking, Vec<Commitment>, RankingWitness) {
    let (lines, quotes) = (order.request.list_ranked_lines(), matched.list_ranked_prices());
    let (side, mut openings) = open_scores(&lines, &order.terms.currency_values, &quotes)
        .expect("the auction rule ranks only quotes that price every line");
    let rival_count = order.terms.dealers.len().saturating_sub(1).min(MAX_QUOTES_PER_ORDER);
    pad_scores(&mut openings, rival_count, &order.terms.derive_padding_salt());
    let mut candidates = [&matched.winner].into_iter().chain(&matched.rivals);
    let commit_score = |score: Opening| match candidates
        .next()
        .map(|candidate| &candidate.quote.authorization.body.prices[..])
    {
        Some(&[price]) => (price, score),
        _ => (score.commit(), score),
    };
    let mut scores: Vec<_> = openings.into_iter().map(commit_score).collect();
    let (winner_commitment, winner) = scores.remove(0);
    scores.sort_by_key(|(commitment, _)| *commitment);
    let (rival_commitments, rivals) = scores.into_iter().unzip();
    (Ranking { side, winner: winner_commitment }, rival_commitments, RankingWitness { side, winner, rivals })
}

/// Applies the auction rule to a verified auction and derives the winner's trade.
///
/// An unverified auction never causes a panic: its result is an error, or a decision that no certificate lists.
pub fn derive_trade(auction: &Auction) -> Result<DerivedTrade, Unmatched> {
    let matched = auction.select_winner()?;
    let cash = matched.winner.lines.iter().map(|line| line.cash.commit()).collect();
    derive_matched_trade(&auction.order, &matched, cash)
}

/// Derives the trade of `matched`. The caller must establish that `cash` commits to the cash of each line.
pub fn derive_matched_trade(
    order: &Order,
    matched: &Match,
    cash: Vec<Commitment>,
) -> Result<DerivedTrade, Unmatched> {
    let winner = &matched.winner;
    let (quote, lines) = (winner.quote, winner.lines.clone());
    let get_amount =
        |opening: Opening| opening.get_amount().expect("the auction rule derives openings from u64 amounts");
    let memo = TradeMemo {
        request_secret: order.request.terms.request_secret.clone(),
        trade_secret: winner.trade_secret.clone(),
        lines: (lines.iter())
            .map(|line| LineAmounts {
                quantity: get_amount(line.quantity),
                price: get_amount(line.price),
                cash: get_amount(line.cash),
                settlement_date: order.request.terms.settlement_date,
            })
            .collect(),
    };
    let trade = Trade {
        order: order.request.authorization.clone(),
        quote: quote.authorization.clone(),
        cash,
        client_memo: memo.seal(&order.terms.memo_key),
        dealer_memo: memo.seal(&quote.terms.memo_key),
    };
    let derive_change = |party, funding| {
        compute_change(party, trade.get_inputs(party), funding, &lines).map_err(|_| Unmatched::NoTrade)
    };
    let client_change = derive_change(Party::Client, &order.terms.funding)?;
    let dealer_change = derive_change(Party::Dealer, &quote.terms.funding)?;
    let (ranking, rivals, witness) = derive_ranking(order, matched);
    let decision = Decision { trade_digest: trade.compute_digest(), ranking, rivals };
    Ok(DerivedTrade { trade, decision, values: TradeValues { lines, client_change, dealer_change }, witness })
}
