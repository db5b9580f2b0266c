"""What a dealer is told about a request and its outcome."""

from support import create_line, read_until, wait_for_request


def test_link_a_trade_to_its_request_without_showing_the_nullifier(sandbox, client, dealer, order_id):
    with dealer.stream_events() as events:
        client.submit_order(order_id, [create_line()], dealers=["dealer-2"], reference=order_id)
        request = wait_for_request(events, order_id)
        dealer.submit_quote(request.request_id, [100])
        trade = read_until(events, lambda event: event.type == "trade")[-1]

    assert trade.nullifier == client.wait_for_order(order_id).nullifier
    assert trade.nullifier not in request.model_dump_json()
    assert trade.order_alias == request.order_alias

    sandbox.restart_node(sandbox.get_gateway_name("dealer-2"))
    replayed = [event for event in dealer.iterate_events(request.cursor) if event.type == "trade"]
    assert [event.order_alias for event in replayed] == [request.order_alias]
