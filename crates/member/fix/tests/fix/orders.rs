use vireo_fix::Input;
use vireo_gateway::api::{Call, ErrorCode, Failure, NewOrder, TradeStage};
use vireo_protocol::Mode;

use crate::fixture::*;

#[test]
fn report_a_bond_trade_to_both_sides() {
    let mut fixture = Fixture::new();
    let (mut client, dealer) = (fixture.start_session(CLIENT), fixture.start_session(DEALER));
    fixture.send_message(&mut client, "35=D|11=A1|55=[N/A]|48=US91282CLF67|54=1|38=1000000|40=2|44=99-24|453=2|448=trader|452=11|448=dealer-0|452=35|20001=O");
    fixture.expect_messages(&client, &["35=8|150=0|11=A1|48=US91282CLF67|22=4|38=1000000.00"]);
    let (order, status) = fixture.gateway.orders.values().next().unwrap().clone();
    assert_eq!((order.dealers, order.mode), (vec![parse_member(DEALER)], Mode::Optimistic.into()));
    assert_eq!(order.lines[0].limit_price, Some(997_500_000_000));

    // The note has accrued 167 of 184 days at 3.875%.
    let terms = format!(
        "37={}|6=99.5|381=995000.00|157=167|159=17584.92|118=1012584.92|423=1|15=USD|75=20270128|64=20270129",
        status.nullifier
    );
    fixture.gateway.start_trade("A1", "99.5");
    let fill = format!("35=8|150=F|39=2|32=1000000.00|31=99.5|14=1000000.00|151=0|58=pending|{terms}");
    fixture.expect_messages(&client, &[&format!("{fill}|11=A1|54=1|448=dealer-0")]);
    fixture.expect_messages(&dealer, &[&format!("{fill}|11={}|54=2|448=client-0", status.nullifier)]);

    fixture.gateway.advance_trade("A1", TradeStage::Challenged { response_deadline_ledger_ms: 1 });
    fixture.gateway.advance_trade("A1", TradeStage::Defended);
    fixture.gateway.advance_trade("A1", SETTLED);
    let reports = [
        "35=8|150=I|39=2|32=|58=challenged",
        "35=8|150=I|58=defended",
        &format!("35=AK|665=4|80=1000000.00|{terms}"),
    ];
    fixture.expect_messages(&client, &reports);
    fixture.expect_messages(&dealer, &reports);
}

#[test]
fn fill_and_confirm_each_leg_of_a_proven_package() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.send_message(&mut client, "35=AB|11=P1|54=B|55=[N/A]|555=2|600=[N/A]|602=US91282CLF67|624=1|687=100|600=EUR/USD|624=2|687=50|566=1.1|40=2|20001=P");
    fixture.expect_messages(&client, &["35=8|150=0|442=3|54=B|151=1"]);
    assert_eq!(fixture.gateway.orders.values().next().unwrap().0.dealers, []);
    fixture.gateway.start_trade("P1", "1.25");
    let fx_terms = "55=EUR/USD|167=FOR|54=2|15=EUR|119=62.50|120=USD|159=";
    let reports = fixture.expect_messages(
        &client,
        &[
            "35=8|150=F|442=2|48=US91282CLF67|54=1|58=settled",
            &format!("35=8|150=F|442=2|32=50.00|{fx_terms}"),
            "35=AK|48=US91282CLF67",
            &format!("35=AK|{fx_terms}"),
        ],
    );
    assert_ne!(reports[0].get_value(17), reports[1].get_value(17));
}

