//! Synthetic orders and quotes.

use rand::{
    RngExt,
    distr::{Distribution, weighted::WeightedIndex},
    rngs::ChaCha8Rng,
    seq::SliceRandom,
};
use vireo_protocol::{Mode, Side};

use super::{
    GeneratorOptions,
    funding::Funding,
    listing::{BUSIEST_PAIR_INDEX, Listing},
    netting::{NETTED_TERMS, compute_netted_end_ms},
};
use crate::{Order, OrderLine};

const MAX_PACKAGE_LINES: usize = 6;
const LIMIT_FRACTION: f64 = 0.3;
/// The share of quantities that are not round lots, and so exercise the rounding of cash.
const ODD_LOT_FRACTION: f64 = 0.25;
const MAX_DELAY_MS: u64 = 50;
/// The most ticks between mid and the best quote, and between one quote and the next.
const MAX_TICK_STEP: u64 = 3;
/// A client sells only what it holds, and holds about this many assets at most.
const MAX_PORTFOLIO_ASSETS: usize = 64;

/// A Zipf distribution with exponent 1 over indexes from 0.
struct Zipf {
    count: usize,
    distribution: WeightedIndex<f64>,
}

impl Zipf {
    fn new(count: u32) -> Self {
        let weights = (1..=count).map(|rank| 1.0 / f64::from(rank));
        Self { count: count as usize, distribution: WeightedIndex::new(weights).expect("count is positive") }
    }

    /// Adds distinct samples to `indexes` until it has `count`, or every index.
    fn extend_distinct(&self, indexes: &mut Vec<usize>, count: usize, rng: &mut ChaCha8Rng) {
        while indexes.len() < count.min(self.count) {
            let index = self.distribution.sample(rng);
            if !indexes.contains(&index) {
                indexes.push(index);
            }
        }
    }
}

pub(super) struct OrderFlow<'a, 'b> {
    options: &'a GeneratorOptions,
    listings: &'a [Listing],
    funding: &'a mut Funding<'b>,
    rng: &'a mut ChaCha8Rng,
    dealers: Zipf,
    clients: Zipf,
    instruments: Zipf,
}

impl<'a, 'b> OrderFlow<'a, 'b> {
    pub fn new(
        options: &'a GeneratorOptions,
        listings: &'a [Listing],
        funding: &'a mut Funding<'b>,
        rng: &'a mut ChaCha8Rng,
    ) -> Self {
        let [dealers, clients, instruments] =
            [options.dealers, options.clients, options.instruments].map(Zipf::new);
        Self { options, listings, funding, rng, dealers, clients, instruments }
    }

    pub fn generate_orders(mut self) -> Vec<Order> {
        let GeneratorOptions { rate, seconds, burst_factor, burst_seconds, burst_gap_seconds, .. } =
            *self.options;
        let mut arrivals: Vec<_> =
            (0..rate * seconds).map(|_| (self.rng.random_range(0..seconds * 1000), false)).collect();
        let total_burst_seconds = self.options.sum_burst_seconds();
        for _ in 0..((burst_factor - 1.0) * (rate * total_burst_seconds) as f64).round() as u64 {
            let offset_ms = self.rng.random_range(0..total_burst_seconds * 1000);
            let gap_count = offset_ms / (burst_seconds * 1000) + 1;
            arrivals.push((offset_ms + gap_count * burst_gap_seconds * 1000, true));
        }
        arrivals.sort_unstable();
        (arrivals.into_iter().zip(1..))
            .map(|((time_ms, is_burst), number)| self.generate_order(number, time_ms, is_burst))
            .collect()
    }

    fn generate_order(&mut self, number: u32, time_ms: u64, is_burst: bool) -> Order {
        let client_index = self.options.dealers + self.clients.distribution.sample(self.rng) as u32;
        let is_package = !is_burst && self.rng.random_bool(self.options.package_fraction);
        let line_count = if is_package { self.rng.random_range(2..=MAX_PACKAGE_LINES) } else { 1 };
        let mut listing_indexes = Vec::from_iter(is_burst.then_some(BUSIEST_PAIR_INDEX));
        self.instruments.extend_distinct(&mut listing_indexes, line_count, self.rng);
        let mut order = Order {
            id: format!("O{number:08}").into(),
            time_ms,
            client_index,
            mode: if self.rng.random_bool(self.options.proven_fraction) {
                Mode::Proven
            } else {
                Mode::Optimistic
            },
            netted: None,
            path_count: if self.rng.random_bool(self.options.dual_path_fraction) { 2 } else { 1 },
            lines: listing_indexes
                .iter()
                .map(|&index| self.generate_line(client_index, index, is_burst))
                .collect(),
            line_quotes: Vec::new(),
        };
        // Without netted orders it draws no number, so that a seed keeps its workload.
        if time_ms < compute_netted_end_ms(self.options) && self.rng.random_bool(self.options.netted_fraction)
        {
            (order.mode, order.netted) = (Mode::Proven, Some(NETTED_TERMS));
        }
        self.add_quotes(&mut order);
        order
    }

