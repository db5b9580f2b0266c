"""What a dealer is told about a request and its outcome."""

from datetime import UTC, datetime, timedelta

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


def test_give_a_request_its_deadline(client, dealer, order_id):
    quote_timeout = timedelta(seconds=2)
    with dealer.stream_events() as events:
        start = datetime.now(UTC) - timedelta(milliseconds=1)
        client.submit_order(order_id, [create_line()], reference=order_id)
        request = wait_for_request(events, order_id)

        assert start <= request.deadline - quote_timeout <= datetime.now(UTC)
        dealer.decline_request(request.request_id)
    assert client.wait_for_order(order_id).status == "settled"


def test_decline_only_while_no_program_is_connected(client, dealer, order_id):
    def get_failure_reason(name):
        with client.stream_events() as events:
            client.submit_order(name, [create_line()], dealers=["dealer-2"])
            return read_until(
                events, lambda event: event.type == "order" and event.order_id == name and event.reason
            )[-1].reason

    with dealer.stream_events():
        assert get_failure_reason(order_id) == "quote_timeout"

    # An earlier read keeps the dealer connected for up to 30 s.
    names = (f"{order_id}-{index}" for index in range(20))
    declined = next(name for name in names if get_failure_reason(name) == "no_trade")
    assert client.wait_for_order(declined).reason == "no_trade"


def apply_change(sandbox, path, kind):
    network = ["--network", sandbox.directory]
    sandbox.run_vireo("change", "propose", *network, "--output", path, kind)
    for index in range(3):
        key, genesis = sandbox.directory / f"keys/operator-{index}.key", sandbox.directory / "genesis.json"
        sandbox.run_vireo("change", "sign", path, "--key", key, "--genesis", genesis, "--yes")
    sandbox.run_vireo("change", "submit", *network, path)


def test_report_the_cover_price_if_the_market_shows_it(sandbox, client, dealer, order_id, tmp_path):
    def win_order(name):
        with dealer.stream_events() as events, client.stream_events() as client_events:
            client.submit_order(name, [create_line()], reference=name)
            dealer.submit_quote(wait_for_request(events, name).request_id, [98])
            quote = read_until(events, lambda event: event.type == "quote" and event.status == "matched")[-1]
            order = read_until(client_events, lambda event: event.type == "order" and event.quotes)[-1]
        assert len(order.quotes) == 3
        return quote.cover_prices, order.quotes[1].prices

    assert win_order(f"{order_id}-0")[0] is None
    apply_change(sandbox, tmp_path / "show.json", "show-cover-prices")
    try:
        cover_prices, second_prices = win_order(f"{order_id}-1")
        assert cover_prices == second_prices
    finally:
        apply_change(sandbox, tmp_path / "hide.json", "hide-cover-prices")
