"""REST stays complete and true during a start and a replay, and past the limit on retained events."""

import os
import shutil
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import httpx
import pytest
from support import AUTOMATIC_DEALERS, CLIENT_GATEWAY, TIMEOUT_S, Sandbox, get_error

LINE = {"instrument": "EURUSD", "side": "buy", "quantity": "1000"}
INSTRUMENTS = (
    "instrument_id,kind,currency,base_currency,coupon_percent,coupon_frequency,day_count,issue_date,"
    "maturity_date,reference_price\nNEW-BOND,bond,USD,,4,2,30/360-US,2020-05-15,2090-05-15,100\n"
)


@pytest.fixture(scope="module")
def sandbox(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Sandbox]:
    """These tests change the market and delete data directories, so they have their own sandbox."""
    sandbox = Sandbox(tmp_path_factory.mktemp("recovery"))
    try:
        sandbox.run_vireo(
            "network", "up", "--sandbox", "--profile", "1x1x1", "--directory", sandbox.directory
        )
        yield sandbox
    finally:
        sandbox.run_vireo("network", "down", "--directory", sandbox.directory)
        shutil.rmtree(sandbox.directory)


def send_until_final(endpoint: dict[str, str], path: str, body: object = None) -> httpx.Response:
    """Repeats the request while its outcome is unknown."""
    deadline, headers = time.monotonic() + TIMEOUT_S, {"Authorization": f"Bearer {endpoint['token']}"}
    with httpx.Client(base_url=endpoint["rest_url"], headers=headers, timeout=TIMEOUT_S) as http:
        while time.monotonic() < deadline:
            try:
                response = http.request("GET" if body is None else "POST", path, json=body)
                if response.status_code not in (412, 429, 503):
                    return response
            except httpx.TransportError:
                pass
            time.sleep(0.01)
    raise AssertionError(f"{path} has no final answer within {TIMEOUT_S} s")


def call_api(sandbox: Sandbox, member_id: str, path: str, body: object = None) -> Any:
    return send_until_final(sandbox.get_gateway(member_id), path, body).raise_for_status().json()


def list_events(sandbox: Sandbox, member_id: str, cursor: str, min_height: int = 0) -> list[Any]:
    events: list[Any] = []
    path = f"/v1/events?limit=1000&min_height={min_height}&cursor="
    while (page := call_api(sandbox, member_id, path + cursor))["items"]:
        events, cursor = events + page["items"], page["next_cursor"]
    return events


def send_transfer(sandbox: Sandbox, payment_id: str, payee: str) -> int:
    body = {"payment_id": payment_id, "payee": payee, "asset": "USD", "amount": "1"}
    return int(call_api(sandbox, "client-2", "/v1/transfers", body)["height"])


def wait_for_event(sandbox: Sandbox, member_id: str, cursor: str, reference: str) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while all(event.get("reference") != reference for event in list_events(sandbox, member_id, cursor)):
        assert time.monotonic() < deadline, f"no event has the reference {reference}"


def apply_change(sandbox: Sandbox, path: Path, *arguments: object) -> None:
    network = ["--network", sandbox.directory]
    sandbox.run_vireo("change", "propose", *network, "--output", path, *arguments)
    for index in range(3):
        key, genesis = sandbox.directory / f"keys/operator-{index}.key", sandbox.directory / "genesis.json"
        sandbox.run_vireo("change", "sign", path, "--key", key, "--genesis", genesis, "--yes")
    sandbox.run_vireo("change", "submit", *network, path)


@contextmanager
def pause_nodes(sandbox: Sandbox, names: list[str]) -> Iterator[None]:
    process_ids = [process.id for name in names for process in sandbox.list_processes(name)]
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def test_deliver_provisional_events_after_the_page_that_ends_a_replay(sandbox: Sandbox) -> None:
    height = send_transfer(sandbox, "before-replay", "client-3")
    page = call_api(sandbox, "client-3", f"/v1/events?cursor=start&limit=1000&min_height={height}")
    order = {"order_id": "after-replay", "lines": [LINE], "dealers": ["dealer-2"]}
    call_api(sandbox, "client-3", "/v1/orders?wait_ms=60000", order)

    events = list_events(sandbox, "client-3", page["next_cursor"])

    assert [event["is_final"] for event in events if event.get("status") == "failed"] == [False, True]


