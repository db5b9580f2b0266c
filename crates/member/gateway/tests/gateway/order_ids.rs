//! An order id keeps its meaning, whatever disk the gateway returns with.

use vireo_gateway::api::*;
use vireo_protocol::{Mode, Side};

use crate::fixture::*;

/// Checks that `original` is accepted again, and only after every order that differs in one term is refused.
fn check_repetitions(fixture: &mut Fixture, original: &NewOrder) -> OrderState {
    let changes: [fn(&mut NewOrder); 6] = [
        |order| order.lines[0].quantity += 1,
        |order| order.lines[0].side = Side::Sell,
        |order| order.lines[0].limit_price = Some(u64::MAX),
        |order| order.dealers = vec![parse_member(DEALERS[1])],
        |order| order.reference.push('x'),
        |order| order.path_count = 2,
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut order = original.clone();
        change(&mut order);
        assert_eq!(
            fixture.submit_order(&order).map_err(|error| error.code),
            Err(ErrorCode::Conflict),
            "change {index}"
        );
    }
    fixture.submit_order(original).unwrap().status.state
}

#[test]
fn compare_a_repeated_id_with_the_ledger_after_a_wipe() {
    for mode in [Mode::Proven, Mode::Optimistic] {
        let mut fixture = Fixture::new_funded(1);
        let order = create_order("a", MILLION, mode);
        fixture.submit_order(&order).unwrap();
        let expected = fixture.wait_for_state("a", |status| matches!(status.state, OrderState::Traded(_)));

        fixture.simulation.wipe_node(get_gateway(CLIENT));
        fixture.simulation.restart_node(get_gateway(CLIENT));

        assert_eq!(check_repetitions(&mut fixture, &order), expected);
        fixture.wait_for_settlement("a", DEALERS[1]);
    }
}

#[test]
fn prefer_the_terms_on_the_ledger_to_those_on_an_old_disk() {
    for copy_delay_ms in [0, 30_000] {
        let mut fixture = Fixture::new_funded(2);
        let (gateway, prices) = (get_gateway(CLIENT), std::mem::take(&mut fixture.prices));
        fixture.submit_order(&create_order("a", MILLION + 1, Mode::Proven)).unwrap();
        fixture.run_for(copy_delay_ms);
        let copy = fixture.simulation.copy_disk(gateway);
        fixture.wait_for_failure("a");
        fixture.simulation.wipe_node(gateway);
        // The nodes lose or withhold their copies of the failure, so that the id is free again.
        let [first_node, other_nodes @ ..] = fixture.network.configuration.settlement_nodes;
        other_nodes.into_iter().for_each(|node| fixture.simulation.restart_node(node));
        fixture.simulation.set_message_filter(move |sender, envelope| {
            *sender != first_node || envelope.channel != vireo_protocol::wire::Channel::Register
        });
        fixture.simulation.restart_node(gateway);
        (fixture.prices, fixture.events) = (prices, Vec::new());
        let order = create_order("a", MILLION, Mode::Proven);
        fixture.submit_order(&order).unwrap();
        let trade = fixture.wait_for_settlement("a", DEALERS[1]);

        fixture.simulation.restore_disk(gateway, copy);
        fixture.simulation.restart_node(gateway);

        assert_eq!(check_repetitions(&mut fixture, &order), OrderState::Traded(trade));
    }
}

#[test]
fn answer_for_a_trade_that_only_the_table_has() {
    let mut fixture = Fixture::new_funded(2);
    fixture
        .simulation
        .call_core(fixture.client_gateway, |core, _, _| core.get_core_mut().set_batch_row_count(1));
    let orders = ["old", "new"].map(|order_id| create_order(order_id, MILLION, Mode::Proven));
    let [trade, _] = orders.each_ref().map(|order| {
        fixture.submit_order(order).unwrap();
        fixture.wait_for_settlement(&order.order_id, DEALERS[1])
    });
    let balance = fixture.get_balance(CLIENT, "USD");

    assert_eq!(check_repetitions(&mut fixture, &orders[0]), OrderState::Traded(trade));

    fixture.run_for(2_000);
    assert_eq!((fixture.count_trades(), fixture.get_balance(CLIENT, "USD")), (2, balance));
}

#[test]
fn list_each_failure_once_for_a_reader_that_resumes_after_a_restore() {
    let list_failures = |fixture: &mut Fixture, after_tag| match fixture
        .send_call(CLIENT, Call::ListFailures { member: parse_member(CLIENT), after_tag })
    {
        Ok(Reply::Failures(orders)) => orders,
        reply => panic!("unexpected reply {reply:?}"),
    };
    let submit_orders = |fixture: &mut Fixture, order_ids: &[&str]| {
        order_ids
            .iter()
            .for_each(|id| drop(fixture.submit_order(&create_order(id, MILLION, Mode::Proven)).unwrap()));
    };
    let (mut fixture, gateway) = (Fixture::new(3), get_gateway(CLIENT));
    submit_orders(&mut fixture, &["finished"]);
    fixture.wait_for_failure("finished");
    submit_orders(&mut fixture, &["open-0", "open-1"]);
    let copy = fixture.simulation.copy_disk(gateway);
    submit_orders(&mut fixture, &["lost"]);
    fixture.wait_for_failure("lost");
    let tags: Vec<_> = list_failures(&mut fixture, None).iter().map(|order| order.tag).collect();

    fixture.simulation.restore_disk(gateway, copy);
    fixture.simulation.restart_node(gateway);
    submit_orders(&mut fixture, &["new"]);
    fixture.wait_for_failure("new");

    for (tag, expected_ids) in [(tags[3], &["new"][..]), (tags[1], &["open-1", "lost", "new"])] {
        let orders = list_failures(&mut fixture, Some(tag));
        assert_eq!(orders.iter().map(|order| &order.order_id).collect::<Vec<_>>(), expected_ids);
    }
}

