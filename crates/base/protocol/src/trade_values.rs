//! The arithmetic of a trade, written once for the ledger (`T = Point`) and the prover (`T = Opening`).

use std::ops::{Add, Sub};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{
    Commitment, DecodingHint, InvalidCommitment, Point, Product, Relation, decompress_with_hints,
};

use crate::{AssetId, InputNote, LineAssets, OrderLine, Party, Side, Trade, list_input_assets};

/// A commitment or its opening.
pub trait Committed: Copy + Default + Add<Output = Self> + Sub<Output = Self> {}

impl<T: Copy + Default + Add<Output = T> + Sub<Output = T>> Committed for T {}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct LineValues<T> {
    pub assets: LineAssets,
    pub quantity: T,
    pub accrued: T,
    pub limit: T,
    pub price: T,
    pub cash: T,
}

/// Every hidden value of a trade.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct TradeValues<T> {
    pub lines: Vec<LineValues<T>>,
    /// The client's inputs minus its legs, in the order of [`list_input_assets`]. Empty for a netted trade.
    pub client_change: Vec<(AssetId, T)>,
    pub dealer_change: Vec<(AssetId, T)>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TradeError {
    #[error("a trade has {line_count} lines, {price_count} prices and {cash_count} cash commitments")]
    LineCountMismatch { line_count: usize, price_count: usize, cash_count: usize },
    #[error("the {payer:?} delivers asset {asset} but has no input note of it")]
    MissingInput { payer: Party, asset: AssetId },
    #[error(transparent)]
    InvalidCommitment(#[from] InvalidCommitment),
}

/// Returns `funding` (the total of `inputs` for each asset) minus the legs that `payer` delivers.
pub fn compute_change<T: Committed>(
    payer: Party,
    inputs: &[InputNote],
    funding: &[T],
    lines: &[LineValues<T>],
) -> Result<Vec<(AssetId, T)>, TradeError> {
    subtract_legs(payer, list_input_assets(inputs).into_iter().zip(funding.iter().copied()).collect(), lines)
}

fn subtract_legs<T: Committed>(
    payer: Party,
    mut change: Vec<(AssetId, T)>,
    lines: &[LineValues<T>],
) -> Result<Vec<(AssetId, T)>, TradeError> {
    for line in lines {
        let (asset, amount) = line.assets.select_leg(payer, line.quantity, line.cash);
        let entry = change.iter_mut().find(|(input_asset, _)| *input_asset == asset);
        let (_, balance) = entry.ok_or(TradeError::MissingInput { payer, asset })?;
        *balance = *balance - amount;
    }
    Ok(change)
}

/// Returns the score with which evidence compares the rivals' scores, and the side that says which direction is better.
///
/// For one line it is the price. For a package it is the net cash that the client pays in the currency of the
/// first line, which ranks like a buyer's price.
///
/// # Panics
///
/// If `lines` is empty.
pub fn compute_score<T: Committed>(lines: &[LineValues<T>]) -> (Side, T) {
    if let [line] = lines {
        return (line.assets.side, line.price);
    }
    let currency = lines[0].assets.cash_asset;
    let ranked_lines = lines.iter().filter(|line| line.assets.cash_asset == currency);
    let net_cash = ranked_lines.fold(T::default(), |total, line| match line.assets.side {
        Side::Buy => total + line.cash,
        Side::Sell => total - line.cash,
    });
    (Side::Buy, net_cash)
}

/// Returns how much better `value` is than `bound` for a client on `side`. It is negative if `value` is worse.
pub fn compute_margin<T: Committed>(side: Side, value: T, bound: T) -> T {
    match side {
        Side::Buy => bound - value,
        Side::Sell => value - bound,
    }
}

impl<T: Committed> TradeValues<T> {
    /// Returns the client's change, then the dealer's.
    pub fn list_change(&self) -> impl Iterator<Item = T> {
        self.client_change.iter().chain(&self.dealer_change).map(|(_, change)| *change)
    }

    /// Appends what the ledger requires of every trade: exact cash, a price within the limit, and no
    /// negative leg or change. Balance holds by construction, because change is inputs minus legs.
    pub fn append_to(&self, rules: crate::Rules, relation: &mut Relation<T>) {
        for line in &self.lines {
            let [quantity, price, cash, fourth] = std::array::from_fn(|index| relation.values.len() + index);
            let limit_margin = compute_margin(line.assets.side, line.price, line.limit);
            if !rules.allows_negative_accrued() {
                relation.values.extend([line.quantity, line.price, line.cash, line.accrued, limit_margin]);
                relation.products.push(Product { quantity, price, cash, accrued: fourth });
                continue;
            }
            // The range is on the principal instead of the accrued interest. All products share one zero.
            relation.values.extend([
                line.quantity,
                line.price,
                line.cash,
                line.cash - line.accrued,
                limit_margin,
            ]);
            let zero = relation.products.first().map_or(relation.values.len(), |product| product.accrued);
            relation.values.extend(relation.products.is_empty().then(T::default));
            relation.products.push(Product { quantity, price, cash: fourth, accrued: zero });
        }
        relation.values.extend(self.list_change());
    }
}

/// The values of a trade that [`decompress_trades`] decodes. The others are the identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecodedValues {
    All,
    LegsAndChange,
}

