"""The client of one member."""

import json
import os
import ssl
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import date
from functools import partial
from pathlib import Path
from typing import Any, Self
from urllib.parse import quote

import httpx

from vireo.errors import RECONNECT_DELAY_MS, TRANSIENT_PROXY_STATUSES, ApiError
from vireo.models import (
    AuditEntry,
    Balances,
    Controls,
    CreatedUser,
    CreditLimit,
    Disclosure,
    Event,
    Exact,
    Exposure,
    Funding,
    Holds,
    Instrument,
    KillSwitchState,
    Limits,
    Member,
    Mode,
    Obligation,
    ObligationReceipt,
    ObligationStatus,
    Order,
    OrderLine,
    PriceRequest,
    Quote,
    Receipt,
    Scope,
    Statement,
    Status,
    Tenor,
    TradeReport,
    User,
    format_exact,
)
from vireo.replicas import Replicas, UnreachableError
from vireo.retry import retry_operation
from vireo.stream import EVENT_ADAPTER, EventStream

_MAX_WAIT_MS = 30_000
_HTTP_TIMEOUT = httpx.Timeout(60, connect=5)
# A bounded pool would queue the kill switch behind long polls. The gateway limits each member.
_HTTP_LIMITS = httpx.Limits(max_connections=None, max_keepalive_connections=20)
_CONNECTION_ERRORS = (httpx.NetworkError, httpx.TimeoutException, httpx.RemoteProtocolError, httpx.ProxyError)
_PAGE_LIMIT = 1000
_MAX_ANSWERS = 256


def _omit_none(fields: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if value is not None}


def _escape_segment(text: str) -> str:
    return quote(text, safe="").replace(".", "%2E")


def _format_quote(prices: Sequence[Exact], lifetime_ms: int | None) -> dict[str, Any]:
    return {"prices": [format_exact(price) for price in prices], "lifetime_ms": lifetime_ms}


@dataclass(frozen=True)
class _ProcessState:
    """What a forked child cannot inherit: it would read its parent's responses, or wait on a held lock."""

    http: httpx.Client
    replicas: Replicas
    height_lock: threading.Lock = field(default_factory=threading.Lock)
    process_id: int = field(default_factory=os.getpid)


