"""Quoting, and the controls that guard it."""

from decimal import Decimal

import pytest
from support import BOND, create_line, read_until, settle_order, wait_for_request

from vireo import ApiError, InstrumentLimits, Limits

DEALERS = ["dealer-2", "auto-dealer-1"]


def request_quote(client, dealer, order_id, **fields):
    with dealer.stream_events() as events:
        client.submit_order(
            order_id, [create_line(**fields)], dealers=DEALERS, mode="proven", reference=order_id
        )
        return wait_for_request(events, order_id)


@pytest.mark.parametrize(
    ("text", "price"),
    [("99-16", "99.5"), ("99-16+", "99.515625"), ("99-162", "99.5078125"), ("99-167", "99.52734375")],
)
def test_trade_at_a_price_in_32nds(client, dealer, order_id, text, price):
    request = request_quote(client, dealer, order_id, side="sell")

    with pytest.raises(ApiError, match=r"^invalid_argument: prices\[0\]"):
        dealer.submit_quote(request.request_id, ["99-32"])
    dealer.submit_quote(request.request_id, [text])

    line = client.wait_for_order(order_id).trade.lines[0]
    assert (line.price, line.price_32nds) == (Decimal(price), text)


def test_report_a_lost_quote_and_its_expiry(client, dealer, order_id):
    with dealer.stream_events() as events:
        request_id = request_quote(client, dealer, order_id).request_id
        dealer.submit_quote(request_id, [100], lifetime_ms=3000)
        with pytest.raises(ApiError, match=r"^conflict"):
            dealer.decline_request(request_id)
        received = read_until(events, lambda event: event.type == "quote" and event.status == "expired")

    assert [event.status for event in received if event.type == "quote"][-2:] == ["lost", "expired"]
    assert client.wait_for_order(order_id).trade.counterparty == "auto-dealer-1"


@pytest.mark.parametrize(
    ("quantity", "price", "reason"), [(1001, "99", "size_limit"), (1000, "9.9", "price_band")]
)
def test_decline_a_quote_that_breaks_a_limit(client, dealer, order_id, quantity, price, reason):
    dealer.set_limits(
        Limits(instruments=[InstrumentLimits(instrument=BOND, max_quantity=1000, min_price="98-16")])
    )

    quote = dealer.submit_quote(
        request_quote(client, dealer, order_id, quantity=quantity).request_id, [price]
    )

    assert (quote.status, quote.reason) == ("declined", reason)
    assert client.wait_for_order(order_id).trade.counterparty == "auto-dealer-1"


def test_keep_the_controls_across_a_restart(sandbox, connect, client, order_id):
    best_dealer = connect("auto-dealer-1")
    best_dealer.set_limits(Limits(max_client_reserved_percent=50))
    controls = best_dealer.set_kill_switch(is_on=True)
    try:
        sandbox.restart_node(sandbox.get_gateway_name("auto-dealer-1"))

        assert best_dealer.get_controls() == controls
        assert settle_order(client, order_id).trade.counterparty == "auto-dealer-2"
        with pytest.raises(ApiError, match=r"^refused"):
            best_dealer.submit_order(order_id, [create_line()])
    finally:
        best_dealer.set_kill_switch(is_on=False)
        best_dealer.set_limits(Limits())
    # The quoter has reconnected once it wins again.
    dealers = ["auto-dealer-1"]
    attempts = (f"{order_id}-{index}" for index in range(10))
    orders = (client.submit_order(name, [create_line()], dealers=dealers, mode="proven") for name in attempts)
    assert any(client.wait_for_order(order.order_id).status == "settled" for order in orders)


def test_give_each_answer_of_a_batch_its_own_result(client, dealer, order_id):
    quoted, declined, invalid = (
        request_quote(client, dealer, f"{order_id}-{index}").request_id for index in range(3)
    )

    results = dealer.submit_answers({quoted: [99], declined: None, invalid: ["99-32"], "00" * 32: [99]})

    assert (results[declined].status, results[declined].reason) == ("declined", "dealer")
    assert (results[invalid].code, results["00" * 32].code) == ("invalid_argument", "not_found")
    assert client.wait_for_order(f"{order_id}-0").trade.counterparty == "dealer-2"
