"""The API's types. The gateway's /openapi.json documents each field."""

from datetime import date, datetime
from decimal import Decimal
from typing import Annotated, Literal

from pydantic import BaseModel, BeforeValidator, ConfigDict, Field

Side = Literal["buy", "sell"]
Mode = Literal["optimistic", "proven", "netted"]
Tenor = Literal["regular", "T+0", "T+1", "T+2", "T+3", "T+4", "T+5"]
Role = Literal["client", "dealer"]
OrderStatus = Literal[
    "open",
    "matched",
    "pending",
    "challenged",
    "defended",
    "settled",
    "booked",
    "rejected",
    "failed",
]
Reason = Literal[
    "no_trade",
    "unfunded",
    "refused",
    "duplicate",
    "expired",
    "cancelled",
    "quote_timeout",
    "credit_limit",
    "challenge_upheld",
]
PaymentPurpose = Literal["withdrawal_approved", "withdrawal_rejected", "coupon", "redemption"]
QuoteStatus = Literal["waiting", "sent", "declined", "matched", "lost", "late", "expired"]
DeclineReason = Literal[
    "dealer",
    "insufficient",
    "reserved",
    "kill_switch",
    "size_limit",
    "price_band",
    "suspended",
    "client_limit",
    "credit_limit",
]
ObligationStatus = Literal["scheduled", "due", "tendered", "failing", "settled", "cancelled"]
PendingReason = Literal["own_cash", "own_securities", "counterparty", "hold", "unreadable", "coupon_changed"]
ObligationStep = Literal[
    "tendered", "settled", "released", "cancellation_proposed", "cancelled", "cancellation_ended"
]
Scope = Literal["read", "trade", "quote", "pay", "kill_switch_on", "controls", "admin"]
AuditAction = Literal[
    "transfer",
    "withdrawal",
    "set_limits",
    "set_kill_switch",
    "set_venues",
    "set_credit",
    "set_holds",
    "create_user",
    "set_scopes",
    "delete_user",
    "restore",
]
Exact = Decimal | int | str
"""An amount or a price. A string may give a bond's price in 32nds, such as "99-16+"."""


def format_exact(value: object) -> str:
    """Returns the wire form of an `Exact`. A float is refused, because it is already rounded."""
    if isinstance(value, str):
        return value
    if isinstance(value, Decimal | int) and not isinstance(value, bool):
        return format(Decimal(value), "f")
    raise TypeError(f"expected a Decimal, an int or a str, got {type(value).__name__}")


_ExactField = Annotated[Exact, BeforeValidator(format_exact)]


class _Input(BaseModel):
    model_config = ConfigDict(frozen=True, extra="forbid")


class _Output(BaseModel):
    model_config = ConfigDict(frozen=True)


class OrderLine(_Input):
    instrument: str
    side: Side
    quantity: _ExactField | None = None
    terms_amount: _ExactField | None = None
    """Instead of `quantity`, the exact amount of a pair's second currency. `side` refers to the first."""
    limit_price: _ExactField | None = None


class InstrumentLimits(_Input):
    instrument: str
    max_quantity: _ExactField | None = None
    min_price: _ExactField | None = None
    max_price: _ExactField | None = None


class Limits(_Input):
    quote_lifetime_ms: int | None = None
    max_client_reserved_percent: int = 100
    max_client_unfilled_requests: int = 2000
    is_restricted_to_instruments: bool = False
    instruments: list[InstrumentLimits] = []


class Controls(_Output):
    is_kill_switch_on: bool
    limits: Limits


class KillSwitchState(_Output):
    """Replaces `Controls` while a starting gateway cannot state all limits."""

    is_kill_switch_on: bool
    limits: None


class CreditLimit(_Input):
    """Values are notional amounts in `currency`."""

    counterparty: str
    currency: str
    max_open_value: _ExactField
    max_tenor_days: int
    """In calendar days, so T+1 on a Friday is 3."""
    max_overdue_value: _ExactField | None = None


class Holds(_Input):
    counterparties: list[str] = []
    obligations: list[str] = []
    """The `nullifier` of each."""


