//! A decline for a dealer's holdings excuses a better quote only if the ledger shows that they may have been too small.

use vireo_crypto::Digest;
use vireo_gateway::api::{DeclineReason, QuoteState};
use vireo_harness::history::HistoryRecord;
use vireo_history_checker::{Promise::P12, Verdict};

use crate::run::*;

/// Returns the verdict on a run in which `dealer-3` holds `bond_amount`, and is told `state` of its best quote.
fn check_better_quote(bond_amount: u64, state: QuoteState) -> Verdict {
    let run = Run::with_rival_holding(bond_amount);
    let (member, nullifier) = ("dealer-3".parse().unwrap(), run.compute_nullifier("proven"));
    let mut output = run.into_output();
    let quote = HistoryRecord::Quote {
        requested_us: 0,
        sent_us: 0,
        order_alias: create_order_alias(&member, nullifier),
        member,
        client: "client-0".parse().unwrap(),
        request_id: Digest::default(),
        order_id: "proven".into(),
        prices: Some(vec![PRICES[0] - 1]),
        result: Ok(state),
    };
    output.insert_record(400, quote);
    output.read_opening_balances();
    output.check_files().get_promise(P12).get_verdict()
}

#[test]
fn catch_a_decline_or_a_shortfall_for_holdings_that_the_ledger_shows() {
    let declines = [DeclineReason::Insufficient, DeclineReason::Reserved].map(QuoteState::Declined);
    for state in declines.into_iter().chain([QuoteState::Shortfall]) {
        assert_eq!(check_better_quote(QUANTITY, state), Verdict::Violated, "{state:?}");
        assert_eq!(check_better_quote(QUANTITY - 1, state), Verdict::Holds, "{state:?}");
    }
}

#[test]
fn permit_a_decline_by_the_controls_or_the_limit_on_a_client() {
    use DeclineReason::*;
    for reason in [KillSwitch, SizeLimit, PriceBand, Suspended, ClientLimit] {
        let verdict = check_better_quote(QUANTITY, QuoteState::Declined(reason));
        assert_eq!(verdict, Verdict::Holds, "{reason:?}");
    }
}
