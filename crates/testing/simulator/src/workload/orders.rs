//! Orders, each with the quotes that its dealers will give.

use rand::{
    RngExt,
    rngs::ChaCha8Rng,
    seq::{IndexedRandom, SliceRandom},
};
use vireo_gateway::api::{NewOrder, NewOrderLine};
use vireo_market::ReferenceValue;
use vireo_protocol::{Mode, Side};
use vireo_prover::testing::{BOND_ID, FX_ID};

use super::{
    MIN_QUANTITY,
    ranking::{compute_cost, is_within_limits},
};
use crate::directory::{
    COLLAR_PERCENT, CURRENCIES, DEALERS, LYING_DEALER, ListedCurrency, SCARCE_FX_ID, YEN_FX_ID, get_listing,
    get_member,
};

/// About 1% of a price.
const PRICE_STEP: u64 = 10_000_000_000;

type Quotes = Vec<(&'static str, Vec<u64>)>;

pub struct PlannedOrder {
    /// Counted from the end of funding.
    pub time_ms: u64,
    pub client: &'static str,
    pub order: NewOrder,
    /// Each dealer's prices, best first. A named dealer without prices declines or is silent.
    pub quotes: Quotes,
    pub silent_dealer: Option<&'static str>,
    /// What each correct dealer states with each quote.
    pub quote_lifetime_ms: Option<u64>,
    /// The time from the gateway's acknowledgement to the client's cancellation.
    pub cancel_delay_ms: Option<u64>,
    pub is_after_healing: bool,
    pub has_off_market_quote: bool,
}

impl PlannedOrder {
    fn new(rng: &mut ChaCha8Rng, client: &'static str, dealers: &[&str], lines: Vec<NewOrderLine>) -> Self {
        let order = NewOrder {
            order_id: String::new(),
            reference: String::new(),
            lines,
            dealers: dealers.iter().map(|dealer| get_member(dealer).id.clone()).collect(),
            mode: if rng.random_bool(0.6) { Mode::Optimistic.into() } else { Mode::Proven.into() },
            path_count: 1 + u8::from(rng.random_bool(0.2)),
            settlement_date: None,
            lifetime_ms: None,
            received_unix_ms: None,
            currency_values: Vec::new(),
        };
        let (quotes, silent_dealer, quote_lifetime_ms, cancel_delay_ms) = Default::default();
        Self {
            time_ms: 0,
            client,
            order,
            quotes,
            silent_dealer,
            quote_lifetime_ms,
            cancel_delay_ms,
            is_after_healing: false,
            has_off_market_quote: false,
        }
    }

    fn with_quotes(mut self, mut quotes: Quotes) -> Self {
        let order = &self.order;
        quotes.sort_by(|(_, left), (_, right)| {
            compute_cost(order, left).total_cmp(&compute_cost(order, right))
        });
        self.quotes = quotes;
        self
    }

    pub fn get_prices(&self, dealer: &str) -> Option<&Vec<u64>> {
        self.quotes.iter().find(|(name, _)| *name == dealer).map(|(_, prices)| prices)
    }

    pub fn find_scarce_line(&self) -> Option<&NewOrderLine> {
        self.order.lines.iter().find(|line| line.instrument.as_str() == SCARCE_FX_ID)
    }

    /// Returns the dealers whose quotes are within the limits, best first.
    pub fn list_eligible_dealers(&self) -> impl Iterator<Item = &'static str> {
        self.quotes
            .iter()
            .filter(|(_, prices)| is_within_limits(&self.order, prices))
            .map(|(dealer, _)| *dealer)
    }

    /// Returns the correct dealer with the best quote within the limits.
    pub fn find_best_dealer(&self) -> Option<&'static str> {
        self.list_eligible_dealers().find(|dealer| *dealer != LYING_DEALER)
    }

    /// Returns the order with one term changed, so that its trade with `dealer` does not satisfy it.
    pub fn create_other_terms(&self, rng: &mut ChaCha8Rng, dealer: &str) -> NewOrder {
        let (mut order, line_index) = (self.order.clone(), rng.random_range(0..self.order.lines.len()));
        let price = self.get_prices(dealer).expect("the dealer has quoted")[line_index];
        let line = &mut order.lines[line_index];
        match rng.random_range(0..5) {
            0 => line.quantity += 1,
            1 => line.side = if line.side == Side::Buy { Side::Sell } else { Side::Buy },
            2 => line.limit_price = Some(if line.side == Side::Buy { price - 1 } else { price + 1 }),
            3 => {
                let instrument = if line.instrument.as_str() == FX_ID { BOND_ID } else { FX_ID };
                line.instrument = instrument.parse().expect("the id is valid");
            }
            _ => order.dealers.retain(|named| named.as_str() != dealer),
        }
        order
    }
}

fn create_line(rng: &mut ChaCha8Rng, instrument: &str) -> NewOrderLine {
    NewOrderLine {
        instrument: instrument.parse().expect("the id is valid"),
        side: if rng.random() { Side::Buy } else { Side::Sell },
        quantity: rng.random_range(MIN_QUANTITY..2 * MIN_QUANTITY),
        limit_price: None,
    }
}

/// Returns the price that is `margin` worse than `price` for a client on `side`.
fn add_margin(side: Side, price: u64, margin: u64) -> u64 {
    if side == Side::Buy { price + margin } else { price - margin }
}

