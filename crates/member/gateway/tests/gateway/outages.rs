//! What a restart, a restore, a disconnection or a halt must not cost.

use vireo_gateway::{api::*, visit_match_notices};
use vireo_protocol::{Event, Mode, rpc::LedgerRequest};

use crate::{
    claim_defence::{crash_venues, create_claim},
    deadlines::create_long_order,
    fixture::*,
};

fn list_match_notices<'a>(
    directory: &std::path::Path,
    trades: impl IntoIterator<Item = &'a vireo_protocol::TradeEffects>,
) -> Vec<(vireo_protocol::DecisionCertificate, vireo_market::messages::MatchNotice)> {
    let mut notices = Vec::new();
    let collect_notice = |certificate, notice| {
        notices.push((certificate, notice));
        false
    };
    visit_match_notices(directory, trades.into_iter().map(|trade| (trade, 0)), collect_notice).unwrap();
    notices
}

fn list_failures(fixture: &mut Fixture, after_tag: Option<u64>) -> Vec<FailedOrder> {
    match fixture.send_call(CLIENT, Call::ListFailures { member: parse_member(CLIENT), after_tag }) {
        Ok(Reply::Failures(orders)) => orders,
        reply => panic!("unexpected reply {reply:?}"),
    }
}

#[test]
fn list_the_failure_of_an_order_from_an_older_disk_after_those_that_a_reader_has_passed() {
    for is_cancelled_at_start in [false, true] {
        let (mut fixture, gateway) = (Fixture::new_funded(1), get_gateway(CLIENT));
        fixture.set_venues_paused(true);
        fixture.submit_order(&create_long_order("long")).unwrap();
        let old_disk = fixture.simulation.copy_disk(gateway);
        fixture.submit_order(&create_order("short", MILLION, Mode::Proven)).unwrap();
        fixture.wait_for_failure("short");
        let passed_tag = list_failures(&mut fixture, None)[0].tag;

        fixture.simulation.restore_disk(gateway, old_disk);
        fixture.simulation.restart_node(gateway);
        if is_cancelled_at_start {
            fixture.start_call(CLIENT, Call::SetKillSwitch { member: parse_member(CLIENT), is_on: true });
        }
        fixture.wait_for_failure("long");

        let orders = list_failures(&mut fixture, Some(passed_tag));
        assert_eq!(Vec::from_iter(orders.iter().map(|order| &order.order_id)), ["long"]);
    }
}

