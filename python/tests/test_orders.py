"""Orders, balances, payments and receipts."""

import json
import socket
import subprocess
from datetime import timedelta
from decimal import Decimal
from urllib.parse import urlsplit

import pytest
from support import (
    AUTOMATIC_DEALERS,
    BOND,
    CLIENT_GATEWAY,
    TIMEOUT_S,
    create_line,
    get_error,
    read_until,
    settle_order,
)

from vireo import ApiError


def test_settle_the_printed_curl_order_and_verify_its_receipt(sandbox, tmp_path):
    command = sandbox.first_output[sandbox.first_output.index("curl ") :]

    order = json.loads(subprocess.check_output(command, shell=True, timeout=TIMEOUT_S))

    assert (order["status"], order["trade"]["counterparty"]) == ("settled", "auto-dealer-1")
    assert order["trade"]["lines"] == [
        {
            "instrument": BOND,
            "side": "buy",
            "quantity": "1000000.00",
            "price": "99.515625",
            "price_32nds": "99-16+",
            "currency": "USD",
            "principal": "995156.25",
            # 15 of the 181 days from 31 December, at 2.125% for the period.
            "accrued": "1761.05",
            "net": "996917.30",
            "settlement_date": "2027-01-15",
        }
    ]
    (tmp_path / "receipt.json").write_text(json.dumps(order), encoding="utf-8-sig")
    genesis_file = sandbox.directory / "genesis.json"
    output = sandbox.run_vireo("receipt", "verify", tmp_path / "receipt.json", "--genesis", genesis_file)
    assert order["nullifier"] in output


def test_move_every_leg_of_a_package(client, order_id):
    before = client.get_balances()

    order = settle_order(
        client, order_id, [create_line(), create_line(instrument="USDJPY", side="sell", quantity=100)]
    )

    bond, pair = order.trade.lines
    assert (pair.price, pair.price_32nds, str(pair.net)) == (Decimal("149.985"), None, "14999")
    after = client.get_balances()
    for asset, change in {BOND: 1_000_000, "USD": -bond.net - 100, "JPY": 14_999}.items():
        assert after.get_balance(asset).settled - before.get_balance(asset).settled == change


def test_refuse_an_order_for_another_settlement_date(client, order_id):
    settlement_date = client.get_status().settlement_date

    with pytest.raises(ApiError, match=r"^invalid_argument: settlement_date"):
        client.submit_order(order_id, [create_line()], settlement_date=settlement_date + timedelta(days=1))
    client.submit_order(
        order_id, [create_line()], dealers=AUTOMATIC_DEALERS, mode="proven", settlement_date=settlement_date
    )

    assert client.wait_for_order(order_id).trade.lines[0].settlement_date == settlement_date


def test_trade_once_if_the_reply_is_lost_and_the_gateway_restarts(sandbox, connect):
    client, gateway = connect("client-2"), sandbox.get_gateway("client-2")
    order = {
        "order_id": "A1",
        "dealers": AUTOMATIC_DEALERS,
        "mode": "proven",
        "lines": [create_line().model_dump()],
    }
    body, url = json.dumps(order), urlsplit(gateway["rest_url"])
    holding = client.get_balances().get_balance(BOND).settled
    with socket.create_connection((url.hostname, url.port), TIMEOUT_S) as connection:
        headers = (
            f"Host: {url.netloc}\r\nAuthorization: Bearer {gateway['token']}\r\nContent-Length: {len(body)}"
        )
        connection.sendall(f"POST /v1/orders HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode())
        connection.recv(1, socket.MSG_PEEK)
    sandbox.restart_node(CLIENT_GATEWAY)

    conflict = sandbox.send_request(
        "client-2", "POST", "/v1/orders", json={**order, "lines": [create_line(quantity=2).model_dump()]}
    )
    original = settle_order(client, "A1")
    duplicate = sandbox.send_request("client-2", "POST", "/v1/orders", json=order).json()

    assert get_error(conflict) == (409, "conflict")
    assert (duplicate["status"], duplicate["nullifier"]) == ("settled", original.nullifier)
    assert client.get_balances().get_balance(BOND).settled == holding + 1_000_000
    assert settle_order(connect("client-3"), "A1").nullifier != original.nullifier


@pytest.mark.parametrize("order_id", ["a/b?c#d %2F", "..", "注文"])
def test_accept_any_text_as_an_order_id(client, order_id):
    assert settle_order(client, order_id).order_id == order_id


def test_challenge_the_claim_of_another_member(connect, client, order_id):
    with client.stream_events() as events:
        nullifier = client.submit_order(
            order_id, [create_line()], dealers=AUTOMATIC_DEALERS, mode="optimistic"
        ).nullifier
        pending = read_until(events, lambda event: event.type == "trade")[-1]
        connect("dealer-2").challenge_claims([nullifier])
        balances = client.get_balances()
        later_events = read_until(events, lambda event: event.is_final)

    assert pending.trade.challenge_deadline_ledger_ms >= pending.trade.accepted.ledger_time_ms + 5000
    assert balances.get_balance(BOND).incoming == 1_000_000
    assert balances.get_balance("USD").outgoing == pending.trade.lines[0].net
    assert [event.status for event in later_events] == ["challenged", "defended", "settled"]
    assert later_events[0].response_deadline_ledger_ms is not None


def test_transfer_once_and_read_it_at_the_gateway_of_the_payee(connect, client, order_id):
    payee = connect("dealer-2")
    before = payee.get_balances().get_balance("GBP").settled

    receipt = client.submit_transfer(order_id, "dealer-2", "GBP", "250.01")
    payee.min_height = receipt.height

    assert payee.get_balances().get_balance("GBP").settled == before + Decimal("250.01")
    payment = [event for event in payee.iterate_events() if event.type == "payment"][-1]
    assert (payment.kind, payment.sender, payment.nullifier) == ("transfer", "client-1", receipt.nullifier)
    assert (payment.payment_id, payment.asset, payment.amount) == (order_id, "GBP", Decimal("250.01"))
    assert client.submit_transfer(order_id, "dealer-2", "GBP", "250.01").sequence == receipt.sequence
    with pytest.raises(ApiError, match=r"^conflict"):
        client.submit_transfer(order_id, "dealer-2", "GBP", "250.02")


def test_withdraw_no_more_than_the_holding(client, order_id):
    before = client.get_balances().get_balance("EUR").settled

    client.submit_withdrawal(order_id, "EUR", 1000, reference="account 7")

    assert [event for event in client.iterate_events() if event.type == "payment"][
        -1
    ].reference == "account 7"
    assert client.get_balances().get_balance("EUR").settled == before - 1000
    with pytest.raises(ApiError, match=r"^insufficient_funds"):
        client.submit_withdrawal(f"{order_id}-all", "EUR", before)


@pytest.mark.parametrize("path", ["/v1/receipts", "/v1/instruments", "/v1/members"])
def test_return_each_item_once_across_pages(sandbox, client, order_id, path):
    for index in range(2):
        client.submit_transfer(f"{order_id}-{index}", "client-4", "USD", 1)
    expected = sandbox.send_request("client-4", "GET", path, params={"min_height": client.min_height}).json()

    items, parameters = [], {"limit": 2}
    while parameters.get("cursor", "") is not None:
        page = sandbox.send_request("client-4", "GET", path, params=parameters).json()
        items += page["items"]
        parameters["cursor"] = page["next_cursor"]

    # Equal receipts can carry the signatures of different quorums.
    assert len(items) > 2
    assert [{**item, "receipt": None} for item in items] == [
        {**item, "receipt": None} for item in expected["items"]
    ]
