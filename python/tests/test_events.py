"""Event streams resume without gaps or repeats."""

from support import AUTOMATIC_DEALERS, CLIENT_GATEWAY, create_line, read_until, settle_order


def is_durable(event):
    return event.type in ("trade", "payment") or (event.type == "order" and event.is_final)


def list_durable_events(events):
    return [event.model_dump(exclude={"cursor"}) for event in events if is_durable(event)]


def read_until_final(events, order_ids):
    open_ids = set(order_ids)

    def is_last(event):
        if event.type in ("order", "trade") and event.is_final:
            open_ids.discard(event.order_id)
        return not open_ids

    return read_until(events, is_last)


def test_resume_with_every_event_after_a_disconnection(client, order_id):
    with client.stream_events() as events:
        cursor = events.cursor
        settle_order(client, order_id)
        expected = read_until_final(events, [order_id])

    for index in range(len(expected)):
        with client.stream_events(expected[index - 1].cursor if index else cursor) as events:
            assert read_until_final(events, [order_id]) == expected[index:]


def test_resume_from_any_cursor_after_a_restart(sandbox, connect):
    client, order_ids = connect("client-3"), ["claim", "proven", "unfunded", "no-trade"]
    with client.stream_events() as events:
        first_cursor = events.cursor
        client.submit_order("claim", [create_line()], dealers=AUTOMATIC_DEALERS, mode="optimistic")
        client.submit_order("proven", [create_line()], dealers=AUTOMATIC_DEALERS, mode="proven")
        client.submit_order(
            "unfunded", [create_line(side="sell", quantity=10**12)], dealers=AUTOMATIC_DEALERS
        )
        client.submit_order("no-trade", [create_line(limit_price=1)], dealers=AUTOMATIC_DEALERS)
        client.submit_transfer("payment", "client-4", "USD", 1)
        live_events = read_until_final(events, order_ids)
    sandbox.restart_node(CLIENT_GATEWAY)

    outcomes = {
        event["order_id"]: event["reason"]
        for event in list_durable_events(live_events)
        if "order_id" in event
    }
    assert outcomes == {"claim": None, "proven": None, "unfunded": "unfunded", "no-trade": "no_trade"}
    for index, cursor in enumerate([first_cursor, *(event.cursor for event in live_events)]):
        # A replay lists the ledger's events before the failures.
        expected = sorted(
            list_durable_events(live_events[index:]), key=lambda event: event["type"] == "order"
        )
        assert list_durable_events(client.iterate_events(cursor)) == expected

    paged_events, cursor = [], first_cursor
    while items := sandbox.send_request("client-3", "GET", f"/v1/events?limit=1&cursor={cursor}").json()[
        "items"
    ]:
        paged_events += items
        cursor = items[0]["cursor"]
    assert len(paged_events) == len(list_durable_events(live_events))


def test_deliver_each_stage_once_if_the_gateway_dies_while_claims_are_pending(sandbox, client, order_id):
    order_ids = [f"{order_id}-{index}" for index in range(20)]
    with client.stream_events() as events:
        for name in order_ids:
            client.submit_order(name, [create_line()], dealers=AUTOMATIC_DEALERS, mode="optimistic")
        received = read_until(events, lambda event: event.type == "trade")
        sandbox.restart_node(CLIENT_GATEWAY)
        received += read_until_final(events, order_ids)

    trades = [event for event in received if event.type == "trade"]
    sequences = [event.sequence for event in trades]
    assert sequences == sorted(set(sequences))
    for name in order_ids:
        assert [event.status for event in trades if event.order_id == name] == ["pending", "settled"]


def test_hide_the_order_id_from_a_dealer_at_the_same_gateway(connect, order_id):
    buyer, seller = connect("dealer-1"), connect("auto-dealer-1")

    order = settle_order(buyer, order_id)

    seller.min_height = buyer.min_height
    trades = [event for event in seller.iterate_events() if event.type == "trade"]
    assert [event.order_id for event in trades if event.nullifier == order.nullifier] == [None]