#[test]
fn cancel_the_fill_of_a_rejected_claim() {
    let mut fixture = Fixture::new();
    let (mut client, mut dealer) = (fixture.start_session(CLIENT), fixture.start_session(DEALER));
    fixture.submit_order(&mut client, "A1");
    fixture.gateway.start_trade("A1", "99.5");
    let fills = [&client, &dealer].map(|peer| fixture.expect_messages(peer, &["150=F"]).remove(0));
    fixture.restart_process();
    fixture.gateway.advance_trade("A1", REJECTED);
    for (peer, fill) in [&mut client, &mut dealer].into_iter().zip(fills) {
        fixture.log_on(peer, "");
        let cancellation =
            format!("35=8|150=H|39=4|19={}|11={}|32=100.00|14=0", fill.get_value(17), fill.get_value(11));
        fixture.expect_messages(peer, &["35=A", &cancellation]);
    }
}

#[test]
fn cancel_an_order_only_once_its_failure_is_final() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.gateway.fail_order("A1", Failure::NoTrade, false);
    fixture.expect_messages(&client, &["150=6|39=6|151=100.00|58=no_trade"]);
    fixture.gateway.fail_order("A1", Failure::NoTrade, true);
    fixture.restart_process();
    fixture.log_on(&mut client, "");
    fixture.expect_messages(&client, &["35=A", "150=4|39=4|11=A1|151=0|58=no_trade"]);
    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A1|20001=O"));
    fixture.expect_messages(&client, &["150=I|39=4|11=A1|58=no_trade"]);
}

#[test]
fn answer_a_retry_with_the_status_of_the_original() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let (order, other_order) = (
        format!("{BOND_ORDER}|11=A1|20001=O"),
        format!("{BOND_ORDER}|11=A1|20001=O").replace("38=100", "38=200"),
    );
    fixture.send_message(&mut client, &order);
    fixture.run_until_idle();
    fixture.restart_process();
    fixture.log_on(&mut client, "");
    fixture.send_message(&mut client, &order);
    fixture.send_message(&mut client, &other_order);
    fixture.expect_messages(&client, &["35=A", "150=I|39=0|11=A1|38=100.00", "150=8|39=8|103=6|37=NONE"]);

    fixture.gateway.start_trade("A1", "99.5");
    fixture.expect_messages(&client, &["150=F|11=A1|32=100.00"]);
    fixture.send_message(&mut client, &order);
    fixture.expect_messages(&client, &["150=I|39=2|17=0|11=A1|14=100.00|6=99.5|32=|58=pending"]);
    fixture.send_message(&mut client, &other_order);
    fixture.expect_messages(&client, &["150=8|103=6|11=A1"]);
    fixture.gateway.advance_trade("A1", SETTLED);
    fixture.expect_messages(&client, &["35=AK|11=A1|80=100.00"]);
    assert_eq!(fixture.gateway.orders.len(), 1);

    let mut other_client = fixture.start_session(OTHER_CLIENT);
    fixture.submit_order(&mut other_client, "A1");
    assert_eq!(fixture.gateway.orders.len(), 2);
}

#[test]
fn reject_an_order_whose_id_the_ledger_refuses_as_a_duplicate() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.gateway.fail_order("A1", Failure::Duplicate, true);
    fixture.expect_messages(&client, &["150=8|39=8|103=6|11=A1"]);
}

#[test]
fn name_the_order_in_the_fill_of_another_api() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    let (order, _) = fixture.gateway.orders.values().next().unwrap().clone();
    for order_id in ["live", "absent"] {
        let order = NewOrder { order_id: order_id.to_owned(), ..order.clone() };
        fixture
            .gateway
            .answer_call(&Call::SubmitOrder { member: parse_member(CLIENT), order })
            .unwrap()
            .unwrap();
    }

    fixture.gateway.start_trade("live", "99.5");
    fixture.expect_messages(&client, &["150=F|11=live"]);
    fixture.close_connection(client.connection);
    fixture.gateway.start_trade("absent", "99.5");
    fixture.run_until_idle();
    fixture.log_on(&mut client, "");
    fixture.expect_messages(&client, &["35=A", "150=F|11=absent"]);
}

