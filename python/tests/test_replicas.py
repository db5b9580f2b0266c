"""The client's search for the active replica, against stub servers."""

import json
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress

import pytest
from websockets.exceptions import ConnectionClosed
from websockets.http11 import Request, Response
from websockets.sync.server import ServerConnection, serve

from vireo import ApiError, Client


class StubReplica:
    """Its port refuses connections until `activate`. Once paused, it accepts them and answers nothing."""

    def __init__(self, resources: ExitStack, name: str) -> None:
        self.name = name
        self.paths: list[str] = []
        self.delay_s = 0.0
        self.is_running = threading.Event()
        self._resources = resources
        self._socket = resources.enter_context(socket.socket())
        self._socket.bind(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self._socket.getsockname()[1]}"

    def activate(self) -> None:
        self.is_running.set()
        self._socket.listen()
        self.server = serve(self._send_heartbeats, sock=self._socket, process_request=self._answer_request)
        threading.Thread(target=self.server.serve_forever).start()
        self._resources.callback(self.server.shutdown)
        self._resources.callback(self.is_running.set)

    def _answer_request(self, connection: ServerConnection, request: Request) -> Response | None:
        self.is_running.wait()
        if request.path == "/":
            return connection.respond(404, "")
        self.paths.append(request.path)
        time.sleep(self.delay_s)
        is_stream = request.path.startswith("/v1/stream")
        return None if is_stream else connection.respond(200, json.dumps({"items": [], "next_cursor": None}))

    def _send_heartbeats(self, connection: ServerConnection) -> None:
        with suppress(ConnectionClosed):
            for index in range(2):
                connection.send(json.dumps({"type": "heartbeat", "cursor": f"{self.name}{index}"}))
            connection.recv()


@pytest.fixture
def replicas() -> Iterator[list[StubReplica]]:
    with ExitStack() as resources:
        yield [StubReplica(resources, name) for name in "abc"]


@pytest.fixture
def stub_client(replicas: list[StubReplica]) -> Iterator[Client]:
    with Client([replica.url for replica in replicas], "token", retry_timeout_s=20) as client:
        yield client


def test_skip_a_paused_replica_and_a_standby(replicas: list[StubReplica], stub_client: Client) -> None:
    replicas[0].activate()
    replicas[0].is_running.clear()
    replicas[2].activate()
    assert (stub_client.list_members(), stub_client.url) == ([], replicas[2].url)


@pytest.mark.parametrize("is_paused", [False, True])
def test_repeat_an_open_request_at_the_successor(
    replicas: list[StubReplica], stub_client: Client, is_paused: bool
) -> None:
    replicas[0].activate()
    stub_client.list_members()
    replicas[0].is_running.clear() if is_paused else replicas[0].server.shutdown()
    threading.Timer(0.3, replicas[1].activate).start()
    assert stub_client.list_members() == []
    assert [len(replica.paths) for replica in replicas] == [1, 1, 0]


def test_resume_a_silent_stream_at_the_successor(replicas: list[StubReplica], stub_client: Client) -> None:
    replicas[0].activate()
    with stub_client.stream_events() as stream:
        assert next(stream).cursor == "a1"
        replicas[0].is_running.clear()
        replicas[2].activate()
        assert next(stream).cursor == "c1"
    assert replicas[2].paths == ["/v1/stream?cursor=a1"]


def test_keep_a_slow_request_while_its_replica_answers_probes(
    replicas: list[StubReplica], stub_client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("vireo.replicas._MIN_CONFIRMATION_TIMEOUT_S", 1)
    replicas[0].activate()
    stub_client.list_members()
    replicas[0].delay_s = 0.6
    replicas[1].activate()
    stub_client.list_members()
    assert [len(replica.paths) for replica in replicas] == [2, 0, 0]


def test_report_a_gateway_without_an_active_replica(replicas: list[StubReplica]) -> None:
    with (
        Client([replica.url for replica in replicas], "token", retry_timeout_s=0) as client,
        pytest.raises(ApiError, match=r"^unavailable: cannot reach"),
    ):
        client.list_members()


@pytest.mark.parametrize("urls", [[], ["https://127.0.0.1", "http://127.0.0.1"]])
def test_refuse_no_url_or_mixed_schemes(urls: list[str]) -> None:
    with pytest.raises(ValueError, match="same scheme"):
        Client(urls, "token")
