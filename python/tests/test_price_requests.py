"""Asking for prices, and accepting one or none."""

from decimal import Decimal

import pytest
from support import AUTOMATIC_DEALERS, CLIENT_GATEWAY, Sandbox, create_line

from vireo import ApiError, Client


def test_trade_once_at_the_accepted_price(sandbox: Sandbox, client: Client, order_id: str) -> None:
    best, chosen = client.request_prices(order_id, [create_line()], dealers=AUTOMATIC_DEALERS).quotes
    assert (best.prices[0].price, chosen.prices[0].price) == (Decimal("99.515625"), Decimal("99.53125"))
    assert [quote.status for quote in client.get_prices(order_id).quotes] == ["quoted", "quoted"]
    with pytest.raises(ApiError, match=r"^not_found"):
        client.get_order(order_id)
    with pytest.raises(ApiError, match=r"^conflict"):
        client.accept_price(order_id, chosen.dealer, best.quote_id)

    client.accept_price(order_id, chosen.dealer, chosen.quote_id)
    trade = client.wait_for_order(order_id).trade
    assert (trade.counterparty, trade.lines[0].price) == (chosen.dealer, chosen.prices[0].price)

    sandbox.restart_node(CLIENT_GATEWAY)
    assert client.accept_price(order_id, chosen.dealer, chosen.quote_id).trade == trade
    with pytest.raises(ApiError, match=r"^conflict"):
        client.accept_price(order_id, best.dealer, best.quote_id)


def test_refuse_a_limit_and_a_dealer_without_a_price(client: Client, order_id: str) -> None:
    with pytest.raises(ApiError, match=r"^invalid_argument.*limit_price"):
        client.request_prices(order_id, [create_line(limit_price=100)])
    with pytest.raises(ApiError, match=r"^not_found"):
        client.accept_price(order_id, "dealer-2", "0" * 64)
    assert client.request_prices(order_id, [create_line()], dealers=["dealer-2"]).quotes[0].prices == []
    with pytest.raises(ApiError, match=r"^refused"):
        client.accept_price(order_id, "dealer-2", "0" * 64)
