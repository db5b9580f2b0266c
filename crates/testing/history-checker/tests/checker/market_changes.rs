//! A market change excuses only the orders that it can affect.

use vireo_crypto::Digest;
use vireo_gateway::api::Failure;
use vireo_harness::history::HistoryRecord;
use vireo_history_checker::{Promise::*, Verdict};
use vireo_market::{CommittedUpdate, MarketChange, MarketUpdate};
use vireo_prover::testing::{BOND_ID, FX_ID};
use vireo_runtime::write_secret_json;

use crate::{assert_violation, failures, run::*};

fn add_change(output: &Output, change: MarketChange) {
    let update = MarketUpdate { salt: Digest::default(), changes: vec![change] };
    let content =
        serde_json::json!({ "version": 1, "updates": [CommittedUpdate { ledger_time_ms: 0, update }] });
    write_secret_json(output.directory.path().join("market-updates.json"), &content).unwrap();
}

#[test]
fn catch_a_trade_outside_its_collar_after_an_unrelated_change() {
    let mut output = Run::new().into_output();
    output.market.reference_data.prices.values_mut().for_each(|price| price.encoded_price /= 2);
    let HistoryRecord::OrderSent { order, .. } = &mut output.history[2].record else { unreachable!() };
    order.lines[0].limit_price = None;
    add_change(&output, MarketChange::SetCoverPrices { are_shown: true });
    assert_violation(&output.check_files(), P12, "outside its limit or collar");
}

#[test]
fn permit_a_failure_only_for_a_suspension_that_affects_its_order() {
    for (change, verdict) in [
        (MarketChange::SuspendMember("dealer-1".parse().unwrap()), Verdict::Holds),
        (MarketChange::SuspendInstrument(BOND_ID.parse().unwrap()), Verdict::Holds),
        (MarketChange::SuspendMember("dealer-3".parse().unwrap()), Verdict::Violated),
        (MarketChange::SuspendInstrument(FX_ID.parse().unwrap()), Verdict::Violated),
    ] {
        let output = failures::create_output(failures::create_failure(Failure::NoTrade), |_| {});
        add_change(&output, change);
        let report = output.check_files();
        assert_eq!(report.get_promise(P12).get_verdict(), verdict, "{report}");
    }
}