    fn generate_line(&mut self, client_index: u32, listing_index: usize, is_burst: bool) -> OrderLine {
        let can_sell = !is_burst && self.funding.can_hold(client_index, listing_index, MAX_PORTFOLIO_ASSETS);
        let side = if can_sell && self.rng.random() { Side::Sell } else { Side::Buy };
        // Round lots are 1, 2 or 5 times a power of ten, from 10,000 to 50,000,000, and mostly in the middle.
        let lot_digits = 4 + (0..3).filter(|_| self.rng.random_bool(0.45)).count() as u32;
        let minor_digits = self.listings[listing_index].instrument.get_quantity_digits();
        let lot = [1, 2, 5][self.rng.random_range(0..3)] * 10u64.pow(lot_digits + minor_digits);
        let quantity =
            if self.rng.random_bool(ODD_LOT_FRACTION) { self.rng.random_range(lot / 2..lot) } else { lot };
        OrderLine { instrument_index: listing_index as u32, side, quantity, limit_price: None }
    }

    /// Adds quotes that rank the same on every line, then limits that admit at least the best quote.
    fn add_quotes(&mut self, order: &mut Order) {
        let mut prices: Vec<_> =
            order.lines.iter().map(|line| self.listings[line.instrument_index as usize].mid_price).collect();
        let mut quotes = Vec::new();
        for dealer_index in self.sample_ranked_dealers() {
            for (line, price) in order.lines.iter().zip(&mut prices) {
                let tick_size = self.listings[line.instrument_index as usize].tick_size;
                let step = tick_size * self.rng.random_range(1..=MAX_TICK_STEP);
                let (dealer_side, worse_price) = match line.side {
                    Side::Buy => (Side::Sell, *price + step),
                    Side::Sell => (Side::Buy, *price - step),
                };
                *price = worse_price;
                if order.netted.is_some() {
                    if quotes.is_empty() {
                        self.funding.add_netted_line(order.client_index, line.side, line, *price);
                        self.funding.add_netted_line(dealer_index as u32, dealer_side, line, *price);
                    }
                } else if quotes.is_empty() || !self.options.tight_funding {
                    self.funding.add_obligation(dealer_index as u32, dealer_side, line, *price);
                }
            }
            quotes.push((dealer_index as u32, prices.clone()));
        }
        for (line_index, line) in order.lines.iter_mut().enumerate() {
            if self.rng.random_bool(LIMIT_FRACTION) {
                line.limit_price = Some(quotes[self.rng.random_range(0..quotes.len())].1[line_index]);
            }
            if order.netted.is_none() {
                self.funding.add_obligation(order.client_index, line.side, line, prices[line_index]);
            }
        }
        quotes.shuffle(self.rng);
        for (dealer_index, prices) in quotes {
            let delay_ms = self.rng.random_range(0..=MAX_DELAY_MS.min(self.options.quote_timeout_ms / 4));
            order.add_quote(dealer_index, delay_ms as u32, &prices);
        }
    }

    /// Returns the dealers that quote an order, the winner first.
    fn sample_ranked_dealers(&mut self) -> Vec<usize> {
        const TOP_DEALER: usize = 0;
        let mut dealer_indexes = Vec::new();
        if let Some(share) = self.options.top_dealer_share {
            dealer_indexes.push(TOP_DEALER);
            if !self.rng.random_bool(share) {
                self.dealers.extend_distinct(&mut dealer_indexes, 2, self.rng);
                dealer_indexes.remove(0);
            }
        }
        let GeneratorOptions { wide_fraction, quotes_per_wide_order, quotes_per_order, .. } = *self.options;
        // Without wide requests it draws no number, so that a seed keeps its workload.
        let is_wide = wide_fraction > 0.0 && self.rng.random_bool(wide_fraction);
        let quote_count = if is_wide { quotes_per_wide_order } else { quotes_per_order };
        self.dealers.extend_distinct(&mut dealer_indexes, quote_count as usize, self.rng);
        dealer_indexes
    }
}
