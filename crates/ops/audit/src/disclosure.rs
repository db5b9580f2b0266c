//! One trade opened to a third party. Its secrets open no other trade, no change note and no price limit.

use std::{ops::RangeInclusive, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Opening, PublicKey, Secret, SignatureBatch, impl_redacted_debug};
use vireo_market::{
    CurrencyValue, Market, MemoKey, RankedLine, compute_padding_value, compute_price_range,
    messages::{MatchNotice, QuotedPrices},
    open_scores,
};
use vireo_protocol::{
    Configuration, DecisionCertificate, Event, Mode, Party, ProvedDecision, Ranking, Receipt, ReceiptError,
    TradeEffects, TradeReference,
};
use vireo_prover::{RankingWitness, TradeMemo};
use vireo_reports::{BlockTime, Pricing, TradeLine, TradeState, Viewer};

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
    #[error("the disclosed terms are not those of the trade's memo on the ledger")]
    WrongMemo,
}

/// What a venue told the client of its auction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedAuction {
    pub certificate: DecisionCertificate,
    pub decision: ProvedDecision,
    /// The winner first.
    pub quotes: Vec<QuotedPrices>,
    /// The values at which a package was ranked, one for each line.
    pub currency_values: Vec<CurrencyValue>,
    /// Opens the decision's scores that stand for dealers without a tradable quote.
    pub padding_salt: Secret,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Disclosure {
    /// Of `TradeSettled`, `TradeBooked` or `ClaimAccepted`.
    pub first_receipt: Arc<Receipt>,
    /// Of `ClaimSettled` or `ClaimRejected`.
    pub final_receipt: Option<Arc<Receipt>>,
    pub memo: TradeMemo,
    /// Only a client has it.
    pub auction: Option<CertifiedAuction>,
    /// Encrypts `memo` to the discloser's memo in `first_receipt`, which binds the prices. A file below version 3 has none.
    pub memo_key: Option<MemoKey>,
}

#[derive(Clone, PartialEq, Eq)]
pub struct DisclosedQuote {
    /// The discloser's word: a decision names no loser.
    pub reported_dealer: PublicKey,
    /// The certified price of each line. Empty for a package that was ranked by its first currency alone.
    pub prices: Vec<u64>,
    /// Certified: the price of a single line. For a package, the winner's net cash in the first line's currency, plus
    /// this quote's excess cost over all lines.
    pub score: i128,
    /// If false, the decision has this score, but it may be padding for a dealer without a quote.
    pub is_certified: bool,
}

impl_redacted_debug!(DisclosedQuote);

/// The content of a valid [`Disclosure`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DisclosedTrade {
    pub reference: TradeReference,
    pub mode: Mode,
    pub accepted: BlockTime,
    /// A netted trade is always `Booked`. `Pending` means only that the disclosure has no final receipt.
    pub state: TradeState,
    /// Each has its pricing.
    pub lines: Vec<TradeLine>,
    /// Every quote that the decision lists, the winner first. Empty without an auction.
    pub quotes: Vec<DisclosedQuote>,
    /// Present if nothing commits to the prices: for each line, all that give its cash. Its pricing then has the lowest.
    pub price_ranges: Option<Vec<RangeInclusive<u64>>>,
}