#[test]
fn refuse_an_id_with_a_control_character() {
    let mut fixture = Fixture::new_funded(4);
    for id in ["a\u{1}b", "a\nb", "\u{1b}[2J", "a\u{85}", "\u{feff}a", "a\u{200b}b"] {
        let (member, action) = (parse_member(CLIENT), PaymentAction::Withdraw { amount: 1 });
        let payment = NewPayment {
            reference: String::new(),
            payment_id: id.to_owned(),
            asset: "USD".parse().unwrap(),
            action,
        };
        for call in [
            Call::SubmitOrder {
                member: member.clone(),
                order: NewOrder { reference: String::new(), ..create_order(id, MILLION, Mode::Proven) },
            },
            Call::SubmitPayment { member, payment },
            Call::WithdrawBond { operation_id: id.to_owned(), amount: 1 },
        ] {
            let error = fixture.send_call(CLIENT, call).unwrap_err();
            assert!(error.message.contains("control character") && !error.message.contains(char::is_control));
        }
    }
}

#[test]
fn accept_a_repeat_that_lists_its_dealers_in_another_sequence() {
    let mut fixture = Fixture::new_funded(1);
    let mut order = create_order("a", MILLION, Mode::Proven);
    order.dealers = vec![parse_member(DEALERS[1]), parse_member(DEALERS[0])];
    fixture.submit_order(&order).unwrap();
    let trade = fixture.wait_for_settlement("a", DEALERS[1]);
    order.dealers.reverse();
    assert_eq!(fixture.submit_order(&order).unwrap().status.state, OrderState::Traded(trade));
}

#[test]
fn report_a_conflict_when_an_order_is_only_checked() {
    let mut fixture = Fixture::new_funded(1);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("a", DEALERS[1]);
    let results = [MILLION, MILLION + 1].map(|quantity| {
        let (member, order) = (parse_member(CLIENT), create_order("a", quantity, Mode::Proven));
        fixture.send_call(CLIENT, Call::CheckOrder { member, order }).map(drop).map_err(|error| error.code)
    });
    assert_eq!(results, [Ok(()), Err(ErrorCode::Conflict)]);
}

#[test]
fn list_each_trade_with_its_order_id_while_some_settlement_nodes_are_ahead() {
    let mut fixture = Fixture::new_funded(9);
    fixture.simulation.conditions.message_delay_ms = 1..=80;
    for index in 0..8 {
        let (order_id, mut call_ids) = (format!("order-{index}"), Vec::new());
        fixture.start_order(&create_order(&order_id, MILLION, Mode::Proven));
        while !fixture.list_order_statuses(&order_id).iter().any(|status| status.is_final()) {
            let call = Call::ListTradeUpdates { member: parse_member(CLIENT), first_sequence: 0 };
            call_ids.push(fixture.start_call(CLIENT, call));
            fixture.run_for(20);
        }

        for call_id in call_ids {
            let Ok(Reply::TradeUpdates(page)) = fixture.wait_for_reply(call_id) else { continue };
            assert!(page.updates.iter().all(|update| update.order_id.is_some()), "{order_id} lacks its id");
        }
    }
    assert_eq!(fixture.count_trades(), 8);
}

/// Each variant must be either refused or the same id.
#[test]
fn trade_once_for_ids_that_differ_only_in_whitespace_or_unicode_normalization() {
    let trade_counts =
        [("J-1", "J-1 "), ("J 1", "J\u{a0}1"), ("J-\u{e9}", "J-e\u{301}")].map(|(id, variant)| {
            let mut fixture = Fixture::new_funded(1);
            let order = create_order(id, MILLION, Mode::Proven);
            fixture.submit_order(&order).unwrap();
            fixture.wait_for_settlement(id, DEALERS[1]);

            _ = fixture.submit_order(&NewOrder { order_id: variant.to_owned(), ..order });
            fixture.run_for(5_000);
            fixture.count_trades()
        });

    assert_eq!(trade_counts, [1; 3], "ids that look alike have traded twice");
}

#[test]
fn pay_under_each_ordinary_id_and_under_none_that_looks_like_it() {
    let mut fixture = Fixture::new_funded(1);
    let mut send_transfer = |id: &str| {
        let action = PaymentAction::Transfer { payee: parse_member(DEALERS[0]), amount: 1 };
        let (payment_id, asset) = (id.to_owned(), "USD".parse().unwrap());
        let payment = NewPayment { payment_id, asset, action, reference: String::new() };
        let call = Call::SubmitPayment { member: parse_member(CLIENT), payment };
        fixture.send_call(CLIENT, call).map(drop).map_err(|error| error.code)
    };
    for id in ["P 1", "P-1", "Zürich-1", "注文\u{3000}1", "заказ №1", "Q1\u{2013}Q2", "주문-1"] {
        assert_eq!(send_transfer(id), Ok(()), "{id:?}");
    }
    for id in
        [" P-1", "P-1\u{3000}", "P\u{202f}1", "P\u{2800}1", "P\u{2011}1", "P\u{2212}1", "Zu\u{308}rich-1"]
    {
        assert_eq!(send_transfer(id), Err(ErrorCode::InvalidArgument), "{id:?}");
    }
}