#[test]
fn mark_a_repeated_fill_and_keep_its_execution_id() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.gateway.start_trade("A1", "99.5");
    let first = fixture.expect_messages(&client, &["34=3|150=F|32=100.00|14=100.00|43=|97="]).remove(0);
    let fill = format!("150=F|17={}|32=100.00|14=100.00", first.get_value(17));

    fixture.restart_process();
    fixture.log_on(&mut client, "");
    fixture.send_message(&mut client, "35=2|7=3|16=3");
    fixture.expect_messages(&client, &["35=A|34=4", &format!("34=3|43=Y|{fill}")]);

    fixture.restart_process();
    client.next_sequence = 1;
    fixture.log_on(&mut client, "|141=Y");
    fixture.advance_time(2_000);
    fixture.expect_messages(
        &client,
        &["35=A|34=1|141=Y", "150=0|97=Y", &format!("34=3|97=Y|43=|{fill}"), "35=1|112=4"],
    );

    // A confirmed report is repeated only on request.
    fixture.send_message(&mut client, "35=0|112=4");
    client.next_sequence = 1;
    fixture.send_message(&mut client, "35=A|98=0|108=30|141=Y");
    fixture.expect_messages(&client, &["35=A|34=1"]);
    fixture.close_connection(client.connection);
    fixture.log_on(&mut client, "|20002=Y");
    fixture.expect_messages(&client, &["35=A", &format!("97=Y|11=A1|{fill}")]);
    fixture.gateway.advance_trade("A1", SETTLED);
    fixture.expect_messages(&client, &["35=AK|97="]);
}

#[test]
fn deliver_the_trades_of_an_absence_but_none_from_before_the_first_logon() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let order_ids = ["A0", "A1", "A2", "A3", "A4"];
    order_ids.into_iter().for_each(|order_id| fixture.submit_order(&mut client, order_id));
    fixture.gateway.start_trade("A0", "99");
    let mut dealer = fixture.start_session(DEALER);
    fixture.close_connection(dealer.connection);
    order_ids[1..].iter().for_each(|order_id| fixture.gateway.start_trade(order_id, "99.5"));
    order_ids.into_iter().for_each(|order_id| fixture.gateway.advance_trade(order_id, SETTLED));
    fixture.run_until_idle();
    fixture.log_on(&mut dealer, "");
    fixture.expect_messages(
        &dealer,
        &[&["35=A|34=2"][..], &["150=F|31=99.5|97="; 4], &["35=AK|6=99.5"; 4]].concat(),
    );
}

#[test]
fn answer_status_requests() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let request = "35=H|11=A1|790=R1|55=EUR/USD|54=2";
    fixture.send_message(&mut client, request);
    fixture.expect_messages(&client, &["150=I|39=8|103=5|790=R1|55=EUR/USD|54=2"]);
    fixture.submit_order(&mut client, "A1");
    fixture.send_message(&mut client, request);
    fixture.expect_messages(&client, &["150=I|39=0|790=R1"]);
    fixture.gateway.start_trade("A1", "99.5");
    fixture.gateway.advance_trade("A1", SETTLED);
    fixture.expect_messages(&client, &["150=F", "35=AK"]);
    fixture.send_message(&mut client, request);
    fixture.expect_messages(&client, &["150=I|39=2|790=R1|48=US91282CLF67|54=1|14=100.00|58=settled"]);
}