fn get_trade(receipt: &Receipt) -> Option<(&TradeEffects, Option<&Ranking>)> {
    match receipt.get_event() {
        Event::TradeSettled(effects) | Event::TradeBooked(effects) => Some((effects, None)),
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
        let sealed_memo = &effects.get_party(party).memo;
        let memo = TradeMemo::open(sealed_memo, &viewer.viewing_key)?;
        let memo_key = Some(viewer.viewing_key.derive_memo_key(*sealed_memo.0.first_chunk()?));
        Some(Self { first_receipt, final_receipt, memo, auction: None, memo_key })
    }

    fn is_netted(&self) -> bool {
        matches!(self.first_receipt.get_event(), Event::TradeBooked(_))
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
            None if self.is_netted() => TradeState::Booked,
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
        let mut lines = self.open_lines(effects, configuration, market)?;
        let quotes = match &self.auction {
            Some(auction) => {
                auction.verify_decision(configuration, &effects.reference, claim_ranking)?;
                auction.open_quotes(&lines)?
            }
            None => Vec::new(),
        };
        if let Some(memo_key) = &self.memo_key
            && ![&effects.client.memo, &effects.dealer.memo].contains(&&self.memo.seal(memo_key))
        {
            return Err(DisclosureError::WrongMemo);
        }
        let are_prices_exact =
            self.memo_key.is_some() || quotes.first().is_some_and(|winner| !winner.prices.is_empty());
        let price_ranges = (!are_prices_exact)
            .then(|| lines.iter_mut().map(|line| self.widen_price(line, configuration, market)).collect());
        let mode = if claim_ranking.is_some() { Mode::Optimistic } else { Mode::Proven };
        Ok(DisclosedTrade {
            reference: effects.reference,
            mode,
            accepted,
            state,
            lines,
            quotes,
            price_ranges,
        })
    }

    /// Returns the prices that give the cash of `line` under any terms in force, and replaces its own by the lowest.
    fn widen_price(
        &self,
        line: &mut TradeLine,
        configuration: &Configuration,
        market: &Market,
    ) -> RangeInclusive<u64> {
        let instrument = market.get_instrument_by_assets(&line.assets).expect("the line has a valid pricing");
        let versions = market.list_terms_in_force(instrument, configuration, self.first_receipt.get_header());
        let ranges = Vec::from_iter(versions.filter_map(|terms| {
            let accrued = terms.compute_accrued(line.quantity, line.settlement_date).ok()?;
            let principal = line.cash.checked_add_signed(-accrued)?;
            let (price, max_price) = compute_price_range(line.quantity, principal)?.into_inner();
            Some((Pricing { price, principal, accrued }, max_price))
        }));
        line.pricing = ranges.iter().map(|(pricing, _)| *pricing).min_by_key(|pricing| pricing.price);
        let max_price = ranges.iter().map(|(_, max_price)| *max_price).max();
        line.pricing.map_or(0, |pricing| pricing.price)..=max_price.unwrap_or(u64::MAX)
    }

    fn open_lines(
        &self,
        effects: &TradeEffects,
        configuration: &Configuration,
        market: &Market,
    ) -> Result<Vec<TradeLine>, DisclosureError> {
        let commitments =
            self.memo.list_openings().map(|(quantity, cash)| (quantity.commit(), cash.commit()));
        if effects.lines.is_empty()
            || !commitments.eq(effects.lines.iter().map(|legs| (legs.quantity, legs.cash)))
        {
            return Err(DisclosureError::WrongAmounts);
        }
        let lines = effects.lines.iter().zip(&self.memo.lines);
        let lines: Vec<_> = lines
            .map(|(legs, amounts)| TradeLine::from_amounts(market, legs.assets, amounts, self.is_netted()))
            .collect();
        let has_valid_pricing = |line: &TradeLine| {
            let Some((pricing, instrument)) = line.pricing.zip(market.get_instrument_by_assets(&line.assets))
            else {
                return false;
            };
            (market.list_terms_in_force(instrument, configuration, self.first_receipt.get_header())).any(
                |terms| terms.compute_accrued(line.quantity, line.settlement_date) == Ok(pricing.accrued),
            )
        };
        match lines.iter().position(|line| !has_valid_pricing(line)) {
            Some(index) => Err(DisclosureError::WrongPricing { line_number: index + 1 }),
            None => Ok(lines),
        }
    }
}

impl CertifiedAuction {
    /// Keeps those quotes of `notice` that its decision ranks.
    pub fn new(certificate: DecisionCertificate, notice: MatchNotice) -> Self {
        let MatchNotice { decision, mut quotes, currency_values, padding_salt, .. } = notice;
        quotes.retain(|quote| quote.score_blinding.is_some());
        Self { certificate, decision, quotes, currency_values, padding_salt }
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
        let (ranked_lines, traded_prices): (Vec<_>, Vec<_>) = (lines.iter())
            .filter_map(|line| {
                let (assets, quantity, pricing) = (line.assets, line.quantity, line.pricing?);
                Some((RankedLine { assets, quantity, accrued: pricing.accrued }, pricing.price))
            })
            .unzip();
        let (witness, (_, scores)) = RankingWitness::open(
            &self.decision.decision,
            &ranked_lines,
            &self.currency_values,
            &self.quotes,
            &self.padding_salt,
        )
        .zip(open_scores(&ranked_lines, &self.currency_values, &self.quotes))
        .filter(|_| self.quotes[0].prices == traded_prices)
        .ok_or(DisclosureError::WrongQuotes)?;
        if !witness.is_winner_best() {
            return Err(DisclosureError::BetterQuoteLost);
        }
        let are_prices_certified = lines.len() == 1 || !self.currency_values.is_empty();
        let describe_quote = |(quote, score): (&QuotedPrices, Opening)| DisclosedQuote {
            // Only a hashed blinding tells a tie from the padding of a stored decision.
            is_certified: score.value != witness.winner.value
                || !self.currency_values.is_empty()
                || !witness.rivals.contains(&score),
            reported_dealer: quote.dealer,
            prices: if are_prices_certified { quote.prices.clone() } else { Vec::new() },
            score: score.value,
        };
        // A rival at the padding's value cannot be told from a dealer without a quote.
        let padding_value = compute_padding_value(witness.side, witness.winner.value);
        let quotes = self.quotes.iter().zip(scores).map(describe_quote).enumerate();
        Ok(quotes
            .filter(|(index, quote)| *index == 0 || quote.score != padding_value)
            .map(|(_, quote)| quote)
            .collect())
    }
}
