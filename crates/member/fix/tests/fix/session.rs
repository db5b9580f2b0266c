use vireo_fix::{Input, codec::UtcTimestamp};
use vireo_gateway::api::{Call, Failure};

use crate::{fixture::*, orders::confirm_reports, wire::create_frame};

fn exchange_heartbeats(fixture: &mut Fixture, peer: &mut Peer, count: usize) {
    for _ in 0..count {
        fixture.send_message(peer, "35=1|112=ping");
        fixture.expect_messages(peer, &["35=0|112=ping"]);
    }
}

#[test]
fn discard_a_repeated_gap_fill_and_log_out_on_a_low_number() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    exchange_heartbeats(&mut fixture, &mut client, 8);
    assert_eq!(client.next_sequence, 10);

    fixture.send_numbered_message(&client, 5, "35=4|43=Y|123=Y|36=8");
    fixture.expect_messages(&client, &[]);
    assert!(fixture.is_connected(&client));

    fixture.send_numbered_message(&client, 5, "35=4|123=Y|36=8");
    fixture.expect_messages(&client, &["35=5|58=MsgSeqNum too low, expecting 10 but received 5"]);
    assert!(!fixture.is_connected(&client));
}

#[test]
fn fill_the_gap_after_the_last_stored_report() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.submit_order(&mut client, "A2");
    exchange_heartbeats(&mut fixture, &mut client, 3);
    let original_time = fixture.time.utc;
    fixture.advance_time(500);

    fixture.send_message(&mut client, "35=2|7=2|16=6");
    fixture.expect_messages(
        &client,
        &[
            &format!("35=8|34=2|43=Y|122={original_time}|11=A1"),
            &format!("35=8|34=3|43=Y|122={original_time}|11=A2"),
            "35=4|34=4|43=Y|123=Y|36=7",
        ],
    );
    fixture.send_message(&mut client, "35=2|7=1|16=2");
    fixture.expect_messages(&client, &["35=4|34=1|36=2", "35=8|34=2"]);
    fixture.send_message(&mut client, "35=2|7=7|16=0");
    fixture.expect_messages(&client, &["35=3|34=7|371=7|373=5"]);
}

#[test]
fn send_and_submit_nothing_before_the_sync() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let call_count = fixture.calls.len();
    fixture.send_message(&mut client, "35=1|112=ping");
    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A1"));
    // A check stores nothing, and the acknowledgement that it permits waits too.
    assert!(
        matches!(fixture.calls[call_count].1, Call::CheckOrder { .. }) && fixture.answer_call(call_count)
    );
    assert_eq!((fixture.take_messages(&client), fixture.calls.len()), (vec![], call_count));

    fixture.restart_process();
    fixture.log_on(&mut client, "");
    fixture.expect_messages(&client, &["35=A|34=2", "35=2|7=2|16=0"]);
    assert!(fixture.gateway.orders.is_empty());
}

#[test]
fn request_a_gap_once_and_serve_a_resend_inside_it() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let (order, duplicate) = (format!("{BOND_ORDER}|11=A1"), format!("43=Y|122={}", fixture.time.utc));
    fixture.send_numbered_message(&client, 3, &order);
    fixture.send_numbered_message(&client, 4, "35=2|7=1|16=1");
    fixture.expect_messages(&client, &["35=2|7=2|16=0", "35=4|34=1|36=2"]);

    fixture.send_numbered_message(&client, 2, "35=4|43=Y|123=Y|36=3");
    fixture.send_numbered_message(&client, 3, &format!("{order}|{duplicate}"));
    fixture.send_numbered_message(&client, 3, &format!("{order}|{duplicate}"));
    fixture.send_numbered_message(&client, 4, "35=4|43=Y|123=Y|36=5");
    fixture.expect_messages(&client, &["35=8|150=0|11=A1"]);
    client.next_sequence = 5;
    exchange_heartbeats(&mut fixture, &mut client, 1);
}

#[test]
fn never_lower_the_expected_number() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.send_numbered_message(&client, 1, "35=4|36=20");
    fixture.send_numbered_message(&client, 1, "35=4|36=19");
    fixture.expect_messages(&client, &["35=3|371=36|373=5"]);
    client.next_sequence = 20;
    exchange_heartbeats(&mut fixture, &mut client, 1);
}