def test_deliver_a_failure_to_a_reader_whose_every_poll_finds_a_payment(sandbox: Sandbox) -> None:
    order = {"order_id": "busy-replay", "lines": [LINE], "dealers": ["dealer-2"]}
    assert call_api(sandbox, "client-4", "/v1/orders?wait_ms=60000", order)["is_final"]
    cursor, events = "start", []
    for index in range(3):
        height = send_transfer(sandbox, f"busy-{index}", "client-4")
        page = call_api(sandbox, "client-4", f"/v1/events?cursor={cursor}&limit=1000&min_height={height}")
        cursor = page["next_cursor"]
        events += page["items"]

    assert [event["order_id"] for event in events if event["type"] == "order"] == ["busy-replay"]


def test_deliver_a_request_that_precedes_the_reconnection_after_a_restart(sandbox: Sandbox) -> None:
    old_cursor = call_api(sandbox, "dealer-1", "/v1/events")["next_cursor"]
    # The request is kept for 5 s after the start, so a slower round shows nothing.
    for index in range(20):
        start_time, reference = time.monotonic(), f"restart-{index}"
        sandbox.restart_node(sandbox.get_gateway_name("dealer-1"))
        new_cursor = call_api(sandbox, "dealer-1", "/v1/events")["next_cursor"]
        order = {"order_id": reference, "reference": reference, "lines": [LINE], "dealers": ["dealer-1"]}
        call_api(sandbox, "client-1", "/v1/orders", order)
        wait_for_event(sandbox, "dealer-1", new_cursor, reference)
        references = [event.get("reference") for event in list_events(sandbox, "dealer-1", old_cursor)]
        if reference in references or time.monotonic() - start_time < 5:
            break

    assert references.count(reference) == 1


def test_show_that_a_cancelled_order_can_trade_while_its_venue_is_paused(sandbox: Sandbox) -> None:
    names = [node["name"] for node in sandbox.load_endpoints()["nodes"]]
    order = {"order_id": "cancelling", "lines": [LINE], "dealers": ["dealer-2"], "lifetime_ms": 600_000}
    with pause_nodes(sandbox, [name for name in names if "decision" in name]):
        call_api(sandbox, "client-1", "/v1/orders", order)
        # The payment's receipt follows the sync of the attempt, which is then sent.
        send_transfer(sandbox, "after-attempt", "client-3")
        cancellation = sandbox.send_request("client-1", "POST", "/v1/orders/cancelling/cancel").json()

    assert (cancellation["status"], cancellation["is_cancelling"]) == ("failed", True)
    assert "is_cancelling" not in call_api(sandbox, "client-1", "/v1/orders/cancelling?wait_ms=60000")


def test_cancel_an_order_during_the_catch_up_whatever_its_min_height(sandbox: Sandbox) -> None:
    names = [node["name"] for node in sandbox.load_endpoints()["nodes"]]
    order = {"order_id": "starting", "lines": [LINE], "dealers": ["dealer-2"], "lifetime_ms": 600_000}
    path = "/v1/orders/starting/cancel?wait_ms=1&min_height=1000000000"
    with ThreadPoolExecutor(2) as executor:
        with pause_nodes(sandbox, [name for name in names if "decision" in name]):
            call_api(sandbox, "client-1", "/v1/orders", order)
            sandbox.kill_node(CLIENT_GATEWAY)
        with pause_nodes(sandbox, [name for name in names if "settlement" in name]):
            start = executor.submit(sandbox.start_network)
            send_until_final(sandbox.get_gateway("client-1"), "/openapi.json")
            cancellation = executor.submit(sandbox.send_request, "client-1", "POST", path)
            wait([cancellation], timeout=3)
        start.result()

    assert get_error(cancellation.result()) == (503, "unavailable")
    assert call_api(sandbox, "client-1", "/v1/orders/starting")["reason"] == "cancelled"


def test_deliver_every_event_past_the_limit_on_retained_lines(sandbox: Sandbox) -> None:
    dealers = ["dealer-1", "dealer-2", *AUTOMATIC_DEALERS]

    def request_prices(index: int) -> None:
        for dealer in dealers[:2]:
            call_api(sandbox, dealer, "/v1/events")
        body = {"order_id": f"prices-{index}", "dealers": dealers, "lines": [LINE] * 128}
        call_api(sandbox, f"client-{index % 4 + 1}", "/v1/price-requests", body)

    with ThreadPoolExecutor(32) as executor:
        list(executor.map(request_prices, range(300)))
    cursor = call_api(sandbox, "dealer-1", "/v1/events")["next_cursor"]
    send_transfer(sandbox, "first", "dealer-1")
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(request_prices, range(300, 308)))
    events = list_events(sandbox, "dealer-1", cursor, send_transfer(sandbox, "second", "dealer-1"))

    assert [event["payment_id"] for event in events if event["type"] == "payment"] == ["first", "second"]


