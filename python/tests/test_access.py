"""Tokens, TLS, limits and invalid input."""

import json
import ssl
import stat
import subprocess
import tomllib
from contextlib import ExitStack

import httpx
import pytest
import trustme
from support import BOND, CLIENT_GATEWAY, EXECUTABLE, create_line, get_error, settle_order, wait_for_request

from vireo import ApiError, Client, OrderLine

MAX_STREAMS_PER_MEMBER = 256


def test_require_a_token_of_this_gateway_for_every_operation(sandbox):
    url = sandbox.get_gateway("client-1")["rest_url"]
    operations = httpx.get(f"{url}/openapi.json").json()["paths"]

    with httpx.Client(base_url=url) as http:
        for authorization in ["", "Bearer", f"Bearer {sandbox.get_gateway('dealer-1')['token']}"]:
            for path, methods in operations.items():
                for method in methods:
                    response = http.request(method, path, headers={"Authorization": authorization})
                    assert get_error(response) == (401, "unauthenticated"), (method, path)
    assert len(operations) > 10


def test_store_tokens_only_in_the_private_endpoints_file(sandbox):
    token = sandbox.get_gateway("client-1")["token"].encode()
    directories = sandbox.list_node_directories(CLIENT_GATEWAY)
    files = (path for directory in directories for path in directory.rglob("*") if path.is_file())

    assert stat.S_IMODE((sandbox.directory / "endpoints.json").stat().st_mode) == 0o600
    assert not [path for path in files if token in path.read_bytes()]


def test_confine_a_token_to_its_member(sandbox, connect, client, dealer, order_id):
    other_client, other_dealer = connect("client-4"), connect("auto-dealer-2")
    assert (other_client.url, other_dealer.url) == (client.url, dealer.url)
    with dealer.stream_events() as events, other_client.stream_events() as other_events:
        client.submit_order(
            order_id, [create_line()], dealers=["dealer-2"], mode="proven", reference=order_id
        )
        request = wait_for_request(events, order_id)

        with pytest.raises(ApiError, match=r"^not_found"):
            other_dealer.submit_quote(request.request_id, [1])
        dealer.submit_quote(request.request_id, [100])

    order = client.wait_for_order(order_id)
    assert order.status == "settled"
    other_client.min_height = client.min_height
    with pytest.raises(ApiError, match=r"^not_found"):
        other_client.get_order(order_id)
    assert list(other_client.iterate_events(other_events.cursor)) == []
    assert order.nullifier not in [receipt.nullifier for receipt in other_client.iterate_receipts()]
    with pytest.raises(ApiError, match=r"^invalid_argument: cursor"):
        client.stream_events(other_events.cursor)


@pytest.mark.parametrize(
    ("line", "expected_text"),
    [
        ({"quantity": 1000}, "lines[0].quantity"),
        ({"quantity": "1,000"}, "lines[0].quantity"),
        ({"quantity": "0.001"}, "more than 2 decimals"),
        ({"quantity": "0"}, "greater than zero"),
        ({"limit_price": "99-32"}, "lines[0].limit_price"),
        ({"limit": "99"}, "unknown field `limit`"),
        ({"side": "hold"}, "lines[0].side"),
        ({"instrument": "ZZ0000000017"}, "ZZ0000000017 is not listed"),
    ],
)
def test_name_the_invalid_field_of_an_order(sandbox, line, expected_text):
    order = {"order_id": "invalid", "lines": [{**create_line().model_dump(), **line}]}

    response = sandbox.send_request("client-1", "POST", "/v1/orders", json=order)

    assert get_error(response) == (400, "invalid_argument")
    assert expected_text in response.json()["error"]["message"]


