//! Derives the hidden statement of a match. It uses no randomness, so all decision members agree.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Commitment, Digest, Opening, Relation, Secret, commit_all};
use vireo_market::{
    Auction, CurrencyValue, Match, NoWinner, RankedLine, Unmatched, compute_padding_value,
    hash_tied_blindings, messages::QuotedPrices, open_scores, pad_scores,
};
use vireo_protocol::{
    Decision, Party, Ranking, Side, Trade, TradeValues, append_ranking, compute_change, compute_trade_digests,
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
        let (side, quoted) = open_scores(lines, currency_values, quotes)?;
        let (padding_value, mut hashed) = (compute_padding_value(side, quoted[0].value), quoted.clone());
        if currency_values.is_empty() {
            hash_tied_blindings(&mut hashed);
        }
        // Stored decisions may have ties under their quotes' own blindings, and be padded with the winner's value.
        let layouts = [(&hashed, padding_value), (&quoted, padding_value), (&quoted, quoted[0].value)];
        layouts.into_iter().find_map(|(quoted, value)| {
            let mut scores = vec![quoted[0]];
            pad_scores(&mut scores, decision.rivals.len(), value, padding_salt);
            let is_padding =
                |score: &Opening| scores[1..].iter().any(|padding| padding.blinding == score.blinding);
            if quoted[1..].iter().any(is_padding) {
                return None;
            }
            scores.get_mut(..quoted.len())?.copy_from_slice(quoted);
            let (opened, witness) = rank_scores(decision.trade_digest, side, &scores, &commit_all(&scores));
            (opened == *decision).then_some(witness)
        })
    }

    /// Appends the encoding of the winner's opening, and then of each rival's.
    pub fn encode_scores(&self, bytes: &mut Vec<u8>) {
        for score in [&self.winner].into_iter().chain(&self.rivals) {
            score.serialize(bytes).expect("encoding into memory cannot fail");
        }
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
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct DerivedTrade {
    pub trade: Trade,
    pub decision: Decision,
    pub values: TradeValues<Opening>,
    pub witness: RankingWitness,
}

/// Returns the decision and the witness of `scores`, of which the first is the winner's and which open `commitments`.
pub(crate) fn rank_scores(
    trade_digest: Digest,
    side: Side,
    scores: &[Opening],
    commitments: &[Commitment],
) -> (Decision, RankingWitness) {
    let mut indexes: Vec<_> = (1..scores.len()).collect();
    indexes.sort_by_key(|&index| &commitments[index]);
    let (rival_commitments, rivals) =
        indexes.into_iter().map(|index| (commitments[index], scores[index])).unzip();
    let ranking = Ranking { side, winner: commitments[0] };
    (
        Decision { trade_digest, ranking, rivals: rival_commitments },
        RankingWitness { side, winner: scores[0], rivals },
    )
}

/// Applies the auction rule to a verified auction and derives the winner's trade.
///
/// An unverified auction never causes a panic: its result is an error, or a decision that no certificate lists.
pub fn derive_trade(auction: &Auction) -> Result<DerivedTrade, NoWinner> {
    derive_trades(&[&auction.select_winner()?]).remove(0).map_err(NoWinner::Unmatched)
}

/// Derives the trade of each of `matches`, computing all commitments together, and then all digests.
pub fn derive_trades(matches: &[&Match]) -> Vec<Result<DerivedTrade, Unmatched>> {
    let (mut rankings, mut openings) = (Vec::with_capacity(matches.len()), Vec::with_capacity(matches.len()));
    for matched in matches {
        let ((side, scores), commitments) =
            (matched.open_scores(), Vec::from_iter(matched.find_signed_score()));
        openings.extend(&scores[commitments.len()..]);
        openings.extend(matched.winner.lines.iter().map(|line| line.cash));
        rankings.push((side, scores, commitments));
    }
    let (mut computed, mut trades) = (commit_all(&openings).into_iter(), Vec::with_capacity(matches.len()));
    for (matched, (_, scores, commitments)) in matches.iter().zip(&mut rankings) {
        commitments.extend(computed.by_ref().take(scores.len() - commitments.len()));
        trades.push(create_trade(matched, computed.by_ref().take(matched.winner.lines.len()).collect()));
    }
    let trade_digests = compute_trade_digests(&trades);
    (matches.iter().zip(rankings).zip(trades.into_iter().zip(trade_digests)))
        .map(|((matched, (side, scores, commitments)), (trade, trade_digest))| {
            let (decision, witness) = rank_scores(trade_digest, side, &scores, &commitments);
            Ok(DerivedTrade { values: derive_values(matched, &trade)?, trade, decision, witness })
        })
        .collect()
}

fn create_trade(Match { order, winner, .. }: &Match, cash: Vec<Commitment>) -> Trade {
    let get_amount =
        |opening: Opening| opening.get_amount().expect("the auction rule derives openings from u64 amounts");
    let memo = TradeMemo {
        request_secret: order.request.terms.request_secret.clone(),
        trade_secret: winner.trade_secret.clone(),
        lines: (winner.lines.iter())
            .map(|line| LineAmounts {
                quantity: get_amount(line.quantity),
                price: get_amount(line.price),
                cash: get_amount(line.cash),
                settlement_date: order.request.terms.settlement_date,
            })
            .collect(),
    };
    Trade {
        order: order.request.authorization.clone(),
        quote: winner.quote.authorization.clone(),
        cash,
        client_memo: memo.seal(&order.terms.memo_key),
        dealer_memo: memo.seal(&winner.quote.terms.memo_key),
    }
}

fn derive_values(
    Match { order, winner, .. }: &Match,
    trade: &Trade,
) -> Result<TradeValues<Opening>, Unmatched> {
    let derive_change = |party, funding| {
        if trade.order.body.is_netted {
            return Ok(Vec::new());
        }
        compute_change(party, trade.get_inputs(party), funding, &winner.lines).map_err(|_| Unmatched::NoTrade)
    };
    Ok(TradeValues {
        lines: winner.lines.clone(),
        client_change: derive_change(Party::Client, &order.terms.funding)?,
        dealer_change: derive_change(Party::Dealer, &winner.quote.terms.funding)?,
    })
}
