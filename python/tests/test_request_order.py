"""A confirmed control or cancellation holds against every request that reached the gateway's host earlier."""

import http.client
import json
import re
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import Any

import httpx
import pytest
from support import AUTOMATIC_DEALERS, CLIENT_GATEWAY, TIMEOUT_S, Sandbox, get_error
from test_front_end_recovery import LINE, call_api, pause_nodes, sandbox, send_until_final

from vireo import Client, Limits

__all__ = ["sandbox"]

MEMBER_ID = "client-1"
KILL_SWITCH = "/v1/controls/kill-switch"
LIMITS = "/v1/controls/limits"
MAX_REQUESTS = 2048
MAX_WAIT_MS = 10_000


@pytest.fixture(autouse=True)
def reset_controls(client: Client) -> Iterator[None]:
    yield
    client.set_kill_switch(is_on=False)
    client.set_limits(Limits())


def encode_requests(sandbox: Sandbox, *requests: tuple[str, str, object]) -> bytes:
    token, text = sandbox.get_gateway(MEMBER_ID)["token"], ""
    for method, path, body in requests:
        content = "" if body is None else json.dumps(body)
        headers = f"Authorization: Bearer {token}\r\nContent-Length: {len(content)}"
        text += f"{method} {path} HTTP/1.1\r\n{headers}\r\n\r\n{content}"
    return text.encode()


def send_requests(sandbox: Sandbox, *requests: tuple[str, str, object]) -> socket.socket:
    """Writes each method, path and body to one new connection."""
    host, port = sandbox.get_gateway(MEMBER_ID)["rest_url"].removeprefix("http://").rsplit(":", 1)
    connection = socket.create_connection((host, int(port)), TIMEOUT_S)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.sendall(encode_requests(sandbox, *requests))
    return connection


def list_statuses(connection: socket.socket) -> list[int]:
    """Reads every response until the gateway closes the connection."""
    with connection.makefile("rb") as stream:
        return [int(status) for status in re.findall(rb"HTTP/1\.1 (\d+)", stream.read())]


def read_response(connection: socket.socket) -> tuple[int, Any]:
    with connection, http.client.HTTPResponse(connection) as response:
        response.begin()
        return response.status, json.load(response)


@pytest.fixture
def prolonged_start(sandbox: Sandbox) -> Iterator[AbstractContextManager[None]]:
    """Within its block, the clients' gateway has restarted and listens, but cannot catch up."""
    names = [node["name"] for node in sandbox.load_endpoints()["nodes"] if "settlement" in node["name"]]
    directories = [Path(f"/proc/{process.id}") for process in sandbox.list_processes(CLIENT_GATEWAY)]
    commands = [
        ((path / "cmdline").read_text().split("\0")[:-1], (path / "cwd").resolve()) for path in directories
    ]
    replicas: list[subprocess.Popen[bytes]] = []

    @contextmanager
    def restart_gateway() -> Iterator[None]:
        sandbox.kill_node(CLIENT_GATEWAY)
        # `network up` would resume the paused nodes.
        with pause_nodes(sandbox, names):
            replicas.extend(subprocess.Popen(command, cwd=directory) for command, directory in commands)
            send_until_final(sandbox.get_gateway(MEMBER_ID), "/openapi.json")
            yield

    yield restart_gateway()
    for replica in replicas:
        replica.kill()
        replica.wait()
    sandbox.start_network()


def test_keep_a_kill_switch_against_an_earlier_request_to_a_paused_gateway(
    sandbox: Sandbox, client: Client
) -> None:
    for _ in range(10):
        with pause_nodes(sandbox, [CLIENT_GATEWAY]):
            earlier = send_requests(sandbox, ("PUT", KILL_SWITCH, {"is_on": False}))
            later = send_requests(sandbox, ("PUT", KILL_SWITCH, {"is_on": True}))
            earlier.shutdown(socket.SHUT_WR)

        assert (read_response(earlier)[0], read_response(later)[0]) in [(200, 200), (409, 200)]
        assert client.get_controls().is_kill_switch_on


def test_keep_limits_against_an_earlier_request_to_a_paused_gateway(sandbox: Sandbox, client: Client) -> None:
    for count in range(1, 21, 2):
        with pause_nodes(sandbox, [CLIENT_GATEWAY]):
            earlier = send_requests(sandbox, ("PUT", LIMITS, {"max_client_unfilled_requests": count + 1}))
            time.sleep(0.1)
            later = send_requests(sandbox, ("PUT", LIMITS, {"max_client_unfilled_requests": count}))

        assert (read_response(earlier)[0], read_response(later)[0]) in [(200, 200), (409, 200)]
        assert client.get_controls().limits.max_client_unfilled_requests == count