#[test]
fn refuse_a_logon_without_the_members_own_token() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    for (member, fields) in [
        (OTHER_CLIENT, "35=A|98=0|108=30"),
        (OTHER_CLIENT, "35=A|98=0|108=30|554=wrong"),
        (OTHER_CLIENT, "35=A|98=0|108=30|554=token-client-0"),
        (OTHER_CLIENT, "35=0|554=token-client-1"),
        (CLIENT, "35=A|98=0|108=30|554=token-client-0"),
    ] {
        for (reset_field, replies) in [("", &[][..]), ("|141=Y", &["35=5|34=1"])] {
            let mut peer = Peer { member, connection: fixture.open_connection(), next_sequence: 1 };
            fixture.send_message(&mut peer, &format!("{fields}{reset_field}"));
            fixture.expect_messages(&peer, replies);
            assert!(!fixture.is_connected(&peer));
        }
    }
    exchange_heartbeats(&mut fixture, &mut client, 1);
    fixture.start_session(OTHER_CLIENT);
}

#[test]
fn close_silent_connections() {
    let mut fixture = Fixture::new();
    let (client, anonymous) = (fixture.start_session(CLIENT), fixture.open_connection());
    fixture.advance_time(30_000);
    fixture.expect_messages(&client, &["35=0|112="]);
    assert!(!fixture.open_connections.contains(&anonymous));
    fixture.advance_time(33_999);
    fixture.expect_messages(&client, &["35=1", "35=0"]);
    fixture.advance_time(1);
    fixture.expect_messages(&client, &["35=5|58=heartbeat timeout"]);
    assert!(!fixture.is_connected(&client));
}

#[test]
fn reject_an_invalid_message_and_consume_its_number() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    for (fields, reply) in [
        ("35=G|11=A2|41=A1".to_owned(), "35=j|372=G|379=A2|380=3"),
        ("35=Z|117=Q1|298=1".to_owned(), "35=j|372=Z|379=Q1|380=3"),
        (BOND_ORDER.to_owned(), "35=3|371=11|373=1"),
        (format!("{BOND_ORDER}|11="), "35=3|371=11|373=4"),
        (format!("{BOND_ORDER}|11=A\n1"), "35=3|371=11|373=6"),
        (format!("{BOND_ORDER}|11={}", "A".repeat(129)), "35=3|371=11|373=5"),
        (format!("{BOND_ORDER}|11=A1|38=200"), "35=3|371=38|373=13"),
        (format!("{BOND_ORDER}|11=A1|43=Y"), "35=3|371=122|373=1"),
        (format!("{BOND_ORDER}|11=A1|453=2|448=dealer-0|452=35"), "35=3|371=453|373=16"),
        (format!("{BOND_ORDER}|11=A1|448=dealer-0|452=35"), "35=3|371=453|373=16"),
        (format!("{BOND_ORDER}|11=A1|453=1|452=35|448=dealer-0"), "35=3|371=448|373=15"),
    ] {
        fixture.send_message(&mut client, &fields);
        fixture.expect_messages(&client, &[reply]);
    }
    assert!(fixture.gateway.orders.is_empty());
}

#[test]
fn log_out_on_a_wrong_header_or_lost_framing() {
    let (time, old_time) = (Fixture::new().time.utc, UtcTimestamp(1_000));
    for (bytes, replies) in [
        (create_frame(&format!("35=0|49=client-1|56=VIREO|34=2|52={time}")), &["35=3|373=9", "35=5"][..]),
        (create_frame(&format!("35=0|49=client-0|56=VIREO|34=2|52={old_time}")), &["35=3|373=10", "35=5"]),
        (create_frame(&format!("35=0|49=client-0|56=VIREO|52={time}")), &["35=5|58=tag 34 is required"]),
        (b"8=FIX.4.2\x019=5\x01".to_vec(), &["35=5"]),
        (b"8=FIX.4.4\x019=65537\x01".to_vec(), &["35=5|58=BodyLength (9) must be a number of at most 65536"]),
    ] {
        let mut fixture = Fixture::new();
        let client = fixture.start_session(CLIENT);
        fixture.deliver_input(Input::Received(client.connection, bytes));
        fixture.expect_messages(&client, replies);
        assert!(!fixture.is_connected(&client));
    }
}

