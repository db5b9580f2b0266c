"""Netted trades from the order to the receipt, on a sandbox of their own. The last test rolls its date."""

import json
import subprocess
from collections.abc import Callable, Iterator
from datetime import date
from decimal import Decimal
from pathlib import Path
from typing import Any

import pytest
from support import BOND, EXECUTABLE, Sandbox, create_line, get_error, read_until, wait_for_request

from vireo import ApiError, Client, CreditLimit, EventStream, Holds, ObligationEvent, Order

Connect = Callable[[str], Client]
CHEAPER_BOND = "ZZ0000000024"
FRIDAY, MONDAY = date(2027, 1, 15), date(2027, 1, 18)


@pytest.fixture(scope="module")
def sandbox(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Sandbox]:
    sandbox = Sandbox(tmp_path_factory.mktemp("netting") / "network")
    try:
        sandbox.run_vireo(
            "network", "up", "--sandbox", "--profile", "1x1x1", "--directory", sandbox.directory
        )
        yield sandbox
    finally:
        sandbox.run_vireo("network", "down", "--directory", sandbox.directory)


def run_command(sandbox: Sandbox, member_id: str, command: str) -> Any:
    caller = ["--network", sandbox.directory, "--member", member_id, "--json"]
    return json.loads(sandbox.run_vireo(*command.split(), *caller))


def roll_date(sandbox: Sandbox, next_date: date) -> None:
    directory, change = sandbox.directory, sandbox.directory / "roll.json"
    sandbox.run_vireo(
        "change", "propose", "--network", directory, "--output", change, "roll-date", str(next_date)
    )
    for index in range(3):
        key, genesis = directory / f"keys/operator-{index}.key", directory / "genesis.json"
        sandbox.run_vireo("change", "sign", change, "--key", key, "--genesis", genesis, "--yes")
    sandbox.run_vireo("change", "submit", change, "--network", directory)


def get_holdings(member: Client) -> dict[str, Decimal]:
    totals = {item.asset: item.settled + item.outgoing for item in member.get_balances().balances}
    return {asset: total for asset, total in totals.items() if total}


def transfer_holding(member: Client, asset: str) -> None:
    member.submit_transfer(f"all-{asset}", "client-4", asset, get_holdings(member)[asset])
    assert asset not in get_holdings(member)


def wait_for_booking(client: Client, order_id: str) -> Order:
    order = client.wait_for_order(order_id)
    assert (order.status, order.is_final, order.trade and order.trade.mode) == ("booked", True, "netted")
    return order


def wait_for_settlement(events: EventStream, nullifiers: set[str]) -> None:
    open_nullifiers = set(nullifiers)

    def is_last(event: object) -> bool:
        if isinstance(event, ObligationEvent) and event.step == "settled":
            open_nullifiers.difference_update(event.nullifiers)
        return not open_nullifiers

    read_until(events, is_last)


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"tenor": "T+1"}, "requires mode netted"),
        ({"settlement_date": "2027-01-18"}, "only a netted order"),
        ({"mode": "netted", "tenor": "T+6"}, "T+0 to T+5"),
        ({"mode": "netted", "settlement_date": "2027-01-16"}, "weekend"),
        ({"mode": "netted", "settlement_date": "2028-06-01"}, "370 days"),
        ({"mode": "netted", "tenor": "T+1", "settlement_date": "2027-01-19"}, "is 2027-01-18"),
    ],
)
def test_name_the_cause_of_a_refused_value_date(sandbox: Sandbox, fields: dict[str, str], cause: str) -> None:
    body = {"order_id": "refused", "lines": [create_line().model_dump()], **fields}

    response = sandbox.send_request("client-1", "POST", "/v1/orders", json=body)

    assert get_error(response) == (400, "invalid_argument")
    assert cause in response.json()["error"]["message"]


