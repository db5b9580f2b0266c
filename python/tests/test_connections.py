"""The trust store and the proxy of the client's requests and streams, against a stub server."""

import json
import socket
import ssl
import threading
from contextlib import contextmanager

import pytest
import trustme
from websockets.sync.server import serve

from vireo import Client


@contextmanager
def serve_gateway_stub(authority=None):
    def answer_request(connection, request):
        if not request.path.startswith("/v1/stream"):
            return connection.respond(200, json.dumps({"items": [], "next_cursor": None}))
        return None

    def send_heartbeat(connection):
        connection.send(json.dumps({"type": "heartbeat", "cursor": "0"}))

    context = None
    if authority:
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        authority.issue_cert("127.0.0.1").configure_cert(context)
    with serve(send_heartbeat, "127.0.0.1", 0, ssl=context, process_request=answer_request) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"{'https' if authority else 'http'}://127.0.0.1:{server.socket.getsockname()[1]}"


@pytest.fixture
def unreachable_proxy(monkeypatch):
    with socket.socket() as bound_socket:
        bound_socket.bind(("127.0.0.1", 0))
        for name in ("http_proxy", "https_proxy"):
            monkeypatch.setenv(name, f"http://127.0.0.1:{bound_socket.getsockname()[1]}")
        monkeypatch.setenv("no_proxy", "")
        yield


def check_request_and_stream(url):
    with Client(url, "token", retry_timeout_s=0) as client, client.stream_events() as stream:
        assert (client.list_members(), stream.cursor) == ([], "0")


@pytest.mark.usefixtures("unreachable_proxy")
def test_send_no_plaintext_token_to_a_proxy():
    with serve_gateway_stub() as url:
        check_request_and_stream(url)


def test_trust_the_system_store_for_requests_and_streams(monkeypatch):
    authority = trustme.CA()
    monkeypatch.setattr(
        ssl.SSLContext, "load_default_certs", lambda context, _: authority.configure_trust(context)
    )
    with serve_gateway_stub(authority) as url:
        check_request_and_stream(url)


def test_report_an_untrusted_certificate_as_permanent():
    with serve_gateway_stub(trustme.CA()) as url, Client(url, "token", retry_timeout_s=0) as client:
        for operation in (client.list_members, client.stream_events):
            with pytest.raises(ssl.SSLCertVerificationError):
                operation()