#[test]
fn refuse_terms_that_an_order_would_not_honour() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    for (fields, reason) in [
        ("35=D|55=EUR/CHF|54=1|38=100|40=1", 1),
        ("35=D|55=EUR/USD|54=1|38=1,000|40=1", 13),
        ("35=D|55=EUR/USD|54=1|38=0.001|40=1", 13),
        ("35=D|55=EUR/USD|54=1|38=100|40=2|44=-1", 99),
        ("35=D|55=EUR/USD|54=1|38=100|40=2", 11),
        ("35=D|55=EUR/USD|54=1|38=100|40=1|44=1.1", 11),
        ("35=D|55=EUR/USD|54=1|38=100|40=3", 11),
        ("35=D|55=EUR/USD|54=5|38=100|40=1", 11),
        ("35=D|55=EUR/USD|54=1|38=100|40=1|15=GBP", 11),
        ("35=D|55=EUR/USD|54=1|38=100|40=1|59=1", 11),
        ("35=D|55=EUR/USD|54=1|38=100|40=1|64=20270301", 11),
        ("35=D|55=US91282CLF67|54=1|38=100|40=2|44=4.1|423=9", 11),
        ("35=AB|54=B|555=1|600=EUR/USD|624=1|687=1|40=1", 11),
        ("35=AB|54=C|555=2|600=EUR/USD|624=1|687=1|600=EUR/USD|624=1|687=1|40=1", 11),
        ("35=AB|54=B|555=2|600=EUR/USD|624=1|687=1|600=EUR/USD|624=1|687=1|40=2|44=1", 11),
    ] {
        fixture.send_message(&mut client, &format!("{fields}|11=A1"));
        fixture.expect_messages(&client, &[&format!("35=8|150=8|39=8|11=A1|103={reason}")]);
    }
    assert!(fixture.gateway.orders.is_empty());
}

#[test]
fn retry_accepted_orders_and_refuse_new_ones_under_overload() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.gateway.order_error = Some(ErrorCode::Overloaded);
    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A1"));
    fixture.expect_messages(&client, &[]);
    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A2"));
    fixture.expect_messages(&client, &["35=j|379=A2|380=4"]);
    // The repeated submission has no reply yet.
    fixture.advance_time(20);
    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A2"));
    fixture.expect_messages(&client, &["35=j|379=A2|380=4"]);
    fixture.gateway.order_error = None;
    fixture.advance_time(20);
    fixture.expect_messages(&client, &["150=0|11=A1"]);
    fixture.gateway.order_error = Some(ErrorCode::Refused);
    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A2"));
    fixture.expect_messages(&client, &["150=8|11=A2|103=99|58=not accepted"]);
}

/// Sends order A1, and returns once it is acknowledged. Its submission is then the last unanswered call.
pub fn acknowledge_unsubmitted_order(fixture: &mut Fixture, client: &mut Peer) {
    fixture.send_message(client, &format!("{BOND_ORDER}|11=A1|20001=O"));
    assert!(matches!(fixture.calls.back(), Some((_, Call::CheckOrder { .. }))));
    assert!(fixture.answer_call(fixture.calls.len() - 1));
    assert!(fixture.take_messages(client).is_empty(), "the acknowledgement must wait for the sync");
    while let Some(actions) = fixture.sync_command() {
        fixture.perform_actions(actions);
    }
    assert!(matches!(&fixture.take_messages(client)[..], [report] if report.matches_pattern("150=0|11=A1")));
    assert!(fixture.gateway.orders.is_empty());
}

/// Answers the TestRequest that follows unconfirmed reports after 2 s.
pub fn confirm_reports(fixture: &mut Fixture, client: &mut Peer) {
    fixture.advance_time(2_000);
    let request = fixture.expect_messages(client, &["35=1"]).remove(0);
    fixture.send_message(client, &format!("35=0|112={}", request.get_value(112)));
}

#[test]
fn submit_an_acknowledged_order_that_a_kill_kept_from_the_gateway() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    acknowledge_unsubmitted_order(&mut fixture, &mut client);

    fixture.restart_process();
    fixture.run_until_idle();

    fixture.gateway.start_trade("A1", "99.5");
    fixture.log_on(&mut client, "");
    fixture.expect_messages(&client, &["35=A", "150=F|11=A1"]);
}