def test_answer_under_the_current_market_after_the_loss_of_the_disk(sandbox: Sandbox, tmp_path: Path) -> None:
    (tmp_path / "instruments.csv").write_text(INSTRUMENTS)
    apply_change(sandbox, tmp_path / "listing.json", "list-instruments", tmp_path / "instruments.csv")
    options = ["--directory", sandbox.directory, "--gateway", CLIENT_GATEWAY, "--role", "client"]
    output = sandbox.run_vireo("ceremony", "add-member", *options, "--id", "new-client")
    apply_change(sandbox, tmp_path / "member.json", "admit-member", "new-client", "--gateway", CLIENT_GATEWAY)
    endpoints, client = sandbox.load_endpoints(), sandbox.get_gateway("client-1")
    new_client = {**client, "token": next(word for word in output.split() if word.startswith("vireo_"))}
    deposit = {"deposit_id": "D1", "member_id": "client-1", "asset": "NEW-BOND", "amount": "3000"}
    transfer = {"payment_id": "T1", "payee": "client-2", "asset": "NEW-BOND", "amount": "1000"}
    height = send_until_final(endpoints["issuers"][0], "/v1/deposits", deposit).json()["height"]
    call_api(sandbox, "client-1", f"/v1/balances?min_height={height}")
    call_api(sandbox, "client-1", "/v1/transfers", transfer)
    for name in (CLIENT_GATEWAY, endpoints["issuer"]):
        sandbox.kill_node(name)
        for directory in sandbox.list_node_directories(name):
            shutil.rmtree(directory / "data")

    # Only decision nodes supply the market updates.
    decision_nodes = [node["name"] for node in endpoints["nodes"] if "decision" in node["name"]]
    with ThreadPoolExecutor(8) as executor:
        with pause_nodes(sandbox, decision_nodes):
            start = executor.submit(sandbox.start_network)
            futures = [
                executor.submit(send_until_final, endpoints["issuers"][0], "/v1/deposits", deposit),
                executor.submit(send_until_final, client, "/v1/transfers", transfer),
                executor.submit(send_until_final, new_client, "/v1/status"),
                executor.submit(send_until_final, client, "/v1/instruments"),
                executor.submit(send_until_final, client, "/v1/balances"),
            ]
            for endpoint in (client, endpoints["issuers"][0]):
                send_until_final(endpoint, "/openapi.json")
            wait(futures, timeout=1)
        start.result()
        responses = [future.result() for future in futures]

    assert [response.status_code for response in responses] == [200] * 5
    assert "NEW-BOND" in [item["instrument_id"] for item in responses[3].json()["items"]]
    balances = responses[4].json()["balances"]
    assert [item["available"] for item in balances if item["asset"] == "NEW-BOND"] == ["2000.00"]


@pytest.mark.parametrize(("query", "deposit_id"), [("?dry_run=true", "D2"), ("", "D2\r")])
def test_refuse_an_invalid_deposit_request(sandbox: Sandbox, query: str, deposit_id: str) -> None:
    deposit = {"deposit_id": deposit_id, "member_id": "client-1", "asset": "USD", "amount": "1"}
    response = send_until_final(sandbox.load_endpoints()["issuers"][0], f"/v1/deposits{query}", deposit)

    assert get_error(response) == (400, "invalid_argument")


def test_refuse_min_height_while_the_gateway_lacks_a_market_update(sandbox: Sandbox, tmp_path: Path) -> None:
    (tmp_path / "instruments.csv").write_text(INSTRUMENTS.replace("NEW-BOND", "LATE-BOND"))
    decision_nodes = [
        node["name"] for node in sandbox.load_endpoints()["nodes"] if "decision" in node["name"]
    ]
    order = {
        "order_id": "late-listing",
        "lines": [{**LINE, "instrument": "LATE-BOND"}],
        "dealers": ["dealer-2"],
    }
    with ExitStack() as stack:
        with pause_nodes(sandbox, [CLIENT_GATEWAY]):
            apply_change(sandbox, tmp_path / "change.json", "list-instruments", tmp_path / "instruments.csv")
            stack.enter_context(pause_nodes(sandbox, decision_nodes))
        query = f"?min_height={send_transfer(sandbox, 'after-listing', 'client-1')}"

        responses = [sandbox.send_request("client-2", "POST", "/v1/orders" + query, json=order)]
        for path in ["/v1/instruments", "/v1/members", "/v1/status"]:
            responses.append(sandbox.send_request("client-2", "GET", path + query))

        assert [response.status_code for response in responses] == [412] * 4
        assert call_api(sandbox, "client-2", "/v1/balances" + query)["balances"]
    instruments = call_api(sandbox, "client-2", "/v1/instruments" + query)["items"]
    assert "LATE-BOND" in [instrument["instrument_id"] for instrument in instruments]
