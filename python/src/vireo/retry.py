"""Repeats an idempotent operation while its failure is transient."""

import random
import time
from collections.abc import Callable
from typing import TypeVar

from vireo.errors import ApiError

T = TypeVar("T")

_MAX_BACKOFF_FACTOR = 8


def retry_operation(operation: Callable[[], T], timeout_s: float) -> T:
    """Raises the last `ApiError` if it has no `retry_after_ms`, or once `timeout_s` would pass."""
    deadline = time.monotonic() + timeout_s
    backoff_factor = 1
    is_outcome_unknown = False
    while True:
        try:
            return operation()
        except ApiError as error:
            if error.retry_after_ms is None:
                raise
            delay_s = error.retry_after_ms / 1000 * random.uniform(1, backoff_factor)
            if time.monotonic() + delay_s > deadline:
                if is_outcome_unknown and error.code in ("overloaded", "height_not_reached"):
                    message = f"an earlier attempt got no answer, and the last one got: {error}"
                    raise ApiError("unavailable", message, error.retry_after_ms) from error
                raise
            is_outcome_unknown |= error.code == "unavailable"
        time.sleep(delay_s)
        backoff_factor = min(2 * backoff_factor, _MAX_BACKOFF_FACTOR)