#[test]
fn give_an_order_that_is_accepted_during_a_disconnection_its_whole_lifetime() {
    let mut fixture = Fixture::new_funded(2);
    let settlement_nodes = fixture.network.configuration.settlement_nodes;
    fixture.simulation.set_message_filter(move |sender, envelope| {
        envelope.peer != get_gateway(CLIENT) || !settlement_nodes.contains(sender)
    });
    fixture.run_for(35_000);

    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.simulation.set_message_filter(|_, _| true);

    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn state_no_deadline_beyond_the_lifetime_of_an_order_that_is_accepted_during_a_halt() {
    let mut fixture = Fixture::new_funded(2);
    let order = NewOrder { lifetime_ms: Some(60_000), ..create_order("a", MILLION, Mode::Proven) };
    let halted_ms = fixture.get_balances(CLIENT).complete.ledger_time_ms;
    fixture.set_venues_paused(true);
    fixture.committee.set_halted(true);
    fixture.run_for(20_000);

    assert_eq!(fixture.submit_order(&order).unwrap().status.deadline_ledger_ms, None);
    fixture.committee.set_halted(false);
    fixture.run_for(3_000);
    let deadline_ms = fixture.submit_order(&order).unwrap().status.deadline_ledger_ms.unwrap();
    fixture.simulation.restart_node(get_gateway(CLIENT));

    assert!((59_000..62_000).contains(&(deadline_ms - halted_ms)), "{deadline_ms} after {halted_ms}");
    assert_eq!(fixture.submit_order(&order).unwrap().status.deadline_ledger_ms, Some(deadline_ms));
}

#[test]
fn continue_an_order_across_restarts_that_follow_each_other_closely() {
    let mut fixture = Fixture::new_funded(3);
    fixture.set_venues_paused(true);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();

    for _ in 0..3 {
        fixture.simulation.crash_node(get_gateway(CLIENT));
        fixture.run_for(3_500);
        // The gateway is ready, and stops again before the next block.
        fixture.committee.set_halted(true);
        fixture.simulation.restart_node(get_gateway(CLIENT));
        fixture.run_for(300);
        fixture.committee.set_halted(false);
    }
    fixture.set_venues_paused(false);

    fixture.wait_for_settlement("a", DEALERS[1]);
}

fn check_quotes_after_outage(mode: Mode) {
    let mut fixture = Fixture::new(4).with_auction_archive().fund_members();
    fixture.run_for(3_000);
    fixture.submit_order(&create_order("a", MILLION, mode)).unwrap();
    fixture
        .run_until(|fixture| fixture.events.iter().any(|event| matches!(event.kind, EventKind::Request(_))));

    fixture.simulation.crash_node(get_gateway(CLIENT));
    let is_settlement = |event: &Event| matches!(event, Event::TradeSettled(_) | Event::ClaimSettled { .. });
    fixture.run_until(|fixture| fixture.count_events(is_settlement) == 1);
    fixture.run_for(1_500);
    let mut count_notices_after_restart = || {
        fixture.simulation.restart_node(get_gateway(CLIENT));
        fixture.run_for(1_500);
        fixture.simulation.crash_node(get_gateway(CLIENT));
        let events = fixture.committee.list_events();
        let trades = events.iter().filter_map(|event| match event {
            Event::TradeSettled(effects) | Event::ClaimAccepted { effects, .. } => Some(&**effects),
            _ => None,
        });
        let notices = list_match_notices(&fixture.get_archive_directory(), trades);
        notices.iter().filter(|(_, notice)| notice.quotes.len() == DEALERS.len()).count()
    };

    let notice_count = count_notices_after_restart();
    assert!(notice_count > 0);
    assert_eq!(count_notices_after_restart(), notice_count);
}

#[test]
fn archive_the_quotes_of_a_trade_that_settled_while_its_gateway_was_down() {
    check_quotes_after_outage(Mode::Proven);
}

#[test]
fn archive_the_quotes_of_a_claim_that_settled_while_its_gateway_was_down() {
    check_quotes_after_outage(Mode::Optimistic);
}

#[test]
fn archive_the_quotes_of_a_trade_whose_gateway_was_down_for_a_minute() {
    check_quotes_after_long_outage(|fixture| fixture.run_for(60_000));
}

#[test]
fn archive_the_quotes_of_a_trade_whose_venue_restarted_while_its_gateway_was_down() {
    check_quotes_after_long_outage(|fixture| {
        fixture.run_for(60_000);
        restart_decision_nodes(fixture);
    });
}

#[test]
fn archive_the_quotes_of_a_trade_whose_venue_pruned_its_log_between_restarts() {
    check_quotes_after_long_outage(|fixture| {
        for _ in 0..3 {
            fixture.run_for(100_000);
            restart_decision_nodes(fixture);
        }
    });
}

#[test]
fn archive_the_quotes_of_a_trade_whose_batch_expired_while_its_venue_and_gateway_were_down() {
    check_quotes_after_long_outage(|fixture| {
        list_decision_nodes(fixture).into_iter().for_each(|node| fixture.simulation.crash_node(node));
        fixture.run_for(100_000);
        restart_decision_nodes(fixture);
        fixture.run_for(3_000);
    });
}

#[test]
fn archive_the_quotes_of_a_trade_whose_gateway_was_partitioned_from_its_venue_for_a_minute() {
    let (mut fixture, gateway) = (Fixture::new(4).with_auction_archive().fund_members(), get_gateway(CLIENT));
    fixture.run_for(3_000);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture
        .run_until(|fixture| fixture.events.iter().any(|event| matches!(event.kind, EventKind::Request(_))));
    let decision_nodes = list_decision_nodes(&fixture);
    // A simulated partition closes no connection, so a restart stands in for the transport's timeout.
    fixture.simulation.crash_node(gateway);
    fixture.run_until(|fixture| fixture.count_trades() == 1);
    fixture.simulation.set_partition(&[&[gateway], &decision_nodes]);
    fixture.simulation.restart_node(gateway);

    fixture.run_for(60_000);
    fixture.simulation.heal_partition();
    fixture.run_for(3_000);
    fixture.simulation.crash_node(gateway);

    let events = fixture.committee.list_events();
    let trades = events.iter().filter_map(|event| match event {
        Event::TradeSettled(effects) => Some(&**effects),
        _ => None,
    });
    let notices = list_match_notices(&fixture.get_archive_directory(), trades);
    assert!(!notices.is_empty(), "the gateway stopped fetching the quotes");
}

#[test]
fn report_a_notice_as_pending_until_it_is_archived_or_its_venue_has_none() {
    for is_notice_lost in [false, true] {
        let (mut fixture, gateway) =
            (Fixture::new(4).with_auction_archive().fund_members(), get_gateway(CLIENT));
        fixture.run_for(3_000);
        fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
        fixture.wait_for_settlement("a", DEALERS[1]);
        let events = fixture.committee.list_events();
        let trade = events.iter().find_map(|event| match event {
            Event::TradeSettled(effects) => Some(&**effects),
            _ => None,
        });
        let (trade, height) = (trade.unwrap(), fixture.get_balances(CLIENT).complete.height);
        let is_pending = |fixture: &mut Fixture, height| {
            let (member, trade_digest) = (parse_member(CLIENT), trade.reference.trade_digest);
            match fixture.send_call(CLIENT, Call::CheckNotice { member, trade_digest, height }) {
                Ok(Reply::NoticeChecked { is_pending }) => is_pending,
                reply => panic!("unexpected reply {reply:?}"),
            }
        };
        assert!(is_pending(&mut fixture, height), "the notice may be unwritten");

        // The successor lacks the archive's uncommitted entries, and the venue does not answer.
        let decision_nodes = list_decision_nodes(&fixture);
        decision_nodes.iter().for_each(|node| fixture.simulation.pause_node(*node));
        fixture.simulation.crash_node(gateway);
        std::fs::remove_dir_all(fixture.get_archive_directory()).unwrap();
        fixture.take_over(CLIENT);
        fixture.resend_calls();
        fixture.run_for(10_000);
        assert!(is_pending(&mut fixture, height), "the notice is being fetched");

        for node in decision_nodes {
            fixture.simulation.resume_node(node);
            if is_notice_lost {
                fixture.simulation.wipe_node(node);
                fixture.simulation.restart_node(node);
            }
        }
        fixture.run_for(60_000);

        assert!(!is_pending(&mut fixture, height), "is_notice_lost is {is_notice_lost}");
        assert!(is_pending(&mut fixture, u64::MAX), "the gateway has not read that block");
        fixture.simulation.crash_node(gateway);
        assert_eq!(list_match_notices(&fixture.get_archive_directory(), [trade]).is_empty(), is_notice_lost);
    }
}

#[test]
fn archive_the_quotes_of_a_trade_that_a_checkpoint_covers_before_they_are_synced() {
    for is_notice_lost in [true, false] {
        let (mut fixture, gateway) =
            (Fixture::new(4).with_auction_archive().fund_members(), get_gateway(CLIENT));
        fixture.run_for(3_000);
        fixture.simulation.set_message_filter(move |_, envelope| {
            let is_notice = matches!(envelope.decode(), Ok(vireo_market::messages::ToMember::Matched { .. }));
            !(is_notice_lost && is_notice && envelope.peer == gateway)
        });
        fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
        fixture.wait_for_settlement("a", DEALERS[1]);
        crate::faults::write_checkpoint(&mut fixture);

        fixture.simulation.crash_node(gateway);
        // A power loss drops the archive's unsynced entries.
        std::fs::remove_dir_all(fixture.get_archive_directory()).unwrap();
        fixture.simulation.set_message_filter(|_, _| true);
        fixture.simulation.restart_node(gateway);
        fixture.run_for(3_000);
        fixture.simulation.crash_node(gateway);

        let events = fixture.committee.list_events();
        let trades = events.iter().filter_map(|event| match event {
            Event::TradeSettled(effects) => Some(&**effects),
            _ => None,
        });
        let notices = list_match_notices(&fixture.get_archive_directory(), trades);
        assert!(!notices.is_empty(), "the quotes are lost, with is_notice_lost {is_notice_lost}");
    }
}

#[test]
fn trade_an_order_whose_only_dealer_has_just_returned_with_an_empty_disk() {
    for downtime_ms in [0, 15_000] {
        let mut fixture = Fixture::new_funded(7);
        fixture.run_for(3_000);
        fixture.simulation.wipe_node(get_gateway(DEALERS[1]));
        fixture.run_for(downtime_ms);
        fixture.simulation.restart_node(get_gateway(DEALERS[1]));
        fixture.run_for(300);

        let order = NewOrder { dealers: vec![parse_member(DEALERS[1])], ..create_long_order("a") };
        fixture.submit_order(&order).unwrap();

        fixture.wait_for_settlement("a", DEALERS[1]);
    }
}

/// Restarts the only dealer's gateway 1 s into a halt of 15 s, and returns the final state of an order from 1 s before its end.
fn submit_order_in_long_halt(is_wiped: bool) -> OrderState {
    let (mut fixture, gateway) = (Fixture::new_funded(7), get_gateway(DEALERS[1]));
    let settlement_nodes = fixture.network.configuration.settlement_nodes;
    fixture.run_for(3_000);
    fixture.committee.set_halted(true);
    settlement_nodes[..6].iter().for_each(|node| fixture.simulation.pause_node(*node));
    fixture.run_for(1_000);
    if is_wiped {
        fixture.simulation.wipe_node(gateway);
    }
    fixture.simulation.restart_node(gateway);
    fixture.run_for(13_000);
    fixture.start_order(&NewOrder { dealers: vec![parse_member(DEALERS[1])], ..create_long_order("a") });
    fixture.run_for(1_000);
    fixture.committee.set_halted(false);
    settlement_nodes[..6].iter().for_each(|node| fixture.simulation.resume_node(*node));
    fixture.wait_for_state("a", OrderStatus::is_final)
}

#[test]
fn trade_an_order_whose_only_dealer_returned_with_an_empty_disk_early_in_a_long_halt() {
    for (is_wiped, disk) in [(false, "intact"), (true, "empty")] {
        let state = submit_order_in_long_halt(is_wiped);

        assert!(matches!(state, OrderState::Traded(_)), "on an {disk} disk the order ended as {state:?}");
    }
}

#[test]
fn archive_the_quotes_of_a_claim_whose_coordinator_stops_during_a_partition_of_its_gateway() {
    let (mut fixture, gateway) = (Fixture::new(4).with_auction_archive().fund_members(), get_gateway(CLIENT));
    let decision_nodes = list_decision_nodes(&fixture);
    // A gateway that has checked the daily prices is connected to every decision node.
    for &node in &decision_nodes {
        let message = vireo_market::messages::ToVenue::FetchDecisions { claims: Vec::new() };
        fixture.simulation.send_message(gateway, vireo_protocol::wire::Envelope::new(node, &message));
    }
    fixture.run_for(3_000);
    fixture.submit_order(&create_order("a", MILLION, Mode::Optimistic)).unwrap();
    fixture
        .run_until(|fixture| fixture.events.iter().any(|event| matches!(event.kind, EventKind::Request(_))));
    let (sender, senders) = std::sync::mpsc::channel();
    fixture.simulation.set_message_filter(move |key, envelope| {
        if envelope.peer == gateway {
            _ = sender.send(*key);
        }
        *key != gateway && envelope.peer != gateway
    });

    // Only a node that sends something notices the partition. The first is the coordinator, with the notice.
    let mut coordinator = None;
    for _ in 0..20 {
        fixture.run_for(3_000);
        for node in senders.try_iter().filter(|node| decision_nodes.contains(node)) {
            coordinator.get_or_insert(node);
            fixture.simulation.close_connection(node, gateway);
        }
    }
    fixture.simulation.crash_node(coordinator.unwrap());
    fixture.simulation.set_message_filter(|_, _| true);
    fixture.run_for(10_000);
    fixture.simulation.crash_node(gateway);

    let events = fixture.committee.list_events();
    let trades = Vec::from_iter(events.iter().filter_map(|event| match event {
        Event::ClaimAccepted { effects, .. } => Some(&**effects),
        _ => None,
    }));
    assert_eq!(trades.len(), 1);
    let notices = list_match_notices(&fixture.get_archive_directory(), trades);
    assert!(!notices.is_empty(), "only the coordinator has kept the quotes");
}

fn list_decision_nodes(fixture: &Fixture) -> Vec<vireo_crypto::PublicKey> {
    fixture.network.configuration.venues.iter().flat_map(|venue| venue.decision_nodes).collect()
}

fn restart_decision_nodes(fixture: &mut Fixture) {
    for node in list_decision_nodes(fixture) {
        fixture.simulation.prune_log(node);
        fixture.simulation.restart_node(node);
    }
}

fn check_quotes_after_long_outage(run_outage: impl FnOnce(&mut Fixture)) {
    let mut fixture = Fixture::new(4).with_auction_archive().fund_members();
    fixture.run_for(3_000);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture
        .run_until(|fixture| fixture.events.iter().any(|event| matches!(event.kind, EventKind::Request(_))));
    fixture.simulation.crash_node(get_gateway(CLIENT));
    fixture.run_until(|fixture| fixture.count_trades() == 1);

    run_outage(&mut fixture);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.run_for(3_000);
    fixture.simulation.crash_node(get_gateway(CLIENT));

    let events = fixture.committee.list_events();
    let trades = events.iter().filter_map(|event| match event {
        Event::TradeSettled(effects) => Some(&**effects),
        _ => None,
    });
    let notices = list_match_notices(&fixture.get_archive_directory(), trades);
    assert!(!notices.is_empty(), "the venue has dropped the quotes");
}

/// The mock committee executes what it has stored however old it is, as a lying leader can.
fn check_no_trade_after_a_long_halt(rules_version: u32) {
    for lifetime_ms in [None, Some(MAX_LIFETIME_MS)] {
        let proof_scheme = vireo_crypto::ProofScheme::Lookup;
        let spec = vireo_prover::testing::create_genesis_spec(vireo_protocol::Parameters {
            proof_scheme,
            ..Default::default()
        });
        let spec = vireo_protocol::GenesisSpec { version: rules_version, ..spec };
        let mut fixture = Fixture::from_genesis(6, spec, true).fund_members();
        fixture.run_for(1_000);
        fixture.committee.set_halted(true);
        fixture.submit_order(&NewOrder { lifetime_ms, ..create_order("a", MILLION, Mode::Proven) }).unwrap();
        fixture.run_for(1_000);
        if lifetime_ms.is_some() {
            fixture.cancel_order("a").unwrap();
        }
        fixture.simulation.crash_node(get_gateway(CLIENT));

        fixture.run_for(40_000);
        fixture.committee.set_halted(false);
        fixture.run_for(3_000);

        assert_eq!(
            fixture.count_trades(),
            0,
            "the attempt has outlived its order, with lifetime_ms {lifetime_ms:?}"
        );
        assert_eq!(fixture.count_events(|event| matches!(event, Event::InstructionRefused { .. })), 1);
    }
}

#[test]
fn trade_no_attempt_after_a_long_halt_although_no_gateway_has_revoked_it() {
    check_no_trade_after_a_long_halt(2);
}

#[test]
fn repeat_a_defence_that_no_settlement_node_received_during_a_long_halt() {
    let mut fixture = Fixture::with_instruction_nodes(5).fund_members();
    let claim = create_claim(&mut fixture);
    crash_venues(&mut fixture);
    fixture.send_call(DEALERS[0], Call::Challenge { claims: vec![claim] }).unwrap();
    fixture
        .simulation
        .set_message_filter(|_, envelope| !matches!(envelope.decode(), Ok(LedgerRequest::Submit(_))));
    fixture.run_for(fixture.network.configuration.parameters.response_window_ms / 2 + 3_000);

    fixture.committee.set_halted(true);
    fixture.run_for(25_000);
    fixture.committee.set_halted(false);
    fixture.simulation.set_message_filter(|_, _| true);

    assert!(fixture.wait_for_settlement("a", DEALERS[1]).was_challenged);
}

#[test]
fn require_no_lease_for_a_revocation_a_challenge_or_a_defence() {
    use vireo_runtime::{Core, LeaseRequirement};

    let check_submissions = |fixture: &mut Fixture, member, expected, run: &dyn Fn(&mut Fixture)| {
        let (sender, requirements) = std::sync::mpsc::channel();
        fixture.simulation.set_message_filter(move |key, envelope| {
            if *key == get_gateway(member) && matches!(envelope.decode(), Ok(LedgerRequest::Submit(_))) {
                _ = sender.send(vireo_gateway::GatewayCore::get_lease_requirement(envelope));
            }
            true
        });
        run(fixture);
        let mut requirements: Vec<_> = requirements.try_iter().collect();
        requirements.dedup();
        assert_eq!(requirements, [expected]);
    };
    let fixture = &mut Fixture::with_instruction_nodes(5).fund_members();
    let claim = create_claim(fixture);
    crash_venues(fixture);

    check_submissions(fixture, DEALERS[0], LeaseRequirement::None, &|fixture| {
        fixture.send_call(DEALERS[0], Call::Challenge { claims: vec![claim] }).unwrap();
    });
    check_submissions(fixture, CLIENT, LeaseRequirement::None, &|fixture| {
        fixture.wait_for_settlement("a", DEALERS[1]);
    });
    check_submissions(fixture, CLIENT, LeaseRequirement::None, &|fixture| {
        fixture.submit_order(&create_long_order("b")).unwrap();
        fixture.run_for(100);
        fixture.cancel_order("b").unwrap();
        fixture.wait_for_failure("b");
    });
    check_submissions(fixture, CLIENT, LeaseRequirement::Quorum, &|fixture| {
        let payment = NewPayment {
            payment_id: "p".to_owned(),
            asset: "USD".parse().unwrap(),
            action: PaymentAction::Transfer { payee: parse_member(DEALERS[0]), amount: 1 },
            reference: String::new(),
        };
        fixture.send_call(CLIENT, Call::SubmitPayment { member: parse_member(CLIENT), payment }).unwrap();
    });
}