def test_switch_into_a_cheaper_bond_without_cash(connect: Connect) -> None:
    client, silent_dealer = connect("client-2"), connect("dealer-2")
    transfer_holding(client, "USD")
    before = get_holdings(client)
    dealer_cursor = list(silent_dealer.iterate_events())[-1].cursor
    lines = [create_line(side="sell"), create_line(instrument=CHEAPER_BOND)]

    with client.stream_events() as events, silent_dealer.stream_events():
        client.submit_order("switch", lines, mode="netted", tenor="T+0")
        order = wait_for_booking(client, "switch")
        wait_for_settlement(events, {order.nullifier})

    assert order.trade
    sale, purchase = order.trade.lines
    assert get_holdings(client) == before | {
        BOND: before[BOND] - 1_000_000,
        CHEAPER_BOND: before[CHEAPER_BOND] + 1_000_000,
        "USD": sale.net - purchase.net,
    }
    # This dealer has granted no credit, so its program sees nothing of a netted order.
    assert list(silent_dealer.iterate_events(dealer_cursor)) == []


def test_hold_and_cancel_forward_trades(sandbox: Sandbox, connect: Connect) -> None:
    client, dealer = connect("client-3"), connect("auto-dealer-2")
    order = "order submit --dealer auto-dealer-2 --mode netted --side buy --instrument EURUSD"
    options = ["--id spot --quantity 1000 --tenor T+2", "--id fixed --terms-amount 500 --tenor T+3"]
    first, second = (run_command(sandbox, "client-3", f"{order} {text}")[0]["nullifier"] for text in options)

    page = sandbox.send_request("client-3", "GET", "/v1/obligations?limit=1").json()
    path = f"/v1/obligations?limit=1&cursor={page['next_cursor']}"
    last_page = sandbox.send_request("client-3", "GET", path).json()
    assert {item["nullifier"] for item in page["items"] + last_page["items"]} == {first, second}
    assert last_page["next_cursor"] is None
    (fixed,) = client.iterate_obligations(due_date=date(2027, 1, 20))
    assert [(line.instrument, line.side, line.net) for line in fixed.lines] == [("EURUSD", "buy", 500)]
    assert list(client.iterate_obligations(counterparty="auto-dealer-1")) == []
    with pytest.raises(ApiError, match=r"^not_found"):
        connect("client-4").get_obligation(first)

    client.set_holds(Holds(obligations=[first]))
    rows = run_command(sandbox, "client-3", "obligation list")
    assert [(row["due_date"], row["reason"] or None) for row in rows] == [
        ("2027-01-19", "hold"),
        ("2027-01-20", None),
    ]
    assert run_command(sandbox, "client-3", f"obligation unhold {first}") == []
    assert client.get_holds() == Holds()

    dealer.min_height = client.get_order("fixed").receipt.height
    assert dealer.get_obligation(first).party == "dealer"
    with pytest.raises(ApiError, match=r"^conflict.*no open proposal"):
        dealer.accept_cancellation(first)
    with dealer.stream_events() as events:
        for nullifier in (first, second):
            proposal = client.cancel_obligation(nullifier).cancellation
            assert proposal
            assert proposal.is_own
        read_until(events, lambda event: event.type == "obligation" and second in event.nullifiers)
    assert dealer.reject_cancellation(first).cancellation is None
    (row,) = run_command(sandbox, "auto-dealer-2", f"obligation accept-cancellation {second}")
    assert row["status"] == "cancelled"
    assert [item.nullifier for item in dealer.iterate_obligations(status="cancelled")] == [second]
    assert dealer.get_obligation(first).status == "scheduled"

    client.set_credit([])
    with client.stream_events() as events:
        client.submit_order("no-credit", [create_line()], mode="netted")
        failure = read_until(events, lambda event: event.type == "order" and event.status == "failed")[-1]
    assert failure.reason == "credit_limit"


