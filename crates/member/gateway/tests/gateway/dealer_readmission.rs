//! A dealer that an order omits near its deadline is asked again before the order fails.

use vireo_gateway::api::NewOrder;
use vireo_protocol::Mode;

use crate::fixture::*;

#[test]
fn readmit_a_refused_dealer_once_if_no_other_quote_is_within_the_limit() {
    for (invalid_quote_count, expected_counts) in [(2, (2, 2)), (6, (3, 1))] {
        let mut fixture = Fixture::with_instruction_nodes(13).fund_members();
        fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
        fixture.wait_for_settlement("a", DEALERS[1]);
        let mut quote_count = 0;
        fixture.change_quotes(DEALERS[1], move |quote| {
            quote_count += 1;
            if quote_count <= invalid_quote_count {
                quote.authorization.body.inputs[0].origin.output_index = 9_999;
            }
        });
        let mut order = NewOrder { lifetime_ms: Some(7_000), ..create_order("b", MILLION, Mode::Proven) };
        order.lines[0].limit_price = Some(fixture.get_bond().parse_price("99.6").unwrap());

        fixture.submit_order(&order).unwrap();
        fixture.run_for(7_000);

        assert_eq!((fixture.count_refusals(), fixture.count_trades()), expected_counts);
    }
}