#[test]
fn ignore_a_garbled_message_and_join_split_ones() {
    let mut fixture = Fixture::new();
    let client = fixture.start_session(CLIENT);
    let frame = create_frame(&fixture.add_header(&client, 2, "35=1|112=ping"));
    let mut garbled = frame.clone();
    garbled[20] ^= 1;
    for byte in [garbled, frame].concat() {
        fixture.deliver_input(Input::Received(client.connection, vec![byte]));
    }
    fixture.expect_messages(&client, &["35=0|34=2|112=ping"]);
}

#[test]
fn bound_the_reports_of_a_member_that_confirms_none() {
    const MAX_UNCONFIRMED_REPORTS: u64 = 65_536;
    let mut fixture = Fixture::with_generation_bytes(16 << 20);
    let mut client = fixture.start_session(CLIENT);
    for _ in 0..MAX_UNCONFIRMED_REPORTS {
        fixture.send_message(&mut client, "35=G");
    }
    fixture.run_until_idle();
    fixture.output.clear();
    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A1"));
    fixture.expect_messages(&client, &["35=j|379=A1|380=4"]);

    fixture.is_writable = false;
    fixture.send_message(&mut client, "35=2|7=1|16=0");
    fixture.run_until_idle();
    let byte_count = fixture.output[&client.connection].len();
    assert!(byte_count < 2 << 20, "a resend queued {byte_count} bytes");
    fixture.is_writable = true;
    fixture.deliver_input(Input::Written(client.connection, byte_count));
    fixture.run_until_idle();
    let messages = fixture.take_messages(&client);
    assert_eq!(
        messages.iter().filter(|message| message.matches_pattern("35=j|43=Y")).count() as u64,
        MAX_UNCONFIRMED_REPORTS
    );

    let test_request = messages.last().unwrap();
    fixture.send_message(&mut client, &format!("35=0|112={}", test_request.get_value(112)));
    fixture.submit_order(&mut client, "A1");
}

#[test]
fn bound_the_log_entries_of_pipelined_resets() {
    const REPORT_COUNT: usize = 10_000;
    let mut fixture = Fixture::with_generation_bytes(1 << 30);
    let mut peers = [CLIENT, OTHER_CLIENT, DEALER].map(|member| fixture.start_session(member));
    for peer in &mut peers {
        (0..REPORT_COUNT).for_each(|_| fixture.send_message(peer, "35=G"));
    }
    fixture.run_until_idle();
    let first_index = fixture.log.len();
    let inputs = peers.each_ref().map(|peer| {
        let reset = create_frame(&fixture.add_header(peer, 1, "35=A|98=0|108=30|141=Y"));
        Input::Received(peer.connection, reset.repeat(80))
    });

    fixture.deliver_inputs(inputs);
    fixture.run_until_idle();

    let max_byte_count = fixture.log[first_index..].iter().map(|(_, entry)| entry.len()).max().unwrap();
    assert!(max_byte_count < 8 << 20, "an entry has {max_byte_count} bytes");
    assert!(!fixture.is_connected(&peers[0]));
    fixture.advance_time(1_000);
    peers[0].next_sequence = 1;
    fixture.log_on(&mut peers[0], "|141=Y");
    fixture.run_until_idle();
    let messages = fixture.take_messages(&peers[0]);
    assert_eq!(messages.iter().filter(|message| message.matches_pattern("35=j|97=Y")).count(), REPORT_COUNT);
}

#[test]
fn count_resent_reports_as_unconfirmed_after_requests_from_newest_to_oldest() {
    const REPORT_COUNT: u64 = 65_536;
    let mut fixture = Fixture::with_generation_bytes(1 << 30);
    let mut client = fixture.start_session(CLIENT);
    (0..REPORT_COUNT).for_each(|_| fixture.send_message(&mut client, "35=G"));
    fixture.advance_time(5_000);
    fixture.run_until_idle();
    let end_sequence: u64 = fixture.take_messages(&client).last().unwrap().get_value(112).parse().unwrap();
    fixture.send_message(&mut client, &format!("35=0|112={end_sequence}"));
    fixture.submit_order(&mut client, "A1");

    let inputs: Vec<_> = (1..end_sequence)
        .rev()
        .map(|sequence| {
            client.next_sequence += 1;
            let request = fixture.add_header(
                &client,
                client.next_sequence - 1,
                &format!("35=2|7={sequence}|16={sequence}"),
            );
            Input::Received(client.connection, create_frame(&request))
        })
        .collect();
    fixture.deliver_inputs(inputs);
    fixture.run_until_idle();
    fixture.output.clear();

    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A2"));
    fixture.expect_messages(&client, &["35=j|379=A2|380=4"]);
}

