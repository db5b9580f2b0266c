//! Synthetic instruments with their mid prices.

use jiff::ToSpan;
use rand::{RngExt, rngs::ChaCha8Rng, seq::IndexedRandom};
use vireo_market::{
    BondInstrument, CouponFrequency, Currency, DayCount, Instrument, InstrumentKind, format_amount,
};

use super::SETTLEMENT_DATE;

/// Base currency, quote currency, mid rate and tick size, busiest first. They cover 0, 2 and 3 minor digits.
const CURRENCY_PAIRS: [(&str, &str, &str, &str); 10] = [
    ("EUR", "USD", "1.1", "0.00001"),
    ("USD", "JPY", "150", "0.001"),
    ("GBP", "USD", "1.3", "0.00001"),
    ("USD", "CHF", "0.9", "0.00001"),
    ("AUD", "USD", "0.65", "0.00001"),
    ("EUR", "GBP", "0.85", "0.00001"),
    ("USD", "CAD", "1.35", "0.00001"),
    ("EUR", "JPY", "165", "0.001"),
    ("USD", "KWD", "0.31", "0.00001"),
    ("JPY", "KRW", "9", "0.0001"),
];
/// Among the busiest instruments, one in this many is a currency pair.
const CURRENCY_PAIR_STRIDE: usize = 3;
pub(super) const BUSIEST_PAIR_INDEX: usize = 1;
/// Bond currencies, each repeated by its weight.
const BOND_CURRENCIES: [&str; 10] = ["USD", "USD", "USD", "USD", "USD", "EUR", "EUR", "EUR", "GBP", "JPY"];
/// ISO 3166 leaves this code to private use, so no generated ISIN belongs to a real security.
const ISIN_PREFIX: &str = "ZZ";

/// An instrument and the encoded prices around which dealers quote it.
pub(super) struct Listing {
    pub instrument: Instrument,
    pub mid_price: u64,
    pub tick_size: u64,
}

impl Listing {
    fn new(instrument: Instrument, mid_price: &str, tick_size: &str) -> Self {
        let parse_price = |text| instrument.parse_price(text).expect("the generator's prices are valid");
        Self { mid_price: parse_price(mid_price), tick_size: parse_price(tick_size), instrument }
    }
}

/// Returns `count` listings, busiest first.
pub(super) fn create_listings(count: u32, rng: &mut ChaCha8Rng) -> Vec<Listing> {
    let create_listing = |index: usize| match CURRENCY_PAIRS.get(index / CURRENCY_PAIR_STRIDE) {
        Some(&(base_code, quote_code, mid_price, tick_size))
            if index % CURRENCY_PAIR_STRIDE == BUSIEST_PAIR_INDEX =>
        {
            let instrument = Instrument {
                id: format!("{base_code}{quote_code}").parse().expect("two currency codes form a valid id"),
                currency: parse_currency(quote_code),
                kind: InstrumentKind::Fx { base_currency: parse_currency(base_code) },
            };
            Listing::new(instrument, mid_price, tick_size)
        }
        _ => create_bond_listing(index, rng),
    };
    (0..count as usize).map(create_listing).collect()
}

fn create_bond_listing(index: usize, rng: &mut ChaCha8Rng) -> Listing {
    use CouponFrequency::{Annual, Quarterly, Semiannual, Zero};
    let frequencies = [Zero, Annual, Annual, Semiannual, Semiannual, Semiannual, Semiannual, Quarterly];
    let coupon_frequency = *frequencies.choose(rng).expect("frequencies is not empty");
    let coupon_eighths = if coupon_frequency == Zero { 0 } else { rng.random_range(1..=64) };
    let maturity_date = SETTLEMENT_DATE + rng.random_range(30..=30 * 365).days();
    let bond = BondInstrument::new(
        format_amount(coupon_eighths * 125, 3).parse().expect("the coupon is at most 8%"),
        coupon_frequency,
        DayCount::ALL[index % DayCount::ALL.len()],
        (SETTLEMENT_DATE - rng.random_range(1..=10 * 365).days()).into(),
        if rng.random_bool(0.25) { maturity_date.last_of_month() } else { maturity_date }.into(),
    );
    let isin =
        isin::build_from_parts(ISIN_PREFIX, &format!("{:09}", index + 1)).expect("the code has 9 digits");
    let instrument = Instrument {
        id: isin.to_string().parse().expect("an ISIN is a valid id"),
        currency: parse_currency(BOND_CURRENCIES.choose(rng).expect("BOND_CURRENCIES is not empty")),
        kind: InstrumentKind::Bond(bond),
    };
    let mid_price = format!("{}-{:02}", rng.random_range(85..=112), rng.random_range(0..32));
    Listing::new(instrument, &mid_price, "0-001")
}

fn parse_currency(code: &str) -> Currency {
    code.parse().expect("the generator's currency codes are valid")
}