class Client:
    """Acts as the user that `token` names. Threads may share it, and a forked child connects anew.

    `url` is one URL, or that of each of the gateway's replicas. The client then follows a takeover.

    Every request is idempotent, so the client repeats one that is refused as overloaded or gets no answer,
    for up to `retry_timeout_s`. No read predates a receipt or an event that the client has returned:
    `min_height` holds the highest such height, and can be raised to that of another client.
    """

    def __init__(
        self,
        url: str | Sequence[str],
        token: str,
        *,
        ssl_context: ssl.SSLContext | None = None,
        retry_timeout_s: float = 60,
        min_height: int = 0,
    ) -> None:
        self._urls = [item.rstrip("/") for item in ([url] if isinstance(url, str) else url)]
        schemes = {httpx.URL(item).scheme for item in self._urls}
        if len(schemes) != 1:
            raise ValueError(f"url must be one or more URLs with the same scheme, got {url!r}")
        self.min_height = min_height
        self._headers = {"Authorization": f"Bearer {token}"}
        # httpx and websockets have different default trust stores.
        self._ssl_context = (ssl_context or ssl.create_default_context()) if "https" in schemes else None
        self._retry_timeout_s = retry_timeout_s
        self._process_state = self._create_process_state()

    @classmethod
    def from_network(cls, directory: str | os.PathLike[str], member_id: str) -> Self:
        """Takes the URLs and the token from the `endpoints.json` that `vireo network up` has written."""
        path = Path(directory) / "endpoints.json"
        for gateway in json.loads(path.read_bytes())["gateways"]:
            if gateway["member_id"] == member_id:
                return cls(gateway.get("rest_urls") or gateway["rest_url"], gateway["token"])
        raise ValueError(f"{path} has no member_id {member_id!r}")

    @property
    def url(self) -> str:
        """The URL of the active replica."""
        return self._get_replicas().find_active_url()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._get_process_state().http.close()

    def get_status(self) -> Status:
        return Status.model_validate(self._read("/v1/status"))

    def list_instruments(self) -> list[Instrument]:
        return [Instrument.model_validate(item) for item in self._iterate_items("/v1/instruments")]

    def list_members(self) -> list[Member]:
        return [Member.model_validate(item) for item in self._iterate_items("/v1/members")]

    def submit_order(
        self,
        order_id: str,
        lines: Sequence[OrderLine],
        *,
        dealers: Sequence[str] | None = None,
        mode: Mode = "proven",
        tenor: Tenor | None = None,
        path_count: int = 1,
        reference: str = "",
        settlement_date: date | None = None,
        lifetime_ms: int | None = None,
        currency_values: Mapping[str, Exact] | None = None,
    ) -> Order:
        """Returns once the order is durable. Repeating `order_id` returns the status of the original.

        A "netted" order states its value date as `tenor` or `settlement_date`, and ends as "booked".
        """
        body = {
            "order_id": order_id,
            "lines": [line.model_dump() for line in lines],
            "dealers": dealers,
            "mode": mode,
            "path_count": path_count,
            "reference": reference,
            "settlement_date": settlement_date and settlement_date.isoformat(),
            "lifetime_ms": lifetime_ms,
            "currency_values": [
                {"currency": currency, "value": format_exact(value)}
                for currency, value in (currency_values or {}).items()
            ],
            **_omit_none({"tenor": tenor}),
        }
        parameters = _omit_none({"min_height": self.min_height or None})
        return self._parse_order(self._send_request("POST", "/v1/orders", body, parameters))

    def request_prices(
        self,
        order_id: str,
        lines: Sequence[OrderLine],
        *,
        dealers: Sequence[str] | None = None,
        mode: Mode = "proven",
        reference: str = "",
    ) -> PriceRequest:
        """Returns each dealer's answer within its quote timeout. Nothing trades without `accept_price`."""
        body = {
            "order_id": order_id,
            "lines": [line.model_dump() for line in lines],
            "dealers": dealers,
            "mode": mode,
            "reference": reference,
        }
        return PriceRequest.model_validate(self._send_request("POST", "/v1/price-requests", body))

    def get_prices(self, order_id: str) -> PriceRequest:
        path = f"/v1/price-requests/{_escape_segment(order_id)}"
        return PriceRequest.model_validate(self._send_request("GET", path))

    def accept_price(self, order_id: str, dealer: str, quote_id: str) -> Order:
        """Submits the order `order_id` to `dealer` at its prices. An expired price is `refused`."""
        path = f"/v1/price-requests/{_escape_segment(order_id)}/accept"
        return self._parse_order(self._send_request("POST", path, {"dealer": dealer, "quote_id": quote_id}))

    def get_order(self, order_id: str) -> Order:
        return self._parse_order(self._read(f"/v1/orders/{_escape_segment(order_id)}"))

    def cancel_order(self, order_id: str) -> Order:
        """An auction that has already started can still end in a trade, so wait for the final status."""
        return self._parse_order(self._send_request("POST", f"/v1/orders/{_escape_segment(order_id)}/cancel"))

    def wait_for_order(self, order_id: str, timeout_s: float = 120) -> Order:
        """Returns the order's final status, or raises `TimeoutError`."""
        deadline = time.monotonic() + timeout_s
        while True:
            wait_ms = max(0, min(_MAX_WAIT_MS, round((deadline - time.monotonic()) * 1000)))
            order = self._parse_order(self._read(f"/v1/orders/{_escape_segment(order_id)}", wait_ms=wait_ms))
            if order.is_final:
                return order
            if time.monotonic() >= deadline:
                raise TimeoutError(f"order_id {order_id!r} is still {order.status} after {timeout_s} s")

    def submit_quote(
        self, request_id: str, prices: Sequence[Exact], *, lifetime_ms: int | None = None
    ) -> Quote:
        """Answers a request with a price for each line. The code `not_found` means that it has expired."""
        body = _format_quote(prices, lifetime_ms)
        path = f"/v1/requests/{_escape_segment(request_id)}/quote"
        return Quote.model_validate(self._send_request("POST", path, body))

    def decline_request(self, request_id: str) -> Quote:
        path = f"/v1/requests/{_escape_segment(request_id)}/decline"
        return Quote.model_validate(self._send_request("POST", path))

    def submit_answers(
        self, answers: Mapping[str, Sequence[Exact] | None], *, lifetime_ms: int | None = None
    ) -> dict[str, Quote | ApiError]:
        """Answers many requests. `answers` maps each `request_id` to its prices, or to None to decline.

        Returns each request's status, or the error that `submit_quote` or `decline_request` would raise.
        """
        items = [
            {
                "request_id": request_id,
                "quote": None if prices is None else _format_quote(prices, lifetime_ms),
            }
            for request_id, prices in answers.items()
        ]
        bodies = (
            {"answers": items[index : index + _MAX_ANSWERS]} for index in range(0, len(items), _MAX_ANSWERS)
        )
        return {
            result["request_id"]: ApiError(**result["error"])
            if "error" in result
            else Quote.model_validate(result["quote"])
            for body in bodies
            for result in self._send_request("POST", "/v1/answers", body)["results"]
        }

    def get_controls(self) -> Controls:
        return Controls.model_validate(self._send_request("GET", "/v1/controls"))

    def set_limits(self, limits: Limits) -> Controls:
        """Replaces all the member's limits."""
        return Controls.model_validate(self._send_request("PUT", "/v1/controls/limits", limits.model_dump()))

    def set_kill_switch(self, *, is_on: bool) -> Controls | KillSwitchState:
        """Turning it off raises `conflict` if another request has turned it on since this call began."""
        state = self._send_request("PUT", "/v1/controls/kill-switch", {"is_on": is_on})
        return (KillSwitchState if state["limits"] is None else Controls).model_validate(state)

    def get_venues(self) -> list[int] | None:
        """Returns the venues that may see the member's orders, quotes and notes, or None if any may."""
        venues: list[int] | None = self._send_request("GET", "/v1/controls/venues")["venues"]
        return venues

    def set_venues(self, venues: Sequence[int] | None) -> None:
        self._send_request("PUT", "/v1/controls/venues", {"venues": venues})

    def get_credit(self) -> list[CreditLimit]:
        limits = self._send_request("GET", "/v1/controls/credit")["limits"]
        return [CreditLimit.model_validate(limit) for limit in limits]

    def set_credit(self, limits: Sequence[CreditLimit]) -> None:
        """Replaces all the member's credit limits. An omitted counterparty keeps an entry with no credit."""
        self._send_request("PUT", "/v1/controls/credit", {"limits": [limit.model_dump() for limit in limits]})

    def get_holds(self) -> Holds:
        return Holds.model_validate(self._send_request("GET", "/v1/controls/holds"))

    def set_holds(self, holds: Holds) -> None:
        """Replaces all the member's holds."""
        self._send_request("PUT", "/v1/controls/holds", holds.model_dump())

    def list_exposures(self) -> list[Exposure]:
        return [Exposure.model_validate(item) for item in self._iterate_items("/v1/exposures")]

    def iterate_obligations(
        self,
        *,
        status: ObligationStatus | None = None,
        counterparty: str | None = None,
        due_date: date | None = None,
    ) -> Iterator[Obligation]:
        """Yields the open obligations, unless `status` is "settled" or "cancelled"."""
        items = self._iterate_items(
            "/v1/obligations",
            status=status,
            counterparty=counterparty,
            due_date=due_date.isoformat() if due_date else None,
        )
        return map(self._parse_obligation, items)

    def get_obligation(self, nullifier: str) -> Obligation:
        """`nullifier` is that of the booked order or trade."""
        return self._parse_obligation(self._read(f"/v1/obligations/{_escape_segment(nullifier)}"))

    def get_obligation_receipt(self, nullifier: str) -> ObligationReceipt:
        """The code is `not_found` until the obligation has settled."""
        path = f"/v1/obligations/{_escape_segment(nullifier)}/receipt"
        settlement = ObligationReceipt.model_validate(self._read(path))
        self._record_height(settlement.receipt.height)
        return settlement

    def cancel_obligation(self, nullifier: str) -> Obligation:
        """Proposes the cancellation, or accepts it if the counterparty has proposed it."""
        return self._update_cancellation(nullifier, "cancel")

    def accept_cancellation(self, nullifier: str) -> Obligation:
        return self._update_cancellation(nullifier, "accept-cancellation")

    def reject_cancellation(self, nullifier: str) -> Obligation:
        return self._update_cancellation(nullifier, "reject-cancellation")

    def get_funding(self, date: date | None = None) -> Funding:
        """Covers the open obligations that are due by `date`, or by the business date."""
        funding = Funding.model_validate(self._read("/v1/funding", date=date.isoformat() if date else None))
        self._record_height(funding.complete.height)
        return funding

    def get_balances(self) -> Balances:
        balances = Balances.model_validate(self._read("/v1/balances"))
        self._record_height(balances.complete.height)
        return balances

    def submit_transfer(
        self, payment_id: str, payee: str, asset: str, amount: Exact, *, reference: str = ""
    ) -> Receipt:
        """Returns once the transfer is final. One `payment_id` gives at most one payment."""
        body = {
            "payment_id": payment_id,
            "payee": payee,
            "asset": asset,
            "amount": format_exact(amount),
            "reference": reference,
        }
        return self._parse_receipt(self._send_request("POST", "/v1/transfers", body))

    def submit_withdrawal(
        self, payment_id: str, asset: str, amount: Exact, *, reference: str = ""
    ) -> Receipt:
        """Returns once the withdrawal is final. One `payment_id` gives at most one payment."""
        body = {
            "payment_id": payment_id,
            "asset": asset,
            "amount": format_exact(amount),
            "reference": reference,
        }
        return self._parse_receipt(self._send_request("POST", "/v1/withdrawals", body))

    def get_receipt(self, sequence: int) -> Receipt:
        return self._parse_receipt(self._read(f"/v1/receipts/{sequence:d}"))

    def iterate_receipts(self) -> Iterator[Receipt]:
        return map(self._parse_receipt, self._iterate_items("/v1/receipts"))

    def iterate_orders(self) -> Iterator[Order]:
        """Yields the open, the traded and then the failed orders. One that ends meanwhile appears again."""
        return map(self._parse_order, self._iterate_items("/v1/orders"))

    def iterate_trades(self, *, first_sequence: int = 0, with_quotes: bool = False) -> Iterator[TradeReport]:
        """Yields each trade with its current status, oldest first."""
        for item in self._iterate_items("/v1/trades", str(first_sequence), with_quotes=with_quotes):
            report = TradeReport.model_validate(item)
            self._record_height(report.trade.accepted.height)
            yield report

    def get_disclosure(self, sequence: int, *, with_quotes: bool = True) -> Disclosure:
        """Opens the trade with the `sequence` of a `TradeReport` to a third party."""
        path = f"/v1/trades/{sequence:d}/disclosure"
        return Disclosure.model_validate(self._read(path, with_quotes=with_quotes))

    def get_statement(
        self,
        *,
        date: date | None = None,
        after_height: int = 0,
        height: int | None = None,
        with_confirmations: bool = False,
    ) -> Statement:
        """Returns the files for `date` or the blocks after `after_height`, up to `height` or the latest."""
        statement = Statement.model_validate(
            self._read(
                "/v1/statements",
                date=date.isoformat() if date else None,
                after_height=after_height or None,
                height=height,
                with_confirmations=with_confirmations,
            )
        )
        self._record_height(statement.closing_height)
        return statement

    def challenge_claims(self, nullifiers: Sequence[str]) -> None:
        """Stakes the gateway's bond against each claim. Returns once the challenges are stored."""
        self._send_request("POST", "/v1/challenges", {"claims": nullifiers})

    def list_users(self) -> list[User]:
        return [User.model_validate(item) for item in self._iterate_items("/v1/users")]

    def create_user(self, user_id: str, scopes: Sequence[Scope]) -> CreatedUser:
        """Only this result has the token. After a lost response the code is `conflict`: delete the user."""
        body = {"user_id": user_id, "scopes": scopes}
        return CreatedUser.model_validate(self._send_request("POST", "/v1/users", body))

    def set_scopes(self, user_id: str, scopes: Sequence[Scope]) -> User:
        """Replaces the scopes of a user, which keeps its token. That of `from_network` is "owner"."""
        path = f"/v1/users/{_escape_segment(user_id)}"
        return User.model_validate(self._send_request("PUT", path, {"scopes": scopes}))

    def delete_user(self, user_id: str) -> None:
        """Revokes the user's token, and ends its sessions. After a lost response the code is `not_found`."""
        self._send_request("DELETE", f"/v1/users/{_escape_segment(user_id)}")

    def iterate_audit_log(self, *, first_index: int = 0) -> Iterator[AuditEntry]:
        """Yields each payment, and each change of the controls or the users, oldest first."""
        return map(AuditEntry.model_validate, self._iterate_items("/v1/audit-log", str(first_index)))

    def iterate_events(self, cursor: str = "start") -> Iterator[Event]:
        """Yields the events after `cursor`, and ends at the present."""
        while True:
            page = self._read("/v1/events", cursor=cursor, limit=_PAGE_LIMIT)
            if not page["items"]:
                return
            for item in page["items"]:
                self._record_height(item.get("height", 0))
                yield EVENT_ADAPTER.validate_python(item)
            cursor = page["next_cursor"]

    def stream_events(self, cursor: str | None = None) -> EventStream:
        """Subscribes to the events after `cursor`. "start" is the whole history, and the default is now."""
        return EventStream(
            self._get_replicas,
            self._headers,
            self._ssl_context,
            cursor,
            self._retry_timeout_s,
            self._record_height,
        )

    def _create_process_state(self) -> _ProcessState:
        http = httpx.Client(
            headers=self._headers,
            verify=self._ssl_context or True,
            # Without TLS, a proxy from the environment could read the token.
            trust_env=self._ssl_context is not None,
            timeout=_HTTP_TIMEOUT,
            limits=_HTTP_LIMITS,
        )
        return _ProcessState(http, Replicas(self._urls, partial(_probe_url, http)))

    def _get_replicas(self) -> Replicas:
        return self._get_process_state().replicas

    def _get_process_state(self) -> _ProcessState:
        if self._process_state.process_id != os.getpid():
            self._process_state = self._create_process_state()
        return self._process_state

    def _record_height(self, height: int) -> None:
        with self._get_process_state().height_lock:
            self.min_height = max(self.min_height, height)

    def _parse_receipt(self, value: object) -> Receipt:
        receipt = Receipt.model_validate(value)
        self._record_height(receipt.height)
        return receipt

    def _parse_order(self, value: object) -> Order:
        order = Order.model_validate(value)
        if order.trade:
            self._record_height(order.receipt.height if order.receipt else order.trade.accepted.height)
        return order

    def _parse_obligation(self, value: object) -> Obligation:
        obligation = Obligation.model_validate(value)
        if obligation.ended:
            self._record_height(obligation.ended.height)
        return obligation

    def _update_cancellation(self, nullifier: str, action: str) -> Obligation:
        path = f"/v1/obligations/{_escape_segment(nullifier)}/{action}"
        return self._parse_obligation(self._send_request("POST", path))

    def _iterate_items(
        self, path: str, cursor: str | None = None, **parameters: bool | str | None
    ) -> Iterator[object]:
        limit = _PAGE_LIMIT

        def read_page() -> Any:
            nonlocal limit
            query = {"cursor": cursor, "limit": limit, "min_height": self.min_height or None, **parameters}
            try:
                return self._send_once("GET", path, None, _omit_none(query))
            except ApiError as error:
                # A page of large packages can exceed the member's share of the gateway's memory.
                if error.code == "overloaded":
                    limit = max(1, limit // 2)
                raise

        while True:
            page = retry_operation(read_page, self._retry_timeout_s)
            yield from page["items"]
            if (cursor := page["next_cursor"]) is None:
                return

    def _read(self, path: str, **parameters: str | int | None) -> Any:
        parameters["min_height"] = self.min_height or None
        return self._send_request("GET", path, parameters=_omit_none(parameters))

    def _send_request(
        self, method: str, path: str, body: object = None, parameters: dict[str, Any] | None = None
    ) -> Any:
        age = None if method == "GET" else _RequestAge(None if method == "POST" else time.monotonic())
        return retry_operation(
            lambda: self._send_once(method, path, body, parameters, age), self._retry_timeout_s
        )

    def _send_once(
        self,
        method: str,
        path: str,
        body: object,
        parameters: dict[str, Any] | None,
        age: "_RequestAge | None" = None,
    ) -> Any:
        state = self._get_process_state()

        def send_to_replica(url: str) -> httpx.Response:
            headers, send_time = {}, time.monotonic()
            if age is not None:
                if age.start_time is None:
                    age.start_time = send_time
                headers["Vireo-Age-Ms"] = str(int((send_time - age.start_time) * 1000))
            try:
                return state.http.request(method, url + path, json=body, params=parameters, headers=headers)
            except _CONNECTION_ERRORS as error:
                is_unsent = isinstance(error, httpx.ConnectError | httpx.ConnectTimeout)
                if is_unsent and method == "POST" and age is not None and age.start_time == send_time:
                    age.start_time = None
                if certificate_error := _find_certificate_error(error):
                    raise certificate_error from None
                raise UnreachableError(
                    "unavailable", f"cannot reach {url}: {error}", RECONNECT_DELAY_MS
                ) from error

        response = state.replicas.call_active(send_to_replica)
        if not response.is_success:
            raise ApiError.from_response(response.status_code, response.content)
        return response.json()


@dataclass
class _RequestAge:
    """Keeps a repeat from undoing a later control, kill switch or cancellation."""

    start_time: float | None
    """That of the call for a control, and that of the first attempt that connected for an order."""


def _probe_url(http: httpx.Client, url: str, timeout_s: float) -> bool:
    """No resource has the root's path, so the gateway answers at once, also while it catches up."""
    try:
        return http.get(f"{url}/", timeout=timeout_s).status_code not in TRANSIENT_PROXY_STATUSES
    except (httpx.HTTPError, RuntimeError) as error:
        # A closed client raises RuntimeError. The request that follows reports an untrusted certificate.
        return _find_certificate_error(error) is not None


def _find_certificate_error(error: BaseException | None) -> ssl.SSLCertVerificationError | None:
    while error is not None and not isinstance(error, ssl.SSLCertVerificationError):
        error = error.__cause__ or error.__context__
    return error
