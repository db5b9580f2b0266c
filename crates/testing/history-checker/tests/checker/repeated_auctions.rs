//! A refused match excuses one quote of a dealer that may have been unable to deliver, and no later attempt.

use vireo_crypto::Digest;
use vireo_gateway::api::QuoteState;
use vireo_harness::history::HistoryRecord;
use vireo_history_checker::{Promise::*, Report, Verdict};
use vireo_protocol::{Event, Refusal, TradeReference};
use vireo_prover::testing::derive_test_keys;

use crate::{assert_violation, run::*};

const WINNER: (&str, u64) = ("dealer-1", PRICES[0]);
const BETTER_RIVAL: (&str, u64) = ("dealer-3", PRICES[0] - 1);

/// Checks a run in which the ledger refuses the rival's match of the first attempt for `refusal`.
///
/// `attempts` has the dealers and prices of each attempt. The winner also quotes in the first.
fn check_attempts(refusal: Refusal, attempts: &[&[(&str, u64)]]) -> Report {
    check_attempts_with_holding(0, refusal, attempts)
}

fn check_attempts_with_holding(bond_amount: u64, refusal: Refusal, attempts: &[&[(&str, u64)]]) -> Report {
    let mut run = Run::with_rival_holding(bond_amount);
    let events = &mut run.get_block(TRADE_HEIGHT).events;
    let Event::TradeSettled(effects) = &events[0] else { panic!("the first event is not TradeSettled") };
    let dealer = derive_test_keys(BETTER_RIVAL.0).get_account();
    let reference = TradeReference { dealer, ..effects.reference };
    events.insert(0, Event::InstructionRefused { reference, attempt: 0, refusal });
    let mut output = run.into_output();
    for (quotes, attempt) in attempts.iter().zip(0..) {
        let time_ms = 800 * u64::from(attempt);
        for &(dealer, price) in *quotes {
            let member = dealer.parse().unwrap();
            let quote = HistoryRecord::Quote {
                requested_us: time_ms * 1000,
                sent_us: time_ms * 1000,
                order_alias: create_order_alias(&member, reference.nullifier),
                member,
                client: "client-0".parse().unwrap(),
                request_id: Digest([attempt; 32]),
                order_id: "proven".into(),
                prices: Some(vec![price]),
                result: Ok(QuoteState::Sent),
            };
            output.insert_record(time_ms + 1, quote);
        }
    }
    // A later status shows that the replay was still reading requests.
    let is_status = |record: &&HistoryRecord| matches!(record, HistoryRecord::OrderStatus { .. });
    let last_status = output.history.iter().map(|entry| &entry.record).rfind(is_status).unwrap().clone();
    output.insert_record(20_000, last_status);
    output.read_opening_balances();
    output.check_files()
}

#[test]
fn permit_a_better_quote_only_if_its_dealer_caused_the_refusal() {
    for (refusal, verdict) in [
        (Refusal::DealerInputSpent, Verdict::Holds),
        (Refusal::QuoteExpired, Verdict::Holds),
        (Refusal::InputSpent, Verdict::Violated),
        (Refusal::DuplicateNullifier, Verdict::Violated),
    ] {
        let report = check_attempts(refusal, &[&[BETTER_RIVAL]]);
        assert_eq!(report.get_promise(P12).get_verdict(), verdict, "{refusal:?}\n{report}");
    }
}

#[test]
fn catch_a_refused_better_quote_of_a_dealer_that_could_deliver() {
    for refusal in [Refusal::DealerInputSpent, Refusal::QuoteExpired] {
        let report = check_attempts_with_holding(QUANTITY, refusal, &[&[BETTER_RIVAL]]);
        assert_violation(&report, P12, "a better quote in time");
    }
}

#[test]
fn catch_a_dealer_that_could_deliver_and_is_left_out_after_two_requests() {
    let attempts: [&[_]; 3] = [&[BETTER_RIVAL], &[BETTER_RIVAL], &[WINNER]];
    for (bond_amount, verdict) in [(QUANTITY - 1, Verdict::Holds), (QUANTITY, Verdict::Violated)] {
        let report = check_attempts_with_holding(bond_amount, Refusal::DealerInputSpent, &attempts);
        assert_eq!(report.get_promise(P12).get_verdict(), verdict, "{report}");
    }
}

#[test]
fn catch_a_better_quote_in_the_attempt_after_its_dealers_refusal() {
    let report = check_attempts(Refusal::DealerInputSpent, &[&[BETTER_RIVAL], &[WINNER, BETTER_RIVAL]]);
    assert_violation(&report, P12, "a better quote in time");

    let worse_rival = (BETTER_RIVAL.0, PRICES[1]);
    let report = check_attempts(Refusal::DealerInputSpent, &[&[BETTER_RIVAL], &[WINNER, worse_rival]]);
    assert_eq!(report.get_promise(P12).get_verdict(), Verdict::Holds, "{report}");
}

#[test]
fn catch_a_better_dealer_that_is_left_out_after_one_refusal() {
    let report = check_attempts(Refusal::DealerInputSpent, &[&[BETTER_RIVAL], &[WINNER]]);
    assert_violation(&report, P12, "a better quote in time");
}