def test_settle_a_short_sale_and_its_repurchase_for_the_cash_difference(
    sandbox: Sandbox, connect: Connect, tmp_path: Path
) -> None:
    client, dealer = connect("client-1"), connect("dealer-1")
    transfer_holding(dealer, BOND)
    command = "credit set --counterparty client-1 --currency USD --max-open-value 10000000 --max-tenor-days 3"
    run_command(sandbox, "dealer-1", command)
    assert dealer.get_credit() == [
        CreditLimit(counterparty="client-1", currency="USD", max_open_value="10000000.00", max_tenor_days=3)
    ]
    client_before, dealer_before = get_holdings(client), get_holdings(dealer)

    with dealer.stream_events() as events:
        first_cursor, orders = events.cursor, []
        for side, price in [("buy", "99-17"), ("sell", "99-15")]:
            line = create_line(side=side, quantity=5_000_000)
            client.submit_order(
                side, [line], dealers=["dealer-1"], mode="netted", tenor="T+1", reference=side
            )
            request = wait_for_request(events, side)
            assert (request.mode, request.settlement_date) == ("netted", MONDAY)
            dealer.submit_quote(request.request_id, [price])
            orders.append(wait_for_booking(client, side))
            dealer.min_height = client.min_height
            if side == "buy":
                shortfalls = {item.asset: item.shortfall for item in dealer.get_funding(MONDAY).assets}
                assert shortfalls == {"USD": 0, BOND: 5_000_000}
        nullifiers, difference = {order.nullifier for order in orders}, Decimal(3125)

        assert {(item.nullifier, item.status) for item in dealer.iterate_obligations()} == {
            (nullifier, "scheduled") for nullifier in nullifiers
        }
        assert [item.open_value for item in dealer.list_exposures()] == [10_000_000]
        assert dealer.get_funding(FRIDAY).assets == []
        rows = run_command(sandbox, "dealer-1", f"obligation funding --date {MONDAY}")
        assert {row["asset"]: (row["net"], row["shortfall"]) for row in rows} == {
            "USD": ("3125.00", "0.00"),
            BOND: ("0.00", "0.00"),
        }
        with pytest.raises(ApiError, match=r"^not_found.*has not settled"):
            client.get_obligation_receipt(orders[0].nullifier)
        assert (get_holdings(client), get_holdings(dealer)) == (client_before, dealer_before)

        roll_date(sandbox, MONDAY)
        wait_for_settlement(events, nullifiers)

    client.min_height = dealer.min_height
    assert get_holdings(dealer) == dealer_before | {"USD": dealer_before["USD"] + difference}
    assert get_holdings(client) == client_before | {"USD": client_before["USD"] - difference}
    assert {item.nullifier for item in client.iterate_obligations(status="settled")} == nullifiers
    page = sandbox.send_request("client-1", "GET", "/v1/obligations?status=settled&limit=1").json()
    path = f"/v1/obligations?status=settled&cursor={page['next_cursor']}"
    items = page["items"] + sandbox.send_request("client-1", "GET", path).json()["items"]
    assert sorted(item["nullifier"] for item in items) == sorted(nullifiers)

    # The hub has the events from `first_cursor`, and "start" replays them from the ledger.
    assert first_cursor
    live_events, replayed_events = (
        [event for event in dealer.iterate_events(cursor) if isinstance(event, ObligationEvent)]
        for cursor in (first_cursor, "start")
    )
    steps = [(event.sequence, event.step, event.nullifiers) for event in live_events]
    assert [(event.sequence, event.step, event.nullifiers) for event in replayed_events] == steps
    resumed_events = dealer.iterate_events(replayed_events[0].cursor)
    assert [event.sequence for event in resumed_events if isinstance(event, ObligationEvent)] == [
        event.sequence for event in live_events[1:]
    ]

    receipt, file = client.get_obligation_receipt(orders[0].nullifier), tmp_path / "receipt.json"
    arguments = ["receipt", "verify", file, "--genesis", sandbox.directory / "genesis.json", "--json"]
    file.write_text(receipt.model_dump_json())
    assert json.loads(sandbox.run_vireo(*arguments))["nullifier"] == orders[0].nullifier
    inclusion = ("A" if receipt.inclusion[0] != "A" else "B") + receipt.inclusion[1:]
    file.write_text(
        receipt.model_copy(update={"inclusion": inclusion}).model_dump_json(exclude={"nullifier"})
    )
    result = subprocess.run([EXECUTABLE, *arguments], capture_output=True, text=True)
    assert result.returncode == 1
    assert "does not hold the obligation" in result.stderr
    file.write_text(receipt.model_copy(update={"nullifier": "0" * 64}).model_dump_json())
    result = subprocess.run([EXECUTABLE, *arguments], capture_output=True, text=True)
    assert result.returncode != 0
    assert f"its inclusion is that of obligation {orders[0].nullifier}" in result.stderr
