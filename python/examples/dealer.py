"""Quotes one bond on a sandbox until interrupted: python dealer.py NETWORK_DIRECTORY"""

import sys

from vireo import ApiError, Client, InstrumentLimits, Limits, RequestEvent, TradeEvent

BOND = "ZZ0000000016"
PRICES = {"buy": "99-162", "sell": "99-156"}
"""By the client's side, so the first is the offer."""


def compute_prices(request: RequestEvent) -> list[str] | None:
    """Returns None to decline."""
    if any(line.instrument != BOND for line in request.lines):
        return None
    return [PRICES[line.side] for line in request.lines]


def answer_requests(dealer: Client, requests: list[RequestEvent]) -> None:
    """A client's list arrives as a burst of requests with one quote timeout, so one call answers them all."""
    results = dealer.submit_answers({request.request_id: compute_prices(request) for request in requests})
    for request in requests:
        result = results[request.request_id]
        outcome = result if isinstance(result, ApiError) else f"{result.status} {result.reason or ''}"
        print(f"request from {request.client}: {outcome}", flush=True)


def main() -> None:
    with Client.from_network(sys.argv[1], "dealer-1") as dealer, dealer.stream_events() as stream:
        bounds = InstrumentLimits(instrument=BOND, max_quantity=50_000_000, min_price=98, max_price=101)
        dealer.set_limits(Limits(instruments=[bounds]))
        print(f"quoting {BOND}", flush=True)
        while events := stream.receive_events():
            answer_requests(dealer, [event for event in events if isinstance(event, RequestEvent)])
            for event in events:
                if isinstance(event, TradeEvent):
                    # A hedge that is placed at "pending" must be unwound if "rejected" follows.
                    print(f"trade {event.nullifier[:8]}: {event.status}", flush=True)


if __name__ == "__main__":
    main()