class Exposure(_Output):
    counterparty: str
    currency: str
    max_open_value: Decimal
    open_value: Decimal | None
    overdue_value: Decimal | None
    reserved_value: Decimal | None


class Block(_Output):
    height: int
    ledger_time_ms: int


class Member(_Output):
    member_id: str
    role: Role
    is_suspended: bool
    is_frozen: bool


class CurrencyValue(_Output):
    currency: str
    value: Decimal


class Status(Member):
    network_id: str
    complete: Block
    settlement_date: date
    time_zone: str
    currency_values: list[CurrencyValue]
    quote_timeout_ms: int
    challenge_window_ms: int
    response_window_ms: int


class BondTerms(_Output):
    coupon_percent: Decimal
    coupons_per_year: int
    day_count: str
    issue_date: date
    maturity_date: date
    first_coupon_date: date | None
    penultimate_coupon_date: date | None
    ex_dividend_days: int
    min_denomination: Decimal | None
    denomination_increment: Decimal | None


class Instrument(_Output):
    instrument_id: str
    currency: str
    quantity_digits: int
    price_digits: int
    reference_price: Decimal | None
    collar_percent: Decimal | None
    settlement_days: int = 0
    bond: BondTerms | None = None
    base_currency: str | None = None


class Balance(_Output):
    asset: str
    available: Decimal
    reserved: Decimal
    incoming: Decimal
    outgoing: Decimal

    @property
    def settled(self) -> Decimal:
        return self.available + self.reserved


class Balances(_Output):
    complete: Block
    balances: list[Balance]
    unreadable_note_count: int

    def get_balance(self, asset: str) -> Balance:
        """Returns zeros for an asset that the member does not hold."""
        zero = Decimal(0)
        empty = Balance(asset=asset, available=zero, reserved=zero, incoming=zero, outgoing=zero)
        return next((balance for balance in self.balances if balance.asset == asset), empty)


class Receipt(_Output):
    """`vireo receipt verify` checks a file that holds its `model_dump_json()`."""

    sequence: int | None
    height: int
    time: datetime
    kind: str
    nullifier: str | None
    receipt: str = Field(repr=False)


class Price(_Output):
    price: Decimal
    price_32nds: str | None = None


class _Line(_Output):
    instrument: str
    side: Side
    """The client's side."""
    quantity: Decimal
    currency: str
    accrued: Decimal


class RequestLine(_Line):
    terms_amount: Decimal | None = None
    """The exact amount of `currency`, if the client has fixed that. `quantity` is then an estimate."""


class TradeLine(_Line, Price):
    principal: Decimal
    net: Decimal
    settlement_date: date


class Trade(_Output):
    party: Role
    counterparty: str | None
    venue: int
    mode: Mode
    lines: list[TradeLine]
    accepted: Block
    challenge_deadline_ledger_ms: int | None = None


class DealerQuote(_Output):
    dealer: str
    prices: list[Price]


class DealerPrice(DealerQuote):
    status: Literal["quoted", "expired", "declined", "unanswered"]
    quote_id: str | None
    valid_for_ms: int
    """The time that remains to accept the prices."""


class PriceRequest(_Output):
    order_id: str
    quotes: list[DealerPrice]


class _Progress(_Output):
    nullifier: str
    status: OrderStatus
    is_final: bool
    reason: Reason | None = None
    response_deadline_ledger_ms: int | None = None
    trade: Trade | None = None


class Order(_Progress):
    order_id: str
    deadline_ledger_ms: int | None = None
    is_cancelling: bool = False
    """Whether the status is `failed` and an attempt can still trade."""
    last_phase: Literal["queued", "reserving", "auctioning", "matched"] | None = None
    """How far the order has come, while its reason is `expired` and that is not final."""
    quotes: list[DealerQuote] | None = None
    receipt: Receipt | None = None


class TradeReport(_Progress):
    sequence: int
    order_id: str | None
    trade: Trade
    quotes: list[DealerQuote] | None = None


class ObligationLine(Price):
    instrument: str
    side: Side
    """The client's side."""
    quantity: Decimal
    currency: str
    net: Decimal


