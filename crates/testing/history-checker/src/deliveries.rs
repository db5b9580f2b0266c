//! What each account could certainly have delivered while an order was open, according to the ledger.

use std::collections::{BTreeMap, HashMap};

use vireo_crypto::{PRICE_SCALE, PublicKey};
use vireo_protocol::{AssetId, Nullifier, Party, Side};

use crate::{
    Context,
    observations::{Fingerprint, Observations, SentLine, SentOrder, compute_fingerprint},
};

/// A gateway must be able to spend a credit this long after any client first held a receipt of its height.
const CREDIT_DELAY_US: u64 = 2_000_000;
/// A debit without an observed order can have been committed this long before its receipt.
const UNOBSERVED_DEBIT_LEAD_US: u64 = 15_000_000;

/// A change of an account's settled total of one asset.
pub(crate) struct Movement {
    pub account: PublicKey,
    pub asset: AssetId,
    pub amount: i128,
    pub height: u64,
    /// The nullifier of the order or payment.
    pub cause: Nullifier,
}

/// Amounts by the time in microseconds from which they count. [`Self::accumulate`] turns them into running totals.
#[derive(Default)]
struct Series(Vec<(u64, i128)>);

impl Series {
    fn accumulate(&mut self) {
        self.0.sort_unstable();
        let mut total = 0;
        for (_, amount) in &mut self.0 {
            total += *amount;
            *amount = total;
        }
    }

    /// Returns the lowest running total from `start_us` to `end_us`.
    fn find_min_total(&self, start_us: u64, end_us: u64) -> i128 {
        let (earlier, later) = self.0.split_at(self.0.partition_point(|&(time_us, _)| time_us <= start_us));
        let totals = later.iter().take_while(|&&(time_us, _)| time_us <= end_us).map(|&(_, total)| total);
        totals.fold(earlier.last().map_or(0, |&(_, total)| total), i128::min)
    }
}

/// A lower bound on each holding: a credit counts late, and a debit from the submission of its order.
pub(crate) struct Deliveries(HashMap<(Fingerprint, AssetId), Series>);

impl Deliveries {
    pub fn new(observations: &Observations, movements: Vec<Movement>) -> Self {
        let mut receipt_times = BTreeMap::new();
        for (time_us, certificate) in &observations.certificates {
            if receipt_times.last_key_value().is_none_or(|(&height, _)| height < certificate.header.height) {
                receipt_times.insert(certificate.header.height, *time_us);
            }
        }
        let last_us = receipt_times.values().last().copied().unwrap_or(0);
        let mut holdings = HashMap::<_, Series>::new();
        for Movement { account, asset, amount, height, cause } in movements {
            let holding = holdings.entry((compute_fingerprint(&account), asset)).or_default();
            let receipt_us = receipt_times.range(height..).next().map_or(last_us, |(_, &time_us)| time_us);
            let start_us = if height <= observations.opening_height {
                0
            } else if amount > 0 {
                receipt_us + CREDIT_DELAY_US
            } else {
                let sent = observations.orders.get(&cause).and_then(|order| order.sent.as_ref());
                sent.map_or(receipt_us.saturating_sub(UNOBSERVED_DEBIT_LEAD_US), |sent| sent.sent_us)
            };
            holding.0.push((start_us, amount));
        }
        holdings.values_mut().for_each(Series::accumulate);
        Self(holdings)
    }

    /// Returns whether `dealer` could have delivered `sent` at `prices` at every time until `end_us`.
    pub fn can_deliver(
        &self,
        context: Context,
        dealer: Fingerprint,
        sent: &SentOrder,
        prices: &[u64],
        end_us: u64,
    ) -> bool {
        // A netted order needs credit instead of holdings, and the history has no credit limits.
        if sent.is_netted {
            return false;
        }
        let mut totals = BTreeMap::<AssetId, i128>::new();
        for (line, &price) in sent.lines.iter().zip(prices) {
            let Some((asset, amount)) = compute_delivery(context, sent, line, Party::Dealer, Some(price))
            else {
                return false;
            };
            *totals.entry(asset).or_default() += amount.cast_signed();
        }
        totals.into_iter().all(|(asset, amount)| {
            self.0
                .get(&(dealer, asset))
                .is_some_and(|holding| holding.find_min_total(sent.sent_us, end_us) >= amount)
        })
    }
}

/// Returns the asset that `party` delivers on `line`, and its amount at `price`, rounded up. Without a price, cash is unbounded.
pub(crate) fn compute_delivery(
    context: Context,
    sent: &SentOrder,
    line: &SentLine,
    party: Party,
    price: Option<u64>,
) -> Option<(AssetId, u128)> {
    let (market, assets, quantity) = (context.market, line.assets?, u128::from(line.quantity));
    if (assets.side == Side::Sell) == (party == Party::Client) {
        return Some((assets.traded_asset, quantity));
    }
    let date = sent.settlement_date.unwrap_or(market.settlement_date);
    let accrued = market.get_instrument_by_assets(&assets)?.compute_accrued(line.quantity, date).ok()?;
    let cash = price.map_or(u128::MAX, |price| {
        (quantity * u128::from(price)).div_ceil(PRICE_SCALE.into()).saturating_add_signed(accrued.into())
    });
    Some((assets.cash_asset, cash))
}
