//! The open bugs of auctions. Each test states the correct behaviour, and is expected to fail.

use vireo_protocol::Mode;

use super::spoil_quotes;
use crate::fixture::*;

#[test]
#[should_panic(expected = "the dealer fails every first match")]
fn exclude_a_dealer_that_fails_the_first_match_of_every_order() {
    let mut fixture = Fixture::new_funded(6);
    for index in 0..12 {
        spoil_quotes(&mut fixture, 1);
        fixture.start_order(&create_order(&index.to_string(), MILLION / 10, Mode::Proven));
        fixture.run_for(2_500);
    }

    assert!(fixture.count_refusals() < 12, "the dealer fails every first match");
}
