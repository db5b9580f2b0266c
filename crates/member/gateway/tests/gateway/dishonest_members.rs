//! One dishonest client or dealer among production cores.

use vireo_protocol::Mode;

use crate::fixture::*;

#[test]
fn settle_through_production_instruction_nodes() {
    let mut fixture = Fixture::with_instruction_nodes(1).fund_members();
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("a", DEALERS[1]);
}