/// Restarts the acceptor on its log, as a restore leaves that.
fn restore_backup(fixture: &mut Fixture, backup_time_ms: u64) {
    let directory = tempfile::tempdir().unwrap();
    let open_log = || vireo_runtime::Log::open(directory.path().join("fix")).unwrap();
    let mut log = open_log().0;
    for (retention_key, entry) in &fixture.log {
        log.append(entry, *retention_key).unwrap();
    }
    log.sync().unwrap();
    drop(log);
    vireo_fix::prepare_restored_log(directory.path(), fixture.config.network_id, backup_time_ms).unwrap();
    fixture.log = open_log().1.map(|entry| (0, entry)).collect();
    fixture.restart_process();
    fixture.run_until_idle();
}

#[test]
fn mark_the_fills_since_a_backup_as_possible_resends() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let backup = fixture.log.clone();
    fixture.submit_order(&mut client, "A1");
    fixture.gateway.start_trade("A1", "99.5");
    fixture.expect_messages(&client, &["150=F|11=A1"]);
    fixture.log = backup;

    restore_backup(&mut fixture, 0);

    client.next_sequence = 1;
    fixture.log_on(&mut client, "|141=Y");
    fixture.expect_messages(&client, &["35=A", "150=F|97=Y"]);
    fixture.submit_order(&mut client, "A2");
    fixture.gateway.start_trade("A2", "99.5");
    assert_eq!(fixture.expect_messages(&client, &["150=F|11=A2"])[0].find_value(97), None);
}

#[test]
fn report_the_fills_of_a_session_whose_first_logon_followed_the_backup() {
    let mut fixture = Fixture::with_generation_bytes(1);
    let mut dealer = Peer { member: DEALER, connection: 0, next_sequence: 1 };
    let mut client = fixture.start_session(CLIENT);
    ["A0", "A1"].into_iter().for_each(|order_id| fixture.submit_order(&mut client, order_id));
    fixture.gateway.start_trade("A0", "99");
    fixture.advance_time(1_000);
    let (backup, backup_time_ms) = (fixture.log.clone(), fixture.time.utc.0);
    fixture.log_on(&mut dealer, "");
    fixture.expect_messages(&dealer, &["35=A"]);
    fixture.close_connection(dealer.connection);
    fixture.advance_time(1_000);
    fixture.gateway.set_wall_time(fixture.time.utc.0);
    fixture.gateway.start_trade("A1", "99.5");
    fixture.advance_time(1_000);
    fixture.log = backup;

    restore_backup(&mut fixture, backup_time_ms);
    // Each Logon starts a generation, so these delete the one that the restore has written.
    for _ in 0..10 {
        client.next_sequence = 1;
        fixture.log_on(&mut client, "|141=Y");
        fixture.run_until_idle();
        fixture.close_connection(client.connection);
    }
    fixture.restart_process();

    dealer.next_sequence = 1;
    fixture.log_on(&mut dealer, "|141=Y");
    fixture.expect_messages(&dealer, &["35=A", "150=F|31=99.5|97=Y"]);
}

#[test]
fn report_the_fills_of_a_client_after_the_restore_of_an_empty_log() {
    let mut fixture = Fixture::new();
    let (backup, backup_time_ms) = (fixture.log.clone(), fixture.time.utc.0);
    assert!(backup.is_empty());
    fixture.advance_time(1_000);
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.close_connection(client.connection);
    fixture.gateway.set_wall_time(fixture.time.utc.0);
    fixture.gateway.start_trade("A1", "99.5");
    fixture.advance_time(1_000);
    fixture.log = backup;

    restore_backup(&mut fixture, backup_time_ms);

    client.next_sequence = 1;
    fixture.log_on(&mut client, "|141=Y");
    fixture.expect_messages(&client, &["35=A", "150=F|31=99.5|97=Y"]);
}

#[test]
#[should_panic(expected = "the fill is not reported")]
fn report_the_fills_of_a_session_after_the_loss_of_its_disk() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.close_connection(client.connection);
    fixture.gateway.start_trade("A1", "99.5");
    fixture.advance_time(1_000);
    fixture.log = Default::default();

    fixture.restart_process();

    client.next_sequence = 1;
    fixture.log_on(&mut client, "|141=Y");
    fixture.run_until_idle();
    let messages = fixture.take_messages(&client);
    assert!(messages[0].matches_pattern("35=A"));
    assert!(messages.iter().any(|message| message.matches_pattern("150=F")), "the fill is not reported");
}