def test_refuse_a_repeat_whose_first_attempt_preceded_the_kill_switch(
    sandbox: Sandbox, client: Client
) -> None:
    client.set_kill_switch(is_on=True)
    gateway = sandbox.get_gateway(MEMBER_ID)
    headers = {"Authorization": f"Bearer {gateway['token']}", "Vireo-Age-Ms": str(TIMEOUT_S * 1000)}

    response = httpx.put(
        gateway["rest_url"] + KILL_SWITCH, headers=headers, json={"is_on": False}, timeout=TIMEOUT_S
    )

    assert (get_error(response), client.get_controls().is_kill_switch_on) == ((409, "conflict"), True)


def test_apply_a_pipelined_kill_switch_of_a_closed_connection(sandbox: Sandbox, client: Client) -> None:
    reads = [("GET", "/v1/balances", None)] * 3
    with pause_nodes(sandbox, [CLIENT_GATEWAY]):
        send_requests(sandbox, *reads, ("PUT", KILL_SWITCH, {"is_on": True})).close()

    deadline = time.monotonic() + TIMEOUT_S
    while not client.get_controls().is_kill_switch_on:
        assert time.monotonic() < deadline, "the kill switch has stayed off"


def test_keep_a_kill_switch_against_an_earlier_pipelined_request_whose_connection_closes_later(
    sandbox: Sandbox, client: Client
) -> None:
    poll = ("GET", f"/v1/events?wait_ms={MAX_WAIT_MS}", None)
    with send_requests(sandbox, poll) as connection:
        client.get_controls()
        connection.sendall(encode_requests(sandbox, ("PUT", KILL_SWITCH, {"is_on": False})))
        # A request that is still unread at the close is dated only to within the kernel's tick.
        time.sleep(0.1)
        client.set_kill_switch(is_on=True)
        connection.shutdown(socket.SHUT_WR)
        statuses = list_statuses(connection)

    # An event can end the poll before the switch is on.
    assert statuses in ([200, 409], [200, 200])
    assert client.get_controls().is_kill_switch_on


def test_apply_the_second_of_two_limits_of_a_closed_connection(sandbox: Sandbox, client: Client) -> None:
    changes = [("PUT", LIMITS, {"max_client_unfilled_requests": count}) for count in (2, 1)]
    with send_requests(sandbox, *changes) as connection:
        connection.shutdown(socket.SHUT_WR)

        assert list_statuses(connection) == [200, 200]
    assert client.get_controls().limits.max_client_unfilled_requests == 1


def test_trade_no_order_that_precedes_the_kill_switch_at_a_starting_gateway(
    sandbox: Sandbox, client: Client, order_id: str, prolonged_start: AbstractContextManager[None]
) -> None:
    order = {"order_id": order_id, "lines": [LINE], "dealers": AUTOMATIC_DEALERS}
    with prolonged_start:
        submission = send_requests(sandbox, ("POST", "/v1/orders", order))
        states = [client.set_kill_switch(is_on=is_on) for is_on in (True, False)]

    assert [(state.is_kill_switch_on, state.limits) for state in states] == [(True, None), (False, None)]
    assert read_response(submission)[0] in (200, 503)
    call_api(sandbox, MEMBER_ID, "/v1/orders", order)
    assert client.wait_for_order(order_id).reason == "cancelled"


def test_take_a_cancellation_and_a_control_at_the_limit_on_requests(
    sandbox: Sandbox, prolonged_start: AbstractContextManager[None]
) -> None:
    with prolonged_start:
        # Each keeps its permit after its connection has closed, until the catch-up or its timeout.
        for _ in range(MAX_REQUESTS):
            send_requests(sandbox, ("GET", "/v1/status", None)).close()
        deadline = time.monotonic() + TIMEOUT_S
        while read_response(send_requests(sandbox, ("GET", "/v1/users?unknown=1", None)))[0] != 429:
            assert time.monotonic() < deadline, "the member has not reached its limit on requests"
            for _ in range(64):
                send_requests(sandbox, ("GET", "/v1/status", None)).close()
        cancellation = send_requests(sandbox, ("POST", "/v1/orders/absent/cancel", None))
        change = read_response(send_requests(sandbox, ("PUT", LIMITS, {})))

    assert (change[0], read_response(cancellation)[0]) in [(200, 404), (200, 503)]
