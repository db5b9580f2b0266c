//! A funded quote whose notes the ledger refuses costs its order one auction, and later orders nothing.

use vireo_protocol::Mode;

use super::spoil_quotes;
use crate::fixture::*;

#[test]
fn keep_the_best_quote_of_a_dealer_that_fails_the_first_match_of_every_order() {
    let mut fixture = Fixture::new_funded(6);
    for index in 0..12 {
        spoil_quotes(&mut fixture, 1);
        fixture.start_order(&create_order(&index.to_string(), MILLION / 10, Mode::Proven));
        fixture.wait_for_settlement(&index.to_string(), DEALERS[1]);
        fixture.run_for(2_500);
    }

    assert_eq!(fixture.count_refusals(), 12);
}

#[test]
#[should_panic(expected = "the dealer fails a second match of its first order")]
fn refuse_one_match_of_each_order_whose_dealers_notes_never_existed() {
    let mut fixture = Fixture::with_instruction_nodes(4).fund_members();
    spoil_quotes(&mut fixture, usize::MAX);

    for index in 0..7 {
        fixture.submit_order(&create_order(&index.to_string(), MILLION, Mode::Proven)).unwrap();
        fixture.wait_for_settlement(&index.to_string(), DEALERS[0]);
        assert!(
            index > 0 || fixture.count_refusals() == 1,
            "the dealer fails a second match of its first order"
        );
        fixture.run_for(2_000);
    }
}