#[test]
fn continue_at_the_next_frame_after_garbled_framing() {
    for garbled in [
        "\r\n",
        "8=FIX.4.4|9=x|35=0|10=000|",
        "8=FIX.4.4|9=2|35=0|10=000|",
        "8=FIX.4.4|9=20|35=0|10=000|",
        "8=FIX.4.4|35=0|9=5|10=000|",
    ] {
        let mut fixture = Fixture::new();
        let client = fixture.start_session(CLIENT);
        let frame = create_frame(&fixture.add_header(&client, 2, "35=1|112=ping"));
        for byte in [garbled.replace('|', "\x01").into_bytes(), frame].concat() {
            fixture.deliver_input(Input::Received(client.connection, vec![byte]));
        }
        fixture.expect_messages(&client, &["35=0|34=2|112=ping"]);
    }
}

#[test]
fn repeat_the_reports_that_an_older_disk_sent_under_used_numbers() {
    for is_restarted_again in [false, true] {
        let mut fixture = Fixture::new();
        let mut client = fixture.start_session(CLIENT);
        fixture.submit_order(&mut client, "A1");
        let (log, old_sequence) = (fixture.log.clone(), client.next_sequence);
        exchange_heartbeats(&mut fixture, &mut client, 3);
        fixture.log = log;
        fixture.restart_process();
        fixture.gateway.start_trade("A1", "99.5");

        // The engine expects the number 6, so it drops this connection, and accepts the next Logon.
        fixture.log_on(&mut client, "");
        let fill = fixture.expect_messages(&client, &["35=A|34=3", "35=2", "150=F"]).remove(2);
        fixture.close_connection(client.connection);
        if is_restarted_again {
            fixture.restart_process();
        }
        fixture.log_on(&mut client, "");
        fixture.expect_messages(&client, &["35=A|34=6", "35=2"]);
        let gap_fill = format!("35=4|43=Y|123=Y|36={}", client.next_sequence);
        fixture.send_numbered_message(&client, old_sequence, &gap_fill);
        confirm_reports(&mut fixture, &mut client);

        fixture.expect_messages(&client, &[&format!("150=F|97=Y|17={}", fill.get_value(17))]);
        confirm_reports(&mut fixture, &mut client);
        fixture.expect_messages(&client, &[]);
    }
}

/// Logs on to a gateway that has reported the provisional failure of `A1` as number 3 since its start.
fn log_on_after_unseen_failure(update_order: impl FnOnce(&mut Fixture)) -> (Fixture, Peer) {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.gateway.fail_order("A1", Failure::Expired, false);
    fixture.restart_process();
    fixture.run_until_idle();
    update_order(&mut fixture);
    fixture.run_until_idle();
    fixture.log_on(&mut client, "");
    (fixture, client)
}

#[test]
fn send_no_report_before_one_that_the_member_may_have_skipped() {
    let (mut fixture, mut client) = log_on_after_unseen_failure(|fixture| {
        fixture.gateway.get_status("A1").state = vireo_gateway::api::OrderState::Open;
        fixture.gateway.start_trade("A1", "99.5");
    });

    fixture.expect_messages(&client, &["35=A", "150=6|97=Y", "150=F"]);
    confirm_reports(&mut fixture, &mut client);
    fixture.expect_messages(&client, &[]);
}

#[test]
#[should_panic(expected = "the final report is first")]
fn resend_no_report_before_one_that_the_member_has_skipped() {
    let (mut fixture, mut client) =
        log_on_after_unseen_failure(|fixture| fixture.gateway.fail_order("A1", Failure::Expired, true));
    fixture.expect_messages(&client, &["35=A"]);

    fixture.send_message(&mut client, "35=2|7=4|16=0");

    fixture.run_until_idle();
    assert!(!fixture.take_messages(&client)[0].matches_pattern("150=4"), "the final report is first");
}