@pytest.mark.parametrize(
    ("method", "path", "body", "expected"),
    [
        ("GET", "/v1/absent", None, (404, "not_found")),
        ("DELETE", "/v1/balances", None, (405, "method_not_allowed")),
        ("GET", "/v1/balances?minheight=1", None, (400, "invalid_argument")),
        ("GET", "/v1/balances?min_height=1000000000", None, (412, "height_not_reached")),
        ("GET", "/v1/receipts?limit=1001", None, (400, "invalid_argument")),
        ("GET", f"/v1/receipts/{2**64 - 1}", None, (404, "not_found")),
        ("POST", "/v1/orders/absent/cancel", None, (404, "not_found")),
        ("POST", "/v1/orders/absent/cancel", '{"quantity": "1"}', (400, "invalid_argument")),
        ("PUT", "/v1/controls/kill-switch?dry_run=true", '{"is_on": false}', (400, "invalid_argument")),
        ("GET", "/v1/stream", None, (400, "invalid_argument")),
        pytest.param("POST", "/v1/orders", " " * (2**21 + 1), (413, "body_too_large"), id="large"),
        pytest.param("POST", "/v1/orders", "[" * 10**6, (400, "invalid_argument"), id="nested"),
        ("POST", "/v1/challenges", json.dumps({"claims": ["00" * 32]}), (409, "challenge_not_stored")),
    ],
)
def test_answer_with_a_stable_error_code(sandbox, method, path, body, expected):
    assert get_error(sandbox.send_request("client-1", method, path, content=body)) == expected


def test_refuse_a_float_in_the_client():
    with pytest.raises(TypeError, match="float"):
        OrderLine(instrument=BOND, side="buy", quantity=0.1)


def test_answer_429_only_to_the_member_that_is_past_its_quota(sandbox, connect):
    client = connect("client-2")
    with ExitStack() as streams:
        for _ in range(MAX_STREAMS_PER_MEMBER):
            streams.enter_context(client.stream_events())

        response = sandbox.send_request("client-2", "GET", "/v1/events")

        assert get_error(response) == (429, "overloaded")
        assert response.headers["Retry-After"] == "1"
        assert sandbox.send_request("client-3", "GET", "/v1/events").status_code == 200


def test_refuse_plain_http_on_an_address_other_than_loopback(sandbox, tmp_path):
    text = (sandbox.directory / "nodes" / CLIENT_GATEWAY / "config.toml").read_text()
    # The copy lacks the files that it names, so the node cannot start even if it accepts the address.
    (tmp_path / "config.toml").write_text(
        text.replace(tomllib.loads(text)["rest_listen_address"], "0.0.0.0:0")
    )

    result = subprocess.run(
        [EXECUTABLE, "node", "--config", tmp_path / "config.toml"], capture_output=True, text=True
    )

    assert result.returncode != 0
    assert "rest_listen_address 0.0.0.0:0 is not a loopback address" in result.stderr


def test_serve_tls_and_honor_the_members_file(sandbox, order_id):
    directories, gateway = sandbox.list_node_directories(CLIENT_GATEWAY), sandbox.get_gateway("client-1")
    paths = [directory / name for directory in directories for name in ("config.toml", "members.json")]
    originals = {path: path.read_text() for path in paths}
    authority, context = trustme.CA(), ssl.create_default_context()
    for directory in directories:
        authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(directory / "tls.pem")
    authority.configure_trust(context)
    try:
        for path, text in originals.items():
            if path.suffix == ".toml":
                path.write_text(f'{text}tls_certificate_file = "tls.pem"\ntls_key_file = "tls.pem"\n')
            else:
                path.write_text(text.replace('"may_challenge": true', '"may_challenge": false'))
        sandbox.restart_node(CLIENT_GATEWAY)

        urls = [url.replace("http:", "https:") for url in gateway["rest_urls"]]
        with Client(urls, gateway["token"], ssl_context=context) as client, client.stream_events():
            order = settle_order(client, order_id)
            with pytest.raises(ApiError, match=r"^forbidden"):
                client.challenge_claims([order.nullifier])
        with pytest.raises(httpx.TransportError):
            sandbox.send_request("client-1", "GET", "/v1/status")
    finally:
        for path, text in originals.items():
            path.write_text(text)
        sandbox.restart_node(CLIENT_GATEWAY)
