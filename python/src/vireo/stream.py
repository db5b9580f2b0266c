"""A member's events, over a WebSocket that reconnects by itself."""

import os
import ssl
from collections.abc import Callable
from contextlib import ExitStack, suppress
from itertools import islice
from typing import Self
from urllib.parse import urlencode

from pydantic import TypeAdapter
from websockets.exceptions import ConnectionClosed, InvalidHandshake, InvalidStatus
from websockets.sync.client import connect

from vireo.errors import RECONNECT_DELAY_MS, ApiError
from vireo.models import Event, LedgerEvent
from vireo.retry import retry_operation

EVENT_ADAPTER: TypeAdapter[Event] = TypeAdapter(Event)
_SILENCE_TIMEOUT_S = 30
"""Three times the gateway's heartbeat interval."""
_MAX_QUEUED_EVENTS = 1024


class EventStream:
    """An iterator that yields each durable event exactly once, also across restarts of the gateway.

    It is subscribed when the constructor returns. To resume in another process, store the `cursor` of
    each event together with its effect. One thread may use it at a time. In a forked child, it
    continues from its cursor on a connection of its own.
    """

    def __init__(
        self,
        url: str,
        headers: dict[str, str],
        ssl_context: ssl.SSLContext | None,
        cursor: str | None,
        retry_timeout_s: float,
        record_height: Callable[[int], None],
    ) -> None:
        self.cursor = cursor
        self._url = url
        self._headers = headers
        self._ssl_context = ssl_context
        self._retry_timeout_s = retry_timeout_s
        self._record_height = record_height
        self._resources = ExitStack()
        self._process_id = os.getpid()
        retry_operation(self._connect, retry_timeout_s)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Event:
        """Waits for the next event. An idle stream yields a `Heartbeat` every 10 s."""
        if self._process_id != os.getpid() and not self._is_closed:
            retry_operation(self._connect, self._retry_timeout_s)
        while not self._is_closed:
            try:
                return self._receive_event()
            except (ConnectionClosed, TimeoutError):
                if not self._is_closed:
                    retry_operation(self._connect, self._retry_timeout_s)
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
        self._disconnect()

    def _disconnect(self) -> None:
        if self._process_id == os.getpid():
            self._resources.close()
        else:
            # A closing handshake would end the parent's stream, so only this file descriptor is closed.
            self._connection.socket.close()

    def _connect(self) -> None:
        self._disconnect()
        self._is_closed = False
        url = self._url if self.cursor is None else f"{self._url}?{urlencode({'cursor': self.cursor})}"
        try:
            connection = connect(
                url,
                additional_headers=self._headers,
                ssl=self._ssl_context,
                proxy=True if self._ssl_context else None,
                max_queue=_MAX_QUEUED_EVENTS,
            )
            self._resources, self._process_id = ExitStack(), os.getpid()
            self._connection = self._resources.enter_context(connection)
            # The first message is a heartbeat, whose cursor is where a stream without one has started.
            self._receive_event()
        except InvalidStatus as error:
            raise ApiError.from_response(error.response.status_code, bytes(error.response.body)) from None
        except ssl.SSLCertVerificationError:
            raise
        except (OSError, InvalidHandshake, ConnectionClosed) as error:
            raise ApiError("unavailable", f"cannot reach {self._url}: {error}", RECONNECT_DELAY_MS) from error

    def _receive_event(self, timeout_s: float = _SILENCE_TIMEOUT_S) -> Event:
        event = EVENT_ADAPTER.validate_json(self._connection.recv(timeout_s))
        if isinstance(event, LedgerEvent):
            self._record_height(event.height)
        self.cursor = event.cursor
        return event