class CancellationProposal(_Output):
    is_own: bool
    expiry_ledger_ms: int


class Obligation(_Output):
    """A booked netted trade."""

    nullifier: str
    status: ObligationStatus
    is_final: bool
    reason: PendingReason | None = None
    party: Role
    counterparty: str | None
    lines: list[ObligationLine]
    settlement_date: date | None
    due_date: date | None
    cancellation: CancellationProposal | None = None
    ended: Block | None = None


class ObligationReceipt(_Output):
    """`vireo receipt verify` checks a file that holds its `model_dump_json()`."""

    nullifier: str
    receipt: Receipt
    inclusion: str = Field(repr=False)


class AssetFunding(_Output):
    asset: str
    net: Decimal
    """What the member receives minus what it delivers."""
    available: Decimal
    shortfall: Decimal


class Funding(_Output):
    complete: Block
    date: date
    assets: list[AssetFunding]


class Disclosure(_Output):
    """`vireo trade verify` checks a file that holds its `model_dump_json()`."""

    version: int
    disclosure: str = Field(repr=False)
    changes: list[str] = Field(repr=False)


class Statement(_Output):
    opening_height: int
    closing_height: int
    closing_time: datetime
    unreadable_note_count: int
    files: dict[str, str] = Field(repr=False)


class Quote(_Output):
    request_id: str
    status: QuoteStatus
    reason: DeclineReason | None = None
    cover_prices: list[Price] | None = None


class _Event(_Output):
    cursor: str


class LedgerEvent(_Event):
    sequence: int
    height: int
    time: datetime


class Heartbeat(_Event):
    type: Literal["heartbeat"]


class OrderEvent(Order, _Event):
    """An order has no trade on the ledger: it is open, matched or failed."""

    type: Literal["order"]


class RequestEvent(_Event):
    """A request for quote, which the dealer answers with a quote or a decline."""

    type: Literal["request"]
    request_id: str
    order_alias: str
    nullifier: str = Field(description="Equal to `order_alias`. It is not the trade's nullifier.")
    client: str
    reference: str
    lines: list[RequestLine]
    settlement_date: date
    mode: Mode | None = None
    """Is "netted" if the trade would be booked, and settle net on `settlement_date`."""
    is_price_request: bool = False
    deadline: datetime


class QuoteEvent(Quote, _Event):
    type: Literal["quote"]


class TradeEvent(_Progress, LedgerEvent):
    """One status of a trade on the ledger. Only the first event of each trade has `trade`,
    and for the dealer the `order_alias` of its request."""

    type: Literal["trade"]
    order_id: str | None
    order_alias: str | None = None


class PaymentItem(_Output):
    payment_id: str | None
    asset: str
    amount: Decimal | None


class PaymentEvent(LedgerEvent):
    type: Literal["payment"]
    nullifier: str
    kind: Literal["deposit", "transfer", "withdrawal"]
    sender: str
    payee: str
    payment_id: str | None
    asset: str | None
    amount: Decimal | None
    items: list[PaymentItem]
    reference: str
    purpose: PaymentPurpose | None
    withdrawal_nullifier: str | None


class ObligationEvent(LedgerEvent):
    """One ledger step of a set of obligations with one counterparty."""

    type: Literal["obligation"]
    step: ObligationStep
    is_own_set: bool
    nullifiers: list[str]


Event = Annotated[
    Heartbeat | OrderEvent | RequestEvent | QuoteEvent | TradeEvent | PaymentEvent | ObligationEvent,
    Field(discriminator="type"),
]


class User(_Output):
    user_id: str
    scopes: list[Scope]


class CreatedUser(User):
    token: str = Field(repr=False)


class AuditedPayment(_Output):
    payment_id: str
    payee: str | None
    asset: str
    amount: Decimal
    reference: str
    receipt_sequence: int | None
    """None if the payment is in progress or has failed, or if a later entry has its id."""


class AuditEntry(_Output):
    index: int
    time: datetime
    user_id: str
    action: AuditAction
    payment: AuditedPayment | None = None
    is_on: bool | None = None
    venues: list[int] | None = None
    target: User | None = None
