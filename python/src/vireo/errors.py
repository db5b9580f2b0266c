"""The errors that a gateway returns."""

from typing import Literal, Self

from pydantic import BaseModel, ValidationError

ErrorCode = Literal[
    "invalid_argument",
    "unauthenticated",
    "forbidden",
    "not_found",
    "method_not_allowed",
    "conflict",
    "challenge_not_stored",
    "height_not_reached",
    "body_too_large",
    "insufficient_funds",
    "refused",
    "overloaded",
    "unavailable",
]

RECONNECT_DELAY_MS = 200
TRANSIENT_PROXY_STATUSES = (429, 502, 503, 504)


class _Error(BaseModel):
    code: ErrorCode
    message: str
    retry_after_ms: int | None = None


class _ErrorResponse(BaseModel):
    error: _Error


class ApiError(Exception):
    """A request failed. With code `unavailable` its outcome is unknown, and it is safe to repeat."""

    def __init__(self, code: ErrorCode, message: str, retry_after_ms: int | None = None) -> None:
        super().__init__(code, message, retry_after_ms)
        self.code = code
        self.message = message
        self.retry_after_ms = retry_after_ms

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"

    @classmethod
    def from_response(cls, status_code: int, body: bytes) -> Self:
        try:
            error = _ErrorResponse.model_validate_json(body).error
        except ValidationError:
            delay_ms = RECONNECT_DELAY_MS if status_code in TRANSIENT_PROXY_STATUSES else None
            return cls("unavailable", f"HTTP status {status_code} without a gateway's error body", delay_ms)
        return cls(error.code, error.message, error.retry_after_ms)
