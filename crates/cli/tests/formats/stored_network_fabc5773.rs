//! A network that commit `fabc5773` created, stopped with a pending claim, an unanswered challenge and a half-paid
//! coupon for the end of February.
//!
//! `network-fabc5773.tar.zst` holds the keys of that network. They protect nothing.

use std::{fs, path::PathBuf};

use crate::{stored_network::*, stored_network_47127f6::*, support::TestNetwork};

const FIXTURE_FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats/network-fabc5773.tar.zst");
/// That commit paid 178 of 360 days' interest at 6% on 1,000, and the second holder gets the same.
const EXPECTED_COUPON_TOTAL: &str = "59.34";
/// The two trades before the roll cost 996.92 each, and the three after it 1,002.20.
const EXPECTED_CASH: &str = "4899.56";

fn pay_february_coupon(test: &TestNetwork) {
    distribute_note(test, "6,2,30E/360,2025-08-31,2030-08-31");
    apply_change(test, "roll-date 2027-02-08");
    apply_change(test, "roll-date 2027-03-01");
    pay_half_of_coupon(test, "2027-02-28", "29.67");
}

pub fn regenerate_fixture(executable: PathBuf) {
    write_release_fixture(executable, FIXTURE_FILE, pay_february_coupon);
}

#[test]
fn open_the_network_of_fabc5773_and_continue_trading() {
    let directory = unpack_fixture(FIXTURE_FILE);
    directory.run_vireo(&format!("trade verify disclosure.json {GENESIS} --market net/market.json"));
    let test = directory.start_network();

    check_stored_answers(&test);
    assert_eq!(log_on_to_fix(&test, 2), 2);
    check_continued_trading(&test, EXPECTED_COUPON_TOTAL, EXPECTED_CASH);
    check_continued_events(&test);
    check_adoption(&test);
}

#[test]
fn migrate_the_gateways_of_fabc5773_after_crashes() {
    let test = start_after_gateway_crashes(unpack_fixture(FIXTURE_FILE));

    check_stored_answers(&test);
    assert_eq!(log_on_to_fix(&test, 2), 2);
    check_continued_trading(&test, EXPECTED_COUPON_TOTAL, EXPECTED_CASH);
    check_continued_events(&test);
}

#[test]
fn restore_a_gateway_backup_of_fabc5773_and_continue_trading() {
    let directory = unpack_fixture(FIXTURE_FILE);
    fs::remove_dir_all(directory.get_path(&format!("{CLIENT_GATEWAY}/data"))).unwrap();
    restore_client_gateway(&directory);
    let test = directory.start_network();

    check_stored_answers(&test);
    check_continued_trading(&test, EXPECTED_COUPON_TOTAL, EXPECTED_CASH);
}

/// The controls and the failure come from the copies that the stored settlement nodes hold.
#[test]
fn read_the_registers_of_fabc5773_on_empty_gateway_disks() {
    let directory = unpack_fixture(FIXTURE_FILE);
    for gateway in [CLIENT_GATEWAY, &format!("net/nodes/{DEALER_GATEWAY}")] {
        fs::remove_dir_all(directory.get_path(&format!("{gateway}/data"))).unwrap();
    }
    let test = directory.start_network();

    check_stored_answers(&test);
    check_continued_trading(&test, EXPECTED_COUPON_TOTAL, EXPECTED_CASH);
}
