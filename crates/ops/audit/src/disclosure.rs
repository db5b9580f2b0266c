//! One trade opened to a third party. Its secrets open no other trade, no change note and no price limit.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Opening, PublicKey, SignatureBatch, impl_redacted_debug};
use vireo_market::{Market, compute_principal, messages::QuotedPrices};
use vireo_protocol::{
    Configuration, DecisionCertificate, Event, LineValues, Mode, Party, ProvedDecision, Ranking, Receipt,
    ReceiptError, Side, TradeEffects, TradeReference, compute_margin, compute_score,
};
use vireo_prover::TradeMemo;
use vireo_reports::{BlockTime, TradeLine, TradeState, Viewer};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DisclosureError {
    #[error(transparent)]
    Receipt(#[from] ReceiptError),
    #[error("the first receipt is not that of a trade")]
    NotATrade,
    #[error("the final receipt does not end this trade's claim")]
    WrongFinalReceipt,
    #[error("the disclosed amounts do not open the trade's commitments")]
    WrongAmounts,
    #[error(
        "the market file does not list line {line_number}, or its price and accrued interest do not give its net \
         amount; use the market file of the trade's day"
    )]
    WrongPricing { line_number: usize },
    #[error("the venue's decision committee did not certify this decision for this trade")]
    UncertifiedDecision,
    #[error("the disclosed quotes are not exactly those that the decision lists")]
    WrongQuotes,
    #[error("a losing quote was better than the winning one")]
    BetterQuoteLost,
}

/// What a venue told the client of its auction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedAuction {
    pub certificate: DecisionCertificate,
    pub decision: ProvedDecision,
    /// The winner first.
    pub quotes: Vec<QuotedPrices>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Disclosure {
    /// Of `TradeSettled` or `ClaimAccepted`.
    pub first_receipt: Arc<Receipt>,
    /// Of `ClaimSettled` or `ClaimRejected`.
    pub final_receipt: Option<Arc<Receipt>>,
    pub memo: TradeMemo,
    /// Only a client has it.
    pub auction: Option<CertifiedAuction>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct DisclosedQuote {
    /// The discloser's word: a decision names no loser.
    pub reported_dealer: PublicKey,
    /// Certified: the price of a single line, or the net cash that the client pays in a package's first currency.
    pub score: i128,
}

impl_redacted_debug!(DisclosedQuote);

/// The content of a valid [`Disclosure`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DisclosedTrade {
    pub reference: TradeReference,
    pub mode: Mode,
    pub accepted: BlockTime,
    /// `Pending` means only that the disclosure has no final receipt.
    pub state: TradeState,
    /// Each has its pricing.
    pub lines: Vec<TradeLine>,
    /// Every quote that the decision lists, the winner first. Empty without an auction.
    pub quotes: Vec<DisclosedQuote>,
}

fn get_trade(receipt: &Receipt) -> Option<(&TradeEffects, Option<&Ranking>)> {
    match receipt.get_event() {
        Event::TradeSettled(effects) => Some((effects, None)),
        Event::ClaimAccepted { effects, ranking, .. } => Some((effects, Some(ranking))),
        _ => None,
    }
}

impl Disclosure {
    /// Returns a disclosure without an auction, or `None` unless `viewer` can decrypt a memo of `first_receipt`.
    pub fn new(
        viewer: &Viewer,
        first_receipt: Arc<Receipt>,
        final_receipt: Option<Arc<Receipt>>,
    ) -> Option<Self> {
        let (effects, _) = get_trade(&first_receipt)?;
        let party = if effects.reference.client == viewer.account { Party::Client } else { Party::Dealer };
        let memo = TradeMemo::open(&effects.get_party(party).memo, &viewer.viewing_key)?;
        Some(Self { first_receipt, final_receipt, memo, auction: None })
    }

    /// `market` supplies the names and terms of the assets, so the verifier must trust its own copy of it.
    pub fn verify(
        &self,
        configuration: &Configuration,
        market: &Market,
    ) -> Result<DisclosedTrade, DisclosureError> {
        for receipt in [&self.first_receipt].into_iter().chain(&self.final_receipt) {
            receipt.verify(configuration, &mut rand::rng())?;
        }
        let (effects, claim_ranking) = get_trade(&self.first_receipt).ok_or(DisclosureError::NotATrade)?;
        let accepted = BlockTime::from(self.first_receipt.get_header());
        let final_event =
            self.final_receipt.as_ref().map(|receipt| (receipt.get_event(), receipt.get_header().into()));
        let state = match final_event {
            None if claim_ranking.is_none() => TradeState::Settled(accepted),
            None => TradeState::Pending,
            Some((Event::ClaimSettled { reference, .. }, block)) if *reference == effects.reference => {
                TradeState::Settled(block)
            }
            Some((Event::ClaimRejected { reference, .. }, block)) if *reference == effects.reference => {
                TradeState::Rejected(block)
            }
            Some(_) => return Err(DisclosureError::WrongFinalReceipt),
        };
        let lines = self.open_lines(effects, market)?;
        let quotes = match &self.auction {
            Some(auction) => {
                auction.verify_decision(configuration, &effects.reference, claim_ranking)?;
                auction.open_quotes(&lines)?
            }
            None => Vec::new(),
        };
        let mode = if claim_ranking.is_some() { Mode::Optimistic } else { Mode::Proven };
        Ok(DisclosedTrade { reference: effects.reference, mode, accepted, state, lines, quotes })
    }