#[test]
fn mark_the_failure_of_an_order_from_a_backup_as_a_possible_resend() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    restore_backup(&mut fixture, 0);
    client.next_sequence = 1;
    fixture.log_on(&mut client, "|141=Y");
    fixture.expect_messages(&client, &["35=A", "150=0|11=A1|97=Y"]);

    fixture.gateway.fail_order("A1", Failure::NoTrade, false);
    fixture.expect_messages(&client, &["150=6|11=A1|97=Y"]);
    fixture.gateway.fail_order("A1", Failure::NoTrade, true);

    fixture.expect_messages(&client, &["150=4|11=A1|97=Y"]);
    fixture.submit_order(&mut client, "A2");
    fixture.gateway.fail_order("A2", Failure::NoTrade, true);
    assert_eq!(fixture.expect_messages(&client, &["150=4|11=A2"])[0].find_value(97), None);
}

#[test]
#[should_panic(expected = "the copy has another ClOrdID")]
fn repeat_the_id_of_a_cancellation_that_followed_the_backup() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    let backup = fixture.log.clone();
    fixture.send_message(&mut client, "35=F|11=C1|41=A1");
    fixture.expect_messages(&client, &["150=6|11=C1"]);
    fixture.gateway.fail_order("A1", Failure::Cancelled, true);
    let original = fixture.expect_messages(&client, &["150=4|11=C1"]).remove(0);
    fixture.log = backup;

    restore_backup(&mut fixture, 0);

    client.next_sequence = 1;
    fixture.log_on(&mut client, "|141=Y");
    let pattern = format!("150=4|97=Y|17={}", original.get_value(17));
    let copy = fixture.expect_messages(&client, &["35=A", "150=0", &pattern]).remove(2);
    assert_eq!(copy.get_value(11), "C1", "the copy has another ClOrdID");
}

#[test]
fn start_no_order_from_the_log_of_a_backup() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    acknowledge_unsubmitted_order(&mut fixture, &mut client);

    restore_backup(&mut fixture, 0);

    let status = fixture.gateway.get_status("A1");
    assert!(matches!(status.state, vireo_gateway::api::OrderState::Failed { .. }), "{status:?}");
    client.next_sequence = 1;
    fixture.log_on(&mut client, "|141=Y");
    fixture.expect_messages(&client, &["35=A", "150=0|11=A1", "150=4|11=A1"]);
}

#[test]
fn refuse_a_logon_after_a_restore_until_one_resets_the_numbers() {
    // The small generations renew the record of the requirement.
    for (generation_bytes, is_in_backup) in [(1 << 20, true), (1, true), (1 << 20, false)] {
        let mut fixture = Fixture::with_generation_bytes(generation_bytes);
        let mut client = fixture.start_session(CLIENT);
        let backup = if is_in_backup { fixture.log.clone() } else { Vec::new() };
        fixture.submit_order(&mut client, "A1");
        fixture.log = backup;
        restore_backup(&mut fixture, 0);

        for _ in 0..12 {
            fixture.log_on(&mut client, "");
            let logout = fixture.expect_messages(&client, &["35=5"]).remove(0);
            assert!(logout.get_value(58).contains("ResetSeqNumFlag"), "{logout:?}");
            fixture.restart_process();
        }
        client.next_sequence = 1;
        fixture.log_on(&mut client, "|141=Y");
        fixture.expect_messages(&client, &["35=A|34=1"]);
        fixture.restart_process();

        fixture.log_on(&mut client, "");
        fixture.expect_messages(&client, &["35=A|34=2"]);
    }
}

