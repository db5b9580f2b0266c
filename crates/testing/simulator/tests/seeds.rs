use std::{collections::BTreeSet, thread};

use vireo_simulator::{FIRST_NETTED_SEED, FIRST_SETTLING_SEED, Report, run_seed, run_seeds};

const QUICK_SEEDS: std::ops::Range<u64> = 0..40;

#[track_caller]
fn check_report(report: &Report) {
    if let Some(violation) = &report.violation {
        panic!("seed {}: {violation}\n{}", report.seed, report.log.join("\n"));
    }
}

#[test]
fn keep_every_promise_under_every_kind_of_fault_and_byzantine_behavior() {
    use vireo_simulator::{ByzantineBehavior::*, Counter::*, FaultKind::*};
    let mut counters = BTreeSet::new();
    for report in run_seeds(QUICK_SEEDS, thread::available_parallelism().unwrap()) {
        check_report(&report);
        counters
            .extend(report.counters.into_iter().filter(|(_, count)| *count > 0).map(|(counter, _)| counter));
    }
    let behaviors = [
        EquivocatingLeader,
        FalseHeaderSignature,
        Censorship,
        ClockSkew,
        StaleRead,
        IncompleteRead,
        ForgedRead,
        HiddenBestQuote,
        FalseReport,
        AwardedLoser,
        LateProposal,
        WithheldCertificate,
        BadProof,
        LeaderOnlySubmission,
        ConflictingInstructions,
        FalseClaim,
        ForgedTrade,
        DoubleSpend,
        NonexistentNote,
        LateNote,
        ExpiredQuote,
        OffMarketPrice,
        LateResponse,
        RefusedAward,
        IgnoredAward,
        Equivocation,
        InvalidFunding,
        RacedWaiver,
        FrivolousChallenge,
    ];
    let faults = [Pause, Crash, Wipe, Rollback, Partition, SettlementPartition, LossyNetwork];
    let effects = [
        LostUnsyncedEntries,
        NullifiedViews,
        InvalidSubmissions,
        DefendedClaims,
        RejectedClaims,
        DuplicateNullifierRefusals,
        SpentInputRefusals,
        EndedOrders,
        EndedQuotes,
        UnfundedOrders,
        Shortfalls,
        Waivers,
        Cancellations,
        KillSwitches,
        RestoredDisks,
        OrderConflicts,
        OperationConflicts,
        SupplyChecks,
        BestQuoteChecks,
        MultiCurrencyChecks,
        RestoredWallets,
        PlaintextAtVenues,
    ];
    for counter in behaviors.map(ByzantineBehavior).into_iter().chain(faults.map(Fault)).chain(effects) {
        assert!(counters.contains(&counter), "no seed in {QUICK_SEEDS:?} has {counter:?}");
    }
}

#[test]
fn book_netted_orders_within_every_credit_limit() {
    use vireo_simulator::Counter::*;
    let reports = Vec::from_iter(run_seeds(
        FIRST_NETTED_SEED..FIRST_NETTED_SEED + 12,
        thread::available_parallelism().unwrap(),
    ));
    reports.iter().for_each(check_report);
    for counter in [BookedTrades, CreditChecks, OrdersWithoutCredit, Shortfalls] {
        assert!(
            reports.iter().any(|report| report.counters.get(&counter) > Some(&0)),
            "no seed has {counter:?}"
        );
    }
}

#[test]
fn settle_every_due_obligation_once_with_a_stopped_dealer_and_wiped_gateways_and_nodes() {
    use vireo_simulator::Counter::*;
    let seeds = FIRST_SETTLING_SEED..FIRST_SETTLING_SEED + 8;
    let reports = Vec::from_iter(run_seeds(seeds, thread::available_parallelism().unwrap()));
    reports.iter().for_each(check_report);
    for counter in [SettledSets, ReleasedSets, StoppedDealers] {
        assert!(
            reports.iter().any(|report| report.counters.get(&counter) > Some(&0)),
            "no seed has {counter:?}"
        );
    }
}

#[test]
fn reproduce_a_run_from_its_seed() {
    let digests: BTreeSet<_> = (0..4)
        .map(|seed| {
            let report = run_seed(seed);
            assert_eq!(report, run_seed(seed));
            report.trace_digest
        })
        .collect();
    assert_eq!(digests.len(), 4);
}

