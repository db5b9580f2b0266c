"""Whatever a client has sent before it closes its connection takes effect, and it can read the answer."""

import http.client
import json
import socket
from contextlib import closing
from typing import Any

import pytest
from support import AUTOMATIC_DEALERS, TIMEOUT_S, Sandbox
from test_fix_ordering import encode_message, read_messages

from vireo import Client

MAX_WAIT_S = 60


def send_and_shut_down(address: str, data: bytes) -> socket.socket:
    host, port = address.removeprefix("http://").rsplit(":", 1)
    connection = socket.create_connection((host, int(port)), TIMEOUT_S)
    connection.sendall(data)
    connection.shutdown(socket.SHUT_WR)
    return connection


def test_apply_and_answer_a_half_closed_request(sandbox: Sandbox, dealer: Client) -> None:
    gateway, body = sandbox.get_gateway("dealer-2"), '{"is_on": true}'
    headers = f"Authorization: Bearer {gateway['token']}\r\nContent-Length: {len(body)}"
    request = f"PUT /v1/controls/kill-switch HTTP/1.1\r\n{headers}\r\n\r\n{body}"

    with send_and_shut_down(gateway["rest_url"], request.encode()) as connection:
        assert connection.recv(4096).startswith(b"HTTP/1.1 200")

    assert dealer.get_controls().is_kill_switch_on


def send_half_closed_wait(endpoint: dict[str, str], method: str, path: str, body: str = "") -> Any:
    """Fails with a timeout if the server continues to wait."""
    headers = f"Authorization: Bearer {endpoint['token']}\r\nContent-Length: {len(body)}"
    request = f"{method} {path}wait_ms={MAX_WAIT_S * 1000} HTTP/1.1\r\n{headers}\r\n\r\n{body}"
    with send_and_shut_down(endpoint["rest_url"], request.encode()) as connection:
        connection.settimeout(MAX_WAIT_S / 2)
        with http.client.HTTPResponse(connection) as response:
            response.begin()
            assert response.status == 200
            return json.load(response)


@pytest.mark.parametrize("path", ["/v1/events?", "/v1/movements?cursor=1000000000&"])
def test_end_a_long_poll_at_the_end_of_its_input(sandbox: Sandbox, path: str) -> None:
    is_issuer = "movements" in path
    endpoint = sandbox.load_endpoints()["issuers"][0] if is_issuer else sandbox.get_gateway("client-4")

    assert send_half_closed_wait(endpoint, "GET", path)["items"] == []


def test_submit_a_half_closed_order_without_waiting_for_its_trade(
    sandbox: Sandbox, client: Client, order_id: str
) -> None:
    line = {"instrument": "EURUSD", "side": "buy", "quantity": "1000"}
    order = {"order_id": order_id, "dealers": AUTOMATIC_DEALERS, "mode": "optimistic", "lines": [line]}

    status = send_half_closed_wait(sandbox.get_gateway("client-1"), "POST", "/v1/orders?", json.dumps(order))

    assert (status["is_final"], client.wait_for_order(order_id).status) == (False, "settled")


def test_answer_a_fix_logout_before_a_half_close(sandbox: Sandbox) -> None:
    gateway = sandbox.get_gateway("dealer-1")
    logon = encode_message(1, "A", f"98=0|108=3600|141=Y|554={gateway['token']}")

    with send_and_shut_down(gateway["fix_address"], logon + encode_message(2, "5", "58=end")) as connection:
        types = [message["35"] for message in read_messages(connection)]

    assert types[:1] + types[-1:] == ["A", "5"]


def test_refuse_a_large_body_to_a_client_that_reads_only_after_sending_it(sandbox: Sandbox) -> None:
    gateway = sandbox.get_gateway("client-1")
    address, headers = (
        gateway["rest_url"].removeprefix("http://"),
        {"Authorization": f"Bearer {gateway['token']}"},
    )

    with closing(http.client.HTTPConnection(address, timeout=TIMEOUT_S)) as connection:
        connection.request("POST", "/v1/orders", b" " * (16 << 20), headers)
        response = connection.getresponse()

        assert (response.status, json.load(response)["error"]["code"]) == (413, "body_too_large")