#[test]
fn reject_an_acknowledged_order_that_is_refused_after_its_check() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    acknowledge_unsubmitted_order(&mut fixture, &mut client);

    fixture.gateway.order_error = Some(ErrorCode::Refused);

    fixture.expect_messages(&client, &["150=6|11=A1|58=refused"]);
    confirm_reports(&mut fixture, &mut client);
    fixture.advance_time(18_000);
    fixture.expect_messages(&client, &["150=8|39=8|11=A1|58=not accepted", "35=1"]);
}

#[test]
fn ignore_the_late_check_of_a_rejected_order_with_the_same_id() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A1"));
    let (check_id, check) = fixture.calls.pop_back().unwrap();
    let reply = fixture.gateway.answer_call(&check).unwrap();
    fixture.gateway.order_error = Some(ErrorCode::Refused);
    fixture.expect_messages(&client, &["150=8|11=A1"]);

    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A1").replace("38=100", "38=200"));
    fixture.deliver_input(Input::Reply(check_id, reply));

    fixture.expect_messages(&client, &["150=8|11=A1|38=200.00"]);
}

#[test]
fn acknowledge_an_order_between_the_fills_of_one_batch() {
    const FILL_COUNT: usize = 10 * MAX_EVENTS_PER_BURST;
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let order_ids: Vec<_> = (0..FILL_COUNT).map(|index| format!("A{index}")).collect();
    order_ids.iter().for_each(|order_id| fixture.submit_order(&mut client, order_id));
    order_ids.iter().for_each(|order_id| fixture.gateway.start_trade(order_id, "99.5"));
    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=B"));
    let actions = fixture.sync_command().unwrap();
    fixture.perform_actions(actions);

    // The poll for events is answered before the order.
    assert!(fixture.answer_call(0) && fixture.answer_call(0));
    fixture.run_until_idle();

    let mut reports = fixture.take_messages(&client);
    let index = reports.iter().position(|report| report.matches_pattern("11=B|150=0")).unwrap();
    assert!((1..=MAX_EVENTS_PER_BURST).contains(&index), "the acknowledgement follows {index} fills");
    reports.remove(index);
    assert_eq!(reports.iter().map(|report| report.get_value(11)).collect::<Vec<_>>(), order_ids);
}

#[test]
fn report_the_trades_after_a_first_logon_that_precedes_the_catch_up() {
    for (earlier_count, is_restarted) in (0..12).flat_map(|count| [(count, false), (count, true)]) {
        let mut fixture = Fixture::new();
        let mut client = fixture.start_session(CLIENT);
        let order_ids: Vec<_> = (0..12).map(|index| format!("A{index}")).collect();
        order_ids.iter().for_each(|order_id| fixture.submit_order(&mut client, order_id));
        let (earlier_ids, later_ids) = order_ids.split_at(earlier_count);
        earlier_ids.iter().for_each(|order_id| fixture.gateway.start_trade(order_id, "99"));
        let mut dealer = Peer { member: DEALER, connection: 0, next_sequence: 1 };
        fixture.log_on(&mut dealer, "");
        while fixture.sync_command().is_some() {}
        fixture.advance_time(1_000);
        fixture.gateway.set_wall_time(fixture.time.utc.0);
        later_ids.iter().for_each(|order_id| fixture.gateway.start_trade(order_id, "99.5"));
        if is_restarted {
            fixture.restart_process();
        }
        fixture.close_connection(dealer.connection);

        fixture.log_on(&mut dealer, "");

        fixture.expect_messages(&dealer, &[vec!["35=A"], vec!["150=F|31=99.5"; later_ids.len()]].concat());
    }
}

#[test]
fn replay_the_history_for_a_logon_within_a_session() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.gateway.start_trade("A1", "99.5");
    fixture.expect_messages(&client, &["150=F"]);
    confirm_reports(&mut fixture, &mut client);
    client.next_sequence = 1;
    fixture.send_message(&mut client, "35=A|98=0|108=30|141=Y|20002=Y");
    fixture.expect_messages(&client, &["35=A|34=1", "150=F|11=A1|97=Y"]);
}