#[test]
fn repeat_no_report_that_the_member_has_requested_after_a_restart() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.gateway.fail_order("A1", Failure::NoTrade, true);
    fixture.restart_process();
    fixture.run_until_idle();
    fixture.log_on(&mut client, "");
    fixture.send_message(&mut client, "35=2|7=3|16=0");
    fixture.expect_messages(&client, &["35=A|34=4", "150=4|34=3|43=Y", "35=4"]);

    confirm_reports(&mut fixture, &mut client);

    fixture.expect_messages(&client, &[]);
}

#[test]
fn request_again_an_order_that_was_dropped_during_a_resend() {
    let mut fixture = Fixture::new();
    let client = fixture.start_session(CLIENT);
    fixture.send_numbered_message(&client, 3, "35=0");
    fixture.expect_messages(&client, &["35=2|7=2|16=0"]);
    fixture.send_numbered_message(&client, 4, &format!("{FX_ORDER}|11=A1"));
    fixture.send_numbered_message(&client, 2, "35=4|43=Y|123=Y|36=4");

    fixture.advance_time(5_000);

    fixture.expect_messages(&client, &["35=2|7=4|16=0"]);
}

#[test]
fn keep_the_session_of_a_member_whose_admission_the_gateway_has_yet_to_fetch() {
    let mut fixture = Fixture::with_generation_bytes(500);
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.restart_before_admissions();
    let mut other_client = fixture.start_session(OTHER_CLIENT);
    exchange_heartbeats(&mut fixture, &mut other_client, 100);
    fixture.restart_before_admissions();
    fixture.gateway.start_trade("A1", "99.5");

    fixture.change_market(|_| {});
    fixture.log_on(&mut client, "");

    fixture.expect_messages(&client, &["35=A|34=3", "150=F|11=A1"]);
}

#[test]
fn resend_from_the_next_expected_number_of_a_logon() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.close_connection(client.connection);

    fixture.log_on(&mut client, "|789=2");
    fixture.expect_messages(&client, &["35=A|34=3", "35=8|34=2|43=Y|11=A1", "35=4|34=3|36=4"]);

    fixture.close_connection(client.connection);
    fixture.log_on(&mut client, "|789=4");
    fixture.expect_messages(&client, &["35=A|34=4"]);
}

#[test]
fn tell_a_member_whose_admission_is_unread_to_log_on_again() {
    let mut fixture = Fixture::new();
    fixture.restart_before_admissions();
    let mut client = Peer { member: UNADMITTED_CLIENT, connection: 0, next_sequence: 1 };

    fixture.log_on(&mut client, "|141=Y");

    let logout = "35=5|58=the gateway has not read the member's admission yet; log on again later";
    fixture.expect_messages(&client, &[logout]);
}

#[test]
fn request_the_gap_before_a_logout_and_confirm_it_afterwards() {
    for is_logout_filled in [false, true] {
        let mut fixture = Fixture::new();
        let mut client = fixture.start_session(CLIENT);
        fixture.send_numbered_message(&client, 3, "35=5");
        fixture.expect_messages(&client, &["35=2|7=2|16=0"]);

        let order = format!("{BOND_ORDER}|11=A1|43=Y|122={}", fixture.time.utc);
        let mut frames = create_frame(&fixture.add_header(&client, 2, &order));
        if is_logout_filled {
            frames.extend(create_frame(&fixture.add_header(&client, 3, "35=4|43=Y|123=Y|36=4")));
        }
        fixture.deliver_input(Input::Received(client.connection, frames));
        fixture.expect_messages(&client, &["35=5|58=logout requested"]);
        assert_eq!((fixture.is_connected(&client), fixture.gateway.orders.len()), (false, 1));

        client.next_sequence = 4;
        fixture.log_on(&mut client, "");
        fixture.expect_messages(&client, &["35=A"]);
    }
}

#[test]
fn consume_only_the_number_of_a_resent_logout_or_logon() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    for fields in ["35=5", "35=A|98=0|108=30", "35=A|98=0|108=30|141=Y"] {
        fixture.send_message(&mut client, &format!("{fields}|43=Y|122={}", fixture.time.utc));
        exchange_heartbeats(&mut fixture, &mut client, 1);
    }
}

#[test]
fn log_out_if_the_next_expected_number_of_a_logon_is_too_high() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.close_connection(client.connection);

    fixture.log_on(&mut client, "|789=3");

    let logout = "35=5|58=NextExpectedMsgSeqNum too high, expecting at most 2 but received 3";
    fixture.expect_messages(&client, &[logout]);
    assert!(!fixture.is_connected(&client));
}
