//! Seeded synthetic workloads.
//!
//! Arrivals are a Poisson process with a fixed order count. Clients, dealers and instruments follow Zipf's law.
//! Every order has one best quote, which is within its limit, and the opening holdings fund every order and every
//! quote (with `tight_funding`, every best quote) at once. So every order of a generated workload is expected to settle.
//! For its netted trades, a member holds only its net need plus 5% of its other deliveries.

mod funding;
mod listing;
mod netting;
mod options;
mod order_flow;

pub use options::{GeneratorError, GeneratorOptions};
use rand::{SeedableRng, rngs::ChaCha8Rng};
use vireo_market::{Collar, MemberRole};
use vireo_tables::reference_data::StatedPrice;

use self::{
    funding::Funding,
    listing::{Listing, create_listings},
    order_flow::OrderFlow,
};
use crate::{Member, Scenario, Workload, limits::MAX_HOLDINGS};

const SETTLEMENT_DATE: jiff::civil::Date = jiff::civil::date(2027, 1, 29);

/// Generates the workload that `options` describe. Equal options give equal workloads.
pub fn generate_workload(options: &GeneratorOptions) -> Result<Workload, GeneratorError> {
    options.validate()?;
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    let dealers =
        (1..=options.dealers).map(|number| create_member(format!("D{number:03}"), MemberRole::Dealer));
    let clients =
        (1..=options.clients).map(|number| create_member(format!("C{number:05}"), MemberRole::Client));
    let members: Vec<_> = dealers.chain(clients).collect();
    let listings = create_listings(options.instruments, &mut rng);
    let mut funding = Funding::new(members.len(), &listings);
    let orders = OrderFlow::new(options, &listings, &mut funding, &mut rng).generate_orders();
    let holdings = funding.into_holdings(options.min_holdings as usize, &mut rng)?;
    if holdings.len() > MAX_HOLDINGS {
        return Err(GeneratorError::TooManyHoldings { holding_count: holdings.len() });
    }
    let scenario = Scenario {
        settlement_date: SETTLEMENT_DATE.into(),
        challenge_window_ms: options.challenge_window_ms,
        response_window_ms: options.response_window_ms,
        quote_timeout_ms: options.quote_timeout_ms,
        venue_bond_claims: None,
        use_default_lifetime: false,
        use_all_venues: false,
        sites: None,
        faults: Vec::new(),
        challenge_floods: Vec::new(),
        false_claims: Vec::new(),
        rolls: netting::list_rolls(options),
    };
    let state_price = |listing: &Listing| {
        (
            listing.instrument.id.clone(),
            StatedPrice { encoded_price: Some(listing.mid_price), collar_percent: Some(Collar::DEFAULT) },
        )
    };
    let stated_prices = listings.iter().map(state_price).collect();
    let instruments = listings.into_iter().map(|listing| listing.instrument).collect();
    let workload = Workload {
        scenario,
        members,
        instruments,
        stated_prices,
        currency_values: [].into(),
        holdings,
        credit_lines: netting::list_credit_lines(&orders),
        orders,
    };
    Ok(Workload { currency_values: workload.derive_reference_data().currency_values, ..workload })
}

fn create_member(id: String, role: MemberRole) -> Member {
    Member { id: id.parse().expect("a letter and digits form a valid member_id"), role }
}
