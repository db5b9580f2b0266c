//! The winner learns the second-best price only if the market shows it, and only from a correct node.

use vireo_gateway::api::*;
use vireo_market::{MarketChange, messages::ToMember};
use vireo_protocol::Mode;

use crate::{
    changes::{ask_node, commit_update},
    fixture::*,
};

fn set_cover_prices(fixture: &mut Fixture, are_shown: bool) {
    let message = commit_update(fixture, MarketChange::SetCoverPrices { are_shown });
    ask_node(fixture, "operator-0", &message);
    fixture.run_for(10_000);
}

/// Trades an order whose id is its `limit`, and returns each cover price with the member that was told it.
fn list_covers(fixture: &mut Fixture, limit: &str) -> Vec<String> {
    let mut order = create_order(limit, MILLION, Mode::Proven);
    order.lines[0].limit_price = fixture.get_bond().parse_price(limit).ok();
    fixture.events.clear();
    fixture.submit_order(&order).unwrap();
    fixture.wait_for_settlement(limit, DEALERS[1]);
    fixture.run_for(1_000);
    let covers = fixture.events.iter().filter_map(|event| {
        let EventKind::Quote { cover_prices, .. } = &event.kind else { return None };
        Some(format!("{} {}", event.member, fixture.get_bond().format_price(cover_prices.first()?.price)))
    });
    covers.collect()
}

#[test]
fn tell_only_the_winner_the_cover_price_while_the_market_shows_it() {
    let mut fixture = Fixture::new_funded(1);
    assert!(list_covers(&mut fixture, "100").is_empty());

    set_cover_prices(&mut fixture, true);
    assert_eq!(list_covers(&mut fixture, "101"), [format!("{} 99.75", DEALERS[1])]);
    assert!(list_covers(&mut fixture, "99.74").is_empty(), "the other quote is outside the limit");

    set_cover_prices(&mut fixture, false);
    assert!(list_covers(&mut fixture, "102").is_empty());
}

#[test]
fn ignore_a_cover_price_that_only_two_nodes_report() {
    let mut fixture = Fixture::new_funded(2);
    set_cover_prices(&mut fixture, true);
    let (price, mut report_count) = (fixture.get_bond().parse_price("99.75").unwrap().to_le_bytes(), 0);
    fixture.simulation.set_message_filter(move |_, envelope| {
        if !matches!(envelope.decode(), Ok(ToMember::Covers { .. })) {
            return true;
        }
        assert!(!envelope.payload.windows(8).any(|window| window == price), "the price is in plaintext");
        report_count += 1;
        report_count <= 2
    });

    assert!(list_covers(&mut fixture, "100").is_empty());
}