/// Returns an order in one currency, whose quotes have the same ranking on every line.
pub fn create_order(rng: &mut ChaCha8Rng, client: &'static str, has_lying_dealer: bool) -> PlannedOrder {
    let mut dealers = DEALERS.to_vec();
    dealers.shuffle(rng);
    if has_lying_dealer {
        dealers.insert(0, LYING_DEALER);
    }
    let quote_count = dealers.len() - usize::from(rng.random_bool(0.2));
    let eligible_count = match rng.random_range(0..12) {
        0 => 0,
        1..4 => rng.random_range(1..=quote_count),
        _ => quote_count,
    };
    let mut quotes: Quotes = dealers[..quote_count].iter().map(|dealer| (*dealer, Vec::new())).collect();
    let mut lines = Vec::new();
    let line_count = 1 + usize::from(rng.random_bool(0.2));
    for &instrument in [BOND_ID, FX_ID].sample(rng, line_count) {
        let (mut line, mid_price) =
            (create_line(rng, instrument), rng.random_range(95 * PRICE_STEP..110 * PRICE_STEP));
        for (rank, (_, prices)) in (0..).zip(&mut quotes) {
            prices.push(add_margin(
                line.side,
                mid_price,
                rank * PRICE_STEP + rng.random_range(1..PRICE_STEP),
            ));
        }
        line.limit_price = (eligible_count < quote_count || rng.random())
            .then(|| add_margin(line.side, mid_price, eligible_count as u64 * PRICE_STEP));
        lines.push(line);
    }
    let silent_dealer = dealers.get(quote_count).copied().filter(|_| rng.random_bool(0.3));
    PlannedOrder { silent_dealer, ..PlannedOrder::new(rng, client, &dealers, lines).with_quotes(quotes) }
}

/// Returns an order in the scarce asset that all dealers quote, the first one mostly best.
pub fn create_scarce_order(rng: &mut ChaCha8Rng, client: &'static str, side: Side) -> PlannedOrder {
    let line = NewOrderLine { side, ..create_line(rng, SCARCE_FX_ID) };
    let create_quote = |(dealer, rank): (_, u64)| {
        let margin = rng.random_range(1..(1 + 2 * rank) * PRICE_STEP);
        (dealer, vec![add_margin(side, get_listing(SCARCE_FX_ID).reference_price, margin)])
    };
    let quotes = DEALERS.into_iter().zip(0..).map(create_quote).collect();
    PlannedOrder::new(rng, client, &DEALERS, vec![line]).with_quotes(quotes)
}

/// Returns an order that its client cancels, or whose lifetime is shorter than many faults.
pub fn create_ending_order(rng: &mut ChaCha8Rng, client: &'static str) -> PlannedOrder {
    let mut planned = create_order(rng, client, false);
    if rng.random() {
        let max_delay_ms = *[1, 100, 1_500].choose(rng).expect("it is not empty");
        planned.cancel_delay_ms = Some(rng.random_range(0..max_delay_ms));
    } else {
        planned.order.lifetime_ms = Some(rng.random_range(3_000..5_000));
    }
    planned
}

/// Returns a package with cash in two currencies, whose quotes rank independently on each line.
///
/// The lying dealer is best on the first line and off the market on the second, within or beyond the collar.
pub fn create_package(rng: &mut ChaCha8Rng, client: &'static str, has_lying_dealer: bool) -> PlannedOrder {
    let mut lines = vec![create_line(rng, BOND_ID), create_line(rng, YEN_FX_ID)];
    lines.shuffle(rng);
    let create_prices = |margins: [u64; 2]| {
        let add_line_margin = |(line, margin): (&NewOrderLine, _)| {
            add_margin(line.side, get_listing(line.instrument.as_str()).reference_price, margin)
        };
        lines.iter().zip(margins).map(add_line_margin).collect()
    };
    let create_quote =
        |dealer| (dealer, create_prices([(); 2].map(|()| rng.random_range(PRICE_STEP..4 * PRICE_STEP))));
    let mut quotes: Quotes = DEALERS.map(create_quote).into();
    if has_lying_dealer {
        let margins = [1..PRICE_STEP, 10 * PRICE_STEP..40 * PRICE_STEP].map(|range| rng.random_range(range));
        quotes.push((LYING_DEALER, create_prices(margins)));
    }
    let dealers: Vec<_> = quotes.iter().map(|(dealer, _)| *dealer).collect();
    let mut planned = PlannedOrder::new(rng, client, &dealers, lines);
    if rng.random() {
        let create_value = |currency: &ListedCurrency| {
            let value = ReferenceValue::from_scaled(currency.scaled_value * rng.random_range(1..10));
            (currency.code.parse().expect("the code is valid"), value.expect("it is positive"))
        };
        let currencies = CURRENCIES.iter().filter(|currency| ["JPY", "USD"].contains(&currency.code));
        planned.order.currency_values = currencies.map(create_value).collect();
    }
    PlannedOrder { has_off_market_quote: has_lying_dealer, ..planned.with_quotes(quotes) }
}

/// Returns an order without a limit, whose only quote is the lying dealer's, just or far beyond the collar.
pub fn create_off_market_order(rng: &mut ChaCha8Rng, client: &'static str) -> PlannedOrder {
    let (line, price) = (create_line(rng, BOND_ID), get_listing(BOND_ID).reference_price);
    let excess = if rng.random() { 1 } else { rng.random_range(1..price / 2) };
    let quote = (LYING_DEALER, vec![add_margin(line.side, price, price / 100 * COLLAR_PERCENT + excess)]);
    let planned = PlannedOrder::new(rng, client, &[LYING_DEALER, DEALERS[0]], vec![line]);
    PlannedOrder { has_off_market_quote: true, ..planned.with_quotes(vec![quote]) }
}
