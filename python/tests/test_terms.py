"""An order's deadline, limit, ranking and venues."""

from decimal import Decimal

import pytest
from support import AUTOMATIC_DEALERS, BOND, create_line, settle_order, wait_for_request

from vireo import ApiError, InstrumentLimits, Limits


def test_settle_proven_without_a_mode(sandbox, order_id):
    order = {"order_id": order_id, "dealers": AUTOMATIC_DEALERS, "lines": [create_line().model_dump()]}

    response = sandbox.send_request("client-1", "POST", "/v1/orders?wait_ms=60000", json=order)

    assert response.json()["trade"]["mode"] == "proven"


def test_cancel_an_order_long_before_its_deadline(client, order_id):
    ledger_time_ms = client.get_status().complete.ledger_time_ms
    with pytest.raises(ApiError, match=r"^invalid_argument: lifetime_ms"):
        client.submit_order(order_id, [create_line()], lifetime_ms=1)
    order = client.submit_order(order_id, [create_line()], dealers=["dealer-2"], lifetime_ms=600_000)

    client.cancel_order(order_id)

    assert order.deadline_ledger_ms >= ledger_time_ms + 600_000
    assert client.wait_for_order(order_id).reason == "cancelled"
    assert client.cancel_order(settle_order(client, f"{order_id}-traded").order_id).status == "settled"


@pytest.mark.parametrize(("excess", "status"), [("0", "settled"), ("0.001", "failed")])
def test_limit_an_order_to_the_published_collar(client, dealer, order_id, excess, status):
    bond = next(item for item in client.list_instruments() if item.instrument_id == BOND)
    limit = bond.reference_price * (1 + bond.collar_percent / 100)
    with dealer.stream_events() as events:
        client.submit_order(order_id, [create_line()], dealers=["dealer-2"], reference=order_id)
        dealer.submit_quote(wait_for_request(events, order_id).request_id, [limit + Decimal(excess)])

    assert client.wait_for_order(order_id).status == status


@pytest.mark.parametrize(("values", "winner"), [(None, "auto-dealer-1"), ({"USD": 1, "EUR": 10}, "dealer-2")])
def test_rank_a_package_by_the_values_of_its_currencies(client, dealer, order_id, values, winner):
    assert {item.currency for item in client.get_status().currency_values} >= {"USD", "EUR"}
    lines, dealers = [create_line(instrument="ZZ0000000032"), create_line()], ["dealer-2", "auto-dealer-1"]
    with dealer.stream_events() as events:
        client.submit_order(order_id, lines, dealers=dealers, reference=order_id, currency_values=values)
        # About EUR 2,500 better than its rival's, and USD 10,000 worse.
        dealer.submit_quote(wait_for_request(events, order_id).request_id, [101, "100.5"])

    assert client.wait_for_order(order_id).trade.counterparty == winner


def test_enforce_the_limits_of_a_client(client, order_id):
    client.set_limits(
        Limits(instruments=[InstrumentLimits(instrument=BOND, max_quantity=1000, max_price=100)])
    )
    try:
        for line, bound in [
            (create_line(), "max_quantity"),
            (create_line(quantity=1000, limit_price=101), "max_price"),
        ]:
            with pytest.raises(ApiError, match=bound):
                client.submit_order(order_id, [line], dealers=AUTOMATIC_DEALERS)
        settle_order(client, order_id, [create_line(quantity=1000)])
    finally:
        client.set_limits(Limits())


@pytest.mark.parametrize("character", ["\x01", "\n", "\x1b"])
def test_refuse_a_control_character_in_an_id(client, character):
    with pytest.raises(ApiError, match=r"^invalid_argument: order_id"):
        client.submit_order(f"a{character}b", [create_line()])
    with pytest.raises(ApiError, match=r"^invalid_argument: payment_id"):
        client.submit_transfer(f"a{character}b", "client-2", "USD", 1)


@pytest.mark.parametrize("venue", [0, 1])
def test_trade_only_at_the_listed_venue(client, order_id, venue):
    assert client.get_venues() is None
    client.set_venues([venue])
    try:
        with pytest.raises(ApiError, match=r"^invalid_argument: venues"):
            client.set_venues([])
        assert client.get_venues() == [venue]
        assert settle_order(client, order_id).trade.venue == venue
    finally:
        client.set_venues(None)
