"""The client's retries and connections, against a scripted HTTP server."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import pytest

from vireo import ApiError, Client
from vireo.retry import retry_operation

EMPTY_PAGE = json.dumps({"items": [], "next_cursor": None}).encode()


class Server(ThreadingHTTPServer):
    request_queue_size = 256


@contextmanager
def connect_to_script(create_response, paths=None):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if paths is not None:
                paths.append(self.path)
            status, body = create_response()
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body)

        def do_POST(self):
            self.do_GET()

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            with Client(f"http://127.0.0.1:{server.server_port}", "token") as client:
                yield client
        finally:
            server.shutdown()


def test_repeat_a_request_that_a_proxy_could_not_forward():
    responses = [(502, b"Bad Gateway"), (504, b"Gateway Timeout"), (200, EMPTY_PAGE)]
    with connect_to_script(lambda: responses.pop(0)) as client:
        assert client.list_members() == []


def test_count_the_age_of_an_order_from_its_first_attempt_that_connected(monkeypatch):
    errors, ages_ms = [httpx.ConnectError("refused"), httpx.ReadError("reset"), None], []

    def send_request(_, method, url, headers, **options):
        ages_ms.append(int(headers["Vireo-Age-Ms"]))
        if error := errors.pop(0):
            raise error
        return httpx.Response(422, json={"error": {"code": "refused", "message": "kill switch"}})

    monkeypatch.setattr(httpx.Client, "request", send_request)
    with Client("http://127.0.0.1:1", "token") as client, pytest.raises(ApiError):
        client.submit_order("A1", [])

    assert ages_ms[:2] == [0, 0]
    assert ages_ms[2] > 0


def test_queue_no_request_behind_those_in_progress():
    barrier = threading.Barrier(120, timeout=50)

    def create_response():
        try:
            barrier.wait()
        except threading.BrokenBarrierError:
            return 500, b""
        return 200, EMPTY_PAGE

    with connect_to_script(create_response) as client, ThreadPoolExecutor(barrier.parties) as pool:
        pages = list(pool.map(lambda _: client.list_members(), range(barrier.parties)))
    assert pages == [[]] * barrier.parties


@pytest.mark.parametrize("code", ["overloaded", "height_not_reached"])
def test_report_an_unknown_outcome_although_the_last_attempt_had_no_effect(code):
    errors = [ApiError("unavailable", "no answer", 0), ApiError(code, "no effect", 10**9)]

    def raise_error():
        raise errors.pop(0)

    with pytest.raises(ApiError, match=r"^unavailable: an earlier attempt"):
        retry_operation(raise_error, 60)


def format_error(code: str, retry_after_ms: int | None) -> bytes:
    return json.dumps({"error": {"code": code, "message": "", "retry_after_ms": retry_after_ms}}).encode()


def test_halve_a_page_that_exceeds_the_memory_of_the_gateway() -> None:
    paths: list[str] = []
    responses = [(429, format_error("overloaded", 1))] * 2 + [(200, EMPTY_PAGE)]
    with connect_to_script(lambda: responses.pop(0), paths) as client:
        assert list(client.iterate_orders()) == []
    assert paths == [f"/v1/orders?limit={limit}" for limit in (1000, 500, 250)]


def test_submit_an_order_with_the_tracked_min_height() -> None:
    paths: list[str] = []
    with connect_to_script(lambda: (422, format_error("refused", None)), paths) as client:
        client.min_height = 7
        with pytest.raises(ApiError, match="refused"):
            client.submit_order("A1", [])
    assert paths == ["/v1/orders?min_height=7"]
