"""A hosted member's statements, disclosures, and lists of orders and trades."""

import json
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from support import AUTOMATIC_DEALERS, EXECUTABLE, Sandbox, create_line, get_error, settle_order

from vireo import Client, TradeReport


def find_trade(member: Client, nullifier: str) -> TradeReport:
    (report,) = (item for item in member.iterate_trades(with_quotes=True) if item.nullifier == nullifier)
    return report


def list_single_pages(sandbox: Sandbox, path: str) -> list[tuple[str, str]]:
    """Returns each `order_id` and `status` of client-1, read with a `limit` of 1."""
    items, parameters = [], {"limit": 1}
    while True:
        page = sandbox.send_request("client-1", "GET", path, params=parameters).json()
        assert len(page["items"]) <= 1
        items += [(item["order_id"], item["status"]) for item in page["items"]]
        if page["next_cursor"] is None:
            return items
        parameters["cursor"] = page["next_cursor"]


def test_return_the_files_that_the_command_writes(
    sandbox: Sandbox, client: Client, order_id: str, tmp_path: Path
) -> None:
    first = client.get_statement(with_confirmations=True)
    settle_order(client, order_id)
    second = client.get_statement(after_height=first.closing_height, with_confirmations=True)
    settle_order(client, f"{order_id}-later")

    assert order_id in second.files["blotter.csv"]
    assert client.get_statement(height=first.closing_height, with_confirmations=True) == first
    for statement in [first, second]:
        directory = tmp_path / str(statement.closing_height)
        period = f"--after-height {statement.opening_height} --height {statement.closing_height}"
        options = f"--member client-1 --gateway-orders --confirmations {period}".split()
        sandbox.run_vireo("statement", "--network", sandbox.directory, "--output", directory, *options)
        assert statement.files == {path.name: path.read_bytes().decode() for path in directory.iterdir()}


def test_return_the_same_statement_for_a_date_as_for_its_heights(
    sandbox: Sandbox, client: Client, order_id: str, tmp_path: Path
) -> None:
    settle_order(client, order_id)
    height = client.get_statement().closing_height
    day = client.get_statement(height=height).closing_time.date()

    statement = client.get_statement(date=day, height=height)

    assert statement.closing_height == height
    assert order_id in statement.files["blotter.csv"]
    assert statement == client.get_statement(after_height=statement.opening_height, height=height)
    options = f"--member client-1 --gateway-orders --date {day} --height {height}".split()
    sandbox.run_vireo("statement", "--network", sandbox.directory, "--output", tmp_path / "day", *options)
    assert statement.files == {path.name: path.read_bytes().decode() for path in (tmp_path / "day").iterdir()}


def test_list_and_disclose_losing_quotes_only_to_their_client(
    sandbox: Sandbox, connect: Callable[[str], Client], client: Client, order_id: str, tmp_path: Path
) -> None:
    order = settle_order(client, order_id)
    winner = connect(order.trade.counterparty)
    winner.min_height = client.min_height

    report, dealer_report = (find_trade(member, order.nullifier) for member in [client, winner])
    assert (report.order_id, report.status, report.trade) == (order_id, "settled", order.trade)
    assert sorted(quote.dealer for quote in report.quotes) == AUTOMATIC_DEALERS
    assert order.trade.lines[0].price == report.quotes[0].prices[0].price <= report.quotes[1].prices[0].price
    assert (dealer_report.order_id, dealer_report.quotes, dealer_report.trade.party) == (None, None, "dealer")

    path = tmp_path / "disclosure.json"
    options = ["--genesis", sandbox.directory / "genesis.json", "--market", sandbox.directory / "market.json"]
    for disclosure, expected_dealers in [
        (client.get_disclosure(report.sequence), [quote.dealer for quote in report.quotes]),
        (client.get_disclosure(report.sequence, with_quotes=False), []),
        (winner.get_disclosure(dealer_report.sequence), []),
    ]:
        path.write_text(disclosure.model_dump_json())
        verified = json.loads(sandbox.run_vireo("trade", "verify", path, "--json", *options))
        assert verified["lines"][0]["nullifier"] == order.nullifier
        assert [quote["dealer"] for quote in verified["quotes"]] == expected_dealers


def test_list_each_order_and_trade_once_with_its_current_status(
    sandbox: Sandbox, connect: Callable[[str], Client], client: Client
) -> None:
    client.submit_order("listed-claim", [create_line()], dealers=AUTOMATIC_DEALERS, mode="optimistic")
    client.submit_order("listed-failure", [create_line(limit_price=99)], dealers=AUTOMATIC_DEALERS)
    settle_order(client, "listed-proven")
    client.wait_for_order("listed-failure")
    claim = client.wait_for_order("listed-claim")

    trades = [("listed-claim", "settled"), ("listed-proven", "settled")]
    for path, expected in [("/v1/trades", trades), ("/v1/orders", [*trades, ("listed-failure", "failed")])]:
        items = [item for item in list_single_pages(sandbox, path) if str(item[0]).startswith("listed-")]
        assert sorted(items) == sorted(expected)
    assert len(find_trade(client, claim.nullifier).quotes) == 2

    # No program answers for dealer-2, so the order is open until the quote timeout.
    client.submit_order("listed-open", [create_line()], dealers=["dealer-2"])
    assert "listed-open" in [order.order_id for order in client.iterate_orders()]
    assert not [
        order for order in connect("client-3").iterate_orders() if order.order_id.startswith("listed-")
    ]
    client.wait_for_order("listed-open")


@pytest.mark.parametrize(
    ("path", "expected"),
    [
        ("/v1/statements?height=0", (400, "invalid_argument")),
        ("/v1/statements?after_height=3&height=2", (400, "invalid_argument")),
        ("/v1/statements?date=2001-01-01", (400, "invalid_argument")),
        ("/v1/statements?date=2999-01-01", (400, "invalid_argument")),
        ("/v1/statements?date=2027-02-30", (400, "invalid_argument")),
        ("/v1/statements?height=999999999", (412, "height_not_reached")),
        ("/v1/orders?cursor=7", (400, "invalid_argument")),
        ("/v1/trades/0/disclosure", (404, "not_found")),
        (f"/v1/trades/{2**64 - 1}/disclosure", (404, "not_found")),
    ],
)
def test_refuse_an_invalid_report(sandbox: Sandbox, path: str, expected: tuple[int, str]) -> None:
    assert get_error(sandbox.send_request("client-1", "GET", path)) == expected


@pytest.mark.parametrize("path", ["statements", "receipts?limit=1000", "trades?limit=1000", "events"])
def test_include_a_returned_receipt_without_min_height(
    sandbox: Sandbox, client: Client, order_id: str, path: str
) -> None:
    for index in range(3):
        with client.stream_events() as stream:
            query = f"?cursor={stream.cursor}" if path == "events" else ""
        order = settle_order(client, f"{order_id}-{index}")

        assert order.nullifier in sandbox.send_request("client-1", "GET", f"/v1/{path}{query}").text


def test_sync_the_directory_of_an_exported_history(sandbox: Sandbox, tmp_path: Path) -> None:
    tracer = ["strace", "--follow-forks", "--decode-fds", "--trace=fsync"]
    arguments = ["history", "export", "--network", sandbox.directory, "--output", tmp_path / "history.bin"]

    trace = subprocess.run(
        [*tracer, EXECUTABLE, *arguments], capture_output=True, text=True, check=True
    ).stderr

    assert f"<{tmp_path}>" in trace
