//! The market conventions by which an engine names an instrument or states an amount.

use vireo_prover::testing::BOND_ID;

use crate::fixture::*;

#[test]
fn accept_a_cusip_only_if_it_names_the_listed_bond() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    for (fields, pattern, text) in [
        ("11=A|55=[N/A]|48=91282CLF6|22=1", "150=0|48=US91282CLF67|22=4", ""),
        ("11=B|55=91282CLF6|48=91282CLF6|22=1", "150=0", ""),
        ("11=C|55=91282CLF6", "150=0", ""),
        ("11=D|55=[N/A]|48=91282CLF7|22=1", "150=8|103=1", "check digit is wrong"),
        ("11=E|55=[N/A]|48=US91282CLF67|22=1", "150=8|103=1", "not a valid CUSIP"),
        ("11=F|55=[N/A]|48=037833100|22=1", "150=8|103=1", "not listed"),
        ("11=G|55=EUR/USD|48=91282CLF6|22=1", "150=8|103=11", "tag 55"),
    ] {
        fixture.send_message(&mut client, &format!("35=D|54=1|38=100|40=1|{fields}"));
        let report = fixture.expect_messages(&client, &[pattern]).remove(0);
        assert!(text.is_empty() || report.get_value(58).contains(text), "{report:?}");
    }
    let package = PACKAGE_ORDER.replace("602=US91282CLF67", "602=91282CLF6|603=1");
    fixture.send_message(&mut client, &format!("{package}|11=H"));
    fixture.expect_messages(&client, &["150=0"]);
    for order_id in ["A", "B", "C", "H"] {
        assert_eq!(fixture.gateway.get_terms(order_id).lines[0].instrument.as_str(), BOND_ID);
    }
}
