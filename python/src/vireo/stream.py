"""A member's events, over a WebSocket that reconnects by itself."""

import os
import socket
import ssl
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from itertools import islice
from typing import Self
from urllib.parse import urlencode

from pydantic import TypeAdapter
from websockets.exceptions import ConnectionClosed, InvalidHandshake, InvalidStatus
from websockets.sync.client import ClientConnection, connect

from vireo.errors import RECONNECT_DELAY_MS, ApiError
from vireo.models import Event, LedgerEvent
from vireo.replicas import PROBE_INTERVAL_S, Replicas, UnreachableError
from vireo.retry import retry_operation

EVENT_ADAPTER: TypeAdapter[Event] = TypeAdapter(Event)
_SILENCE_TIMEOUT_S = 30
"""Three times the gateway's heartbeat interval."""
_MAX_QUEUED_EVENTS = 1024


@dataclass(frozen=True)
class _Subscription:
    url: str
    connection: ClientConnection
    resources: ExitStack
    process_id: int = field(default_factory=os.getpid)

    def close(self) -> None:
        if self.process_id == os.getpid():
            self.resources.close()
        else:
            # A closing handshake would end the parent's stream, so only this file descriptor is closed.
            self.connection.socket.close()

    def abort(self) -> None:
        """Closes without the handshake, which a paused replica would not answer."""
        if self.process_id == os.getpid():
            with suppress(OSError):
                self.connection.socket.shutdown(socket.SHUT_RDWR)
        self.close()


class EventStream:
    """An iterator that yields each durable event exactly once, also across restarts and takeovers.

    It is subscribed when the constructor returns. To resume in another process, store the `cursor` of
    each event together with its effect. One thread may use it at a time. In a forked child, it
    continues from its cursor on a connection of its own.
    """

    def __init__(
        self,
        get_replicas: Callable[[], Replicas],
        headers: dict[str, str],
        ssl_context: ssl.SSLContext | None,
        cursor: str | None,
        retry_timeout_s: float,
        record_height: Callable[[int], None],
    ) -> None:
        self.cursor = cursor
        self._get_replicas = get_replicas
        self._headers = headers
        self._ssl_context = ssl_context
        self._retry_timeout_s = retry_timeout_s
        self._record_height = record_height
        self._is_closed = False
        retry_operation(self._connect, retry_timeout_s)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Event:
        """Waits for the next event. An idle stream yields a `Heartbeat` every 10 s."""
        if self._subscription.process_id != os.getpid():
            self._reconnect()
        while not self._is_closed:
            try:
                return self._wait_for_event()
            except (ConnectionClosed, TimeoutError):
                self._reconnect()
        raise StopIteration

    def receive_events(self, max_count: int = 256) -> list[Event]:
        """Waits for one event, and returns it with those that have arrived. Empty once it is closed."""
        events = list(islice(self, 1))
        with suppress(ConnectionClosed, TimeoutError):
            while 0 < len(events) < max_count:
                events.append(self._receive_event(timeout_s=0))
        return events

    def close(self) -> None:
        self._is_closed = True
        self._subscription.close()

    def _reconnect(self) -> None:
        if not self._is_closed:
            self._subscription.abort()
            retry_operation(self._connect, self._retry_timeout_s)

    def _connect(self) -> None:
        replicas = self._get_replicas()
        self._subscription, heartbeat = replicas.call_active(
            self._subscribe, lambda result: result[0].abort()
        )
        self._record_event(heartbeat)

    def _subscribe(self, url: str) -> tuple[_Subscription, str | bytes]:
        """Also returns the first message: a heartbeat with the cursor at which the stream starts."""
        query = "" if self.cursor is None else f"?{urlencode({'cursor': self.cursor})}"
        try:
            with ExitStack() as resources:
                connection = connect(
                    f"ws{url.removeprefix('http')}/v1/stream{query}",
                    additional_headers=self._headers,
                    ssl=self._ssl_context,
                    proxy=True if self._ssl_context else None,
                    max_queue=_MAX_QUEUED_EVENTS,
                )
                connection = resources.enter_context(connection)
                heartbeat = connection.recv(_SILENCE_TIMEOUT_S)
                return _Subscription(url, connection, resources.pop_all()), heartbeat
        except InvalidStatus as error:
            raise ApiError.from_response(error.response.status_code, bytes(error.response.body)) from None
        except ssl.SSLCertVerificationError:
            raise
        except (OSError, InvalidHandshake, ConnectionClosed) as error:
            raise UnreachableError(
                "unavailable", f"cannot reach {url}: {error}", RECONNECT_DELAY_MS
            ) from error

    def _wait_for_event(self) -> Event:
        """Raises `TimeoutError` if the replica is silent for too long, or another one has taken over."""
        replicas, deadline = self._get_replicas(), time.monotonic() + _SILENCE_TIMEOUT_S
        while True:
            try:
                return self._receive_event(PROBE_INTERVAL_S if replicas.has_standbys else _SILENCE_TIMEOUT_S)
            except TimeoutError:
                if time.monotonic() >= deadline or replicas.is_superseded(self._subscription.url):
                    raise

    def _receive_event(self, timeout_s: float) -> Event:
        return self._record_event(self._subscription.connection.recv(timeout_s))

    def _record_event(self, message: str | bytes) -> Event:
        event = EVENT_ADAPTER.validate_json(message)
        if isinstance(event, LedgerEvent):
            self._record_height(event.height)
        self.cursor = event.cursor
        return event