    fn open_lines(&self, effects: &TradeEffects, market: &Market) -> Result<Vec<TradeLine>, DisclosureError> {
        let commitments =
            self.memo.list_openings().map(|(quantity, cash)| (quantity.commit(), cash.commit()));
        if effects.lines.is_empty()
            || !commitments.eq(effects.lines.iter().map(|legs| (legs.quantity, legs.cash)))
        {
            return Err(DisclosureError::WrongAmounts);
        }
        let lines = effects.lines.iter().zip(&self.memo.lines);
        let lines: Vec<_> =
            lines.map(|(legs, amounts)| TradeLine::new(market, legs.assets, amounts)).collect();
        match lines.iter().position(|line| line.pricing.is_none()) {
            Some(index) => Err(DisclosureError::WrongPricing { line_number: index + 1 }),
            None => Ok(lines),
        }
    }
}

impl CertifiedAuction {
    /// Keeps those of `quotes` that the decision ranks. A package's quote beyond a limit is not among them.
    pub fn new(
        certificate: DecisionCertificate,
        decision: ProvedDecision,
        mut quotes: Vec<QuotedPrices>,
    ) -> Self {
        quotes.retain(|quote| quote.score_blinding.is_some());
        Self { certificate, decision, quotes }
    }

    fn verify_decision(
        &self,
        configuration: &Configuration,
        reference: &TradeReference,
        claim_ranking: Option<&Ranking>,
    ) -> Result<(), DisclosureError> {
        let (decision, mut signatures) = (&self.decision.decision, SignatureBatch::new());
        let is_certified = self.certificate.venue == reference.venue
            && decision.trade_digest == reference.trade_digest
            && claim_ranking.is_none_or(|ranking| *ranking == decision.ranking)
            && self.decision.compute_root() == Some(self.certificate.root)
            && self.certificate.add_signatures(configuration, &mut signatures).is_ok()
            && signatures.verify(&mut rand::rng()).is_ok();
        if is_certified { Ok(()) } else { Err(DisclosureError::UncertifiedDecision) }
    }

    fn open_quotes(&self, lines: &[TradeLine]) -> Result<Vec<DisclosedQuote>, DisclosureError> {
        let decision = &self.decision.decision;
        let open_quote = |quote: &QuotedPrices| {
            let (_, score) = compute_quote_score(lines, &quote.prices)
                .filter(|(side, _)| *side == decision.ranking.side)?;
            let opening = Opening { value: score, blinding: quote.score_blinding? };
            Some((DisclosedQuote { reported_dealer: quote.dealer, score }, opening))
        };
        let opened: Option<(Vec<DisclosedQuote>, Vec<_>)> = self.quotes.iter().map(open_quote).collect();
        let (quotes, mut scores) = opened.ok_or(DisclosureError::WrongQuotes)?;
        vireo_market::pad_scores(&mut scores, decision.rivals.len());
        let mut commitments: Vec<_> = scores.iter().map(Opening::commit).collect();
        let (winner, rivals) = commitments.split_first_mut().ok_or(DisclosureError::WrongQuotes)?;
        rivals.sort_unstable();
        let traded_prices = lines.iter().filter_map(|line| line.pricing).map(|pricing| pricing.price);
        if *winner != decision.ranking.winner
            || *rivals != *decision.rivals
            || !traded_prices.eq(self.quotes[0].prices.iter().copied())
        {
            return Err(DisclosureError::WrongQuotes);
        }
        if quotes.iter().any(|quote| compute_margin(decision.ranking.side, quotes[0].score, quote.score) < 0)
        {
            return Err(DisclosureError::BetterQuoteLost);
        }
        Ok(quotes)
    }
}

/// Returns the score that the non-empty `lines` have at `prices`, as [`compute_score`] defines it.
fn compute_quote_score(lines: &[TradeLine], prices: &[u64]) -> Option<(Side, i128)> {
    let compute_values = |(line, &price): (&TradeLine, &u64)| {
        let accrued = i128::from(line.pricing?.accrued);
        let cash = i128::from(compute_principal(line.quantity, price).ok()?) + accrued;
        let (quantity, price) = (line.quantity.into(), price.into());
        Some(LineValues { assets: line.assets, quantity, accrued, limit: 0, price, cash })
    };
    let values: Vec<_> = lines.iter().zip(prices).map(compute_values).collect::<Option<_>>()?;
    (prices.len() == lines.len()).then(|| compute_score(&values))
}