impl Trade {
    pub fn decompress_values(&self) -> Result<TradeValues<Point>, TradeError> {
        Ok(decompress_trades([self].into_iter(), DecodedValues::All, &[])?.remove(0))
    }

    /// Appends the commitments in the order in which [`Self::read_values`] takes their points.
    fn append_commitments(
        &self,
        decoded: DecodedValues,
        commitments: &mut Vec<Commitment>,
    ) -> Result<(), TradeError> {
        let (lines, prices) = (&self.order.body.lines, &self.quote.body.prices);
        if prices.len() != lines.len() || self.cash.len() != lines.len() {
            return Err(TradeError::LineCountMismatch {
                line_count: lines.len(),
                price_count: prices.len(),
                cash_count: self.cash.len(),
            });
        }
        for ((line, &price), &cash) in lines.iter().zip(prices).zip(&self.cash) {
            commitments.extend([line.quantity, cash]);
            if decoded == DecodedValues::All {
                commitments.extend([line.accrued, line.limit, price]);
            }
        }
        for party in Party::ALL {
            commitments.extend(self.get_inputs(party).iter().map(|input| input.commitment));
        }
        Ok(())
    }

    /// Takes the trade's points from the front of `points`.
    fn read_values(
        &self,
        decoded: DecodedValues,
        points: &mut &[Point],
    ) -> Result<TradeValues<Point>, TradeError> {
        let mut take_points = |count| points.split_off(..count).expect("each commitment has a point");
        let read_line = |line: &OrderLine| {
            let line_points = take_points(if decoded == DecodedValues::All { 5 } else { 2 });
            let [quantity, cash, accrued, limit, price] =
                std::array::from_fn(|index| line_points.get(index).copied().unwrap_or_default());
            LineValues { assets: line.assets, quantity, accrued, limit, price, cash }
        };
        let lines: Vec<_> = self.order.body.lines.iter().map(read_line).collect();
        let [client_change, dealer_change] = Party::ALL.map(|party| {
            let inputs = self.get_inputs(party);
            let mut funding: Vec<(AssetId, Point)> = Vec::with_capacity(1);
            for (input, &point) in inputs.iter().zip(take_points(inputs.len())) {
                match funding.iter_mut().find(|(asset, _)| *asset == input.asset) {
                    Some((_, total)) => *total += point,
                    None => funding.push((input.asset, point)),
                }
            }
            if self.order.body.is_netted { Ok(Vec::new()) } else { subtract_legs(party, funding, &lines) }
        });
        Ok(TradeValues { lines, client_change: client_change?, dealer_change: dealer_change? })
    }
}

/// Lists the commitments that [`decompress_trades`] decodes, in the order of its hints.
pub(crate) fn list_commitments<'a>(
    mut trades: impl Iterator<Item = &'a Trade>,
    decoded: DecodedValues,
) -> Result<Vec<Commitment>, TradeError> {
    let mut commitments = Vec::with_capacity(12 * trades.size_hint().0);
    trades.try_for_each(|trade| trade.append_commitments(decoded, &mut commitments))?;
    Ok(commitments)
}

/// Decodes the commitments of `trades` together, and derives their change. Fails if any trade is malformed.
pub fn decompress_trades<'a>(
    trades: impl Iterator<Item = &'a Trade> + Clone,
    decoded: DecodedValues,
    hints: &[DecodingHint],
) -> Result<Vec<TradeValues<Point>>, TradeError> {
    let points = decompress_with_hints(&list_commitments(trades.clone(), decoded)?, hints)?;
    let mut unread_points = &points[..];
    trades.map(|trade| trade.read_values(decoded, &mut unread_points)).collect()
}
