"""Finds a gateway's active replica, which is the only one that listens, and follows a takeover."""

import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, wait
from typing import TypeVar

from vireo.errors import ApiError

T = TypeVar("T")

PROBE_INTERVAL_S = 0.1
_PROBE_TIMEOUT_S = 5
_MIN_CONFIRMATION_TIMEOUT_S = 0.2
_SEARCH_TIMEOUT_S = 1


class UnreachableError(ApiError):
    """The gateway has given no answer at one URL."""


def _run_in_thread(function: Callable[[], T]) -> Future[T]:
    """The thread is a daemon, since a call to a paused replica must not delay the process's exit."""
    future: Future[T] = Future()

    def complete_future() -> None:
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=complete_future, daemon=True).start()
    return future


class Replicas:
    """Threads may share it. With one URL it starts no thread and sends no probe.

    `probe_url` takes a URL and a timeout in seconds, and returns whether a gateway has answered.
    """

    def __init__(self, urls: Sequence[str], probe_url: Callable[[str, float], bool]) -> None:
        self._urls = urls
        self._probe_url = probe_url
        self._condition = threading.Condition()
        self._active_url: str | None = None
        self._pending_urls: set[str] = set()
        self._next_probe_time = 0.0

    @property
    def has_standbys(self) -> bool:
        return len(self._urls) > 1

    def find_active_url(self) -> str:
        """Returns the first URL if no replica answers within a second."""
        deadline = time.monotonic() + _SEARCH_TIMEOUT_S
        with self._condition:
            while self.has_standbys and self._active_url is None and time.monotonic() < deadline:
                self._start_probes()
                self._condition.wait(PROBE_INTERVAL_S)
            return self._active_url or self._urls[0]

    def is_superseded(self, url: str) -> bool:
        """Call it while `url` is silent: a replica that is paused or cut off closes no connection."""
        with self._condition:
            self._start_probes()
            return self._active_url not in (url, None)

    def call_active(self, operation: Callable[[str], T], discard: Callable[[T], None] = lambda _: None) -> T:
        """Runs `operation` on the active URL. If a takeover abandons it, `discard` gets any late result."""
        url = self.find_active_url()
        if not self.has_standbys:
            return operation(url)
        future = _run_in_thread(lambda: operation(url))
        while not wait([future], PROBE_INTERVAL_S).done:
            if self.is_superseded(url):
                future.add_done_callback(lambda _: None if future.exception() else discard(future.result()))
                raise ApiError("unavailable", f"another replica has taken over from {url}", 0)
        try:
            return future.result()
        except UnreachableError as error:
            with self._condition:
                if self._active_url == url:
                    self._active_url = None
            # The next attempt waits for a replica to answer, so it needs no delay of its own.
            raise ApiError(error.code, error.message, 0) from error

    def _start_probes(self) -> None:
        if time.monotonic() < self._next_probe_time:
            return
        self._next_probe_time = time.monotonic() + PROBE_INTERVAL_S / 2
        for url in set(self._urls) - self._pending_urls - {self._active_url}:
            self._pending_urls.add(url)
            threading.Thread(target=self._probe_candidate, args=[url], daemon=True).start()

    def _probe_candidate(self, url: str) -> None:
        try:
            start_time = time.monotonic()
            if not self._probe_url(url, _PROBE_TIMEOUT_S):
                return
            # Both answer if they are proxies of one gateway, or if a deposed replica has yet to close.
            previous_url = self._active_url
            timeout_s = min(max(_MIN_CONFIRMATION_TIMEOUT_S, 2 * (time.monotonic() - start_time)), 1)
            if previous_url is not None and self._probe_url(previous_url, timeout_s):
                return
            with self._condition:
                if self._active_url in (previous_url, None):
                    self._active_url = url
                    self._condition.notify_all()
        finally:
            with self._condition:
                self._pending_urls.remove(url)