/// The best dealer's gateway returns on an older disk, and restarts 3.5 s later, while a short-lived order is open.
#[test]
fn keep_the_best_quote_for_a_short_lived_order_across_a_restart_that_follows_a_disk_loss() {
    check_report(&run_seed(305_835));
}

/// A dealer ignores its awards, after lying provers or a halt have delayed a burst of trades.
#[test]
fn trade_beside_a_dealer_that_ignores_awards_after_a_short_overload_of_the_ledger() {
    [143, 270].into_iter().for_each(|seed| check_report(&run_seed(seed)));
}

/// The client's gateway is wiped after a match that the ledger later refuses, and the dealer can deliver only once.
#[test]
fn keep_the_best_quote_of_a_dealer_whose_holding_is_certified_for_an_earlier_attempt() {
    check_report(&run_seed(227));
}

/// The best dealer's gateway reads the ledger over 500 ms later than the client's, and its quote has a short lifetime.
#[test]
fn keep_the_best_short_lived_quote_of_a_dealer_that_reads_the_ledger_late() {
    [936, 1_097, 1_236].into_iter().for_each(|seed| check_report(&run_seed(seed)));
}

/// Two members award every quote while the best dealer sells out, and the correct members award one that already waits.
#[test]
fn keep_the_best_quote_although_two_members_fill_its_queue_with_losing_quotes() {
    [1_875, 2_225].into_iter().for_each(|seed| check_report(&run_seed(seed)));
}

/// The best dealer's notes wait for a ledger whose leaders fail, while an order with a short lifetime is open.
#[test]
fn waive_no_awarded_dealer_while_the_ledger_is_delayed() {
    [2_346, 2_877, 3_458].into_iter().for_each(|seed| check_report(&run_seed(seed)));
}

/// The best dealer's gateway is wiped in a halt, and twice funds with notes that its earlier trades then spend.
#[test]
fn keep_the_best_dealer_whose_notes_collide_twice_after_a_lost_disk_and_a_halt() {
    check_report(&run_seed(4_968));
}

/// The best dealer's quote expires twice, behind a late rival and lying provers or in a halt.
#[test]
fn keep_the_best_dealer_whose_quote_expires_twice() {
    [500_030, 500_078].into_iter().for_each(|seed| check_report(&run_seed(seed)));
}

/// The best dealer has one attributable failed match, and another in an attempt that a halt of over 10 s interrupts.
#[test]
fn keep_the_best_dealer_whose_second_failed_match_follows_from_a_long_halt() {
    [900_529, 900_554, 901_789].into_iter().for_each(|seed| check_report(&run_seed(seed)));
}

/// A client's gateway returns on a disk that lacks the cancellation of its attempt.
#[test]
fn trade_every_tradable_order_beside_lost_gateway_disks_and_lying_venue_members() {
    check_report(&run_seed(9_300_941));
}

#[test]
fn trade_beside_a_dealer_that_misfunds_each_award_after_a_lossy_period() {
    check_report(&run_seed(731_219));
}

/// A false award holds the best dealer's notes or credit during the order's third attempt.
#[test]
fn waive_no_awarded_dealer_after_two_expired_attempts() {
    [900_176, 2_000_900_050].into_iter().for_each(|seed| check_report(&run_seed(seed)));
}

/// The funding of an order that a rival has won holds the best dealer's credit for two of its short-lived quotes.
#[test]
fn keep_the_best_netted_dealer_whose_credit_one_funding_holds_for_two_attempts() {
    [1_000_900_147, 2_000_900_190, 2_000_900_210].into_iter().for_each(|seed| check_report(&run_seed(seed)));
}

/// The best dealer's notes wait for a block, and two of its awards end just before and just after a detected halt.
#[test]
fn keep_the_best_dealer_whose_awards_end_at_both_ends_of_a_halt() {
    check_report(&run_seed(905_117));
}

/// A dealer's gateway restarts with two open fundings that share a note.
#[test]
fn fund_no_two_orders_with_one_note_after_a_crash() {
    check_report(&run_seed(9_505_837));
}

/// The best dealer quotes late and then misfunds its award in each of six attempts. The last one does not waive it.
#[test]
#[should_panic(expected = "order-0-0 failed as Expired, with is_tradable true")]
fn trade_beside_a_dealer_that_quotes_late_and_misfunds_each_award() {
    check_report(&run_seed(9_603_043));
}
