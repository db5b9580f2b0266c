"""Quotes one bond on a sandbox until interrupted: python dealer.py NETWORK_DIRECTORY"""

import sys

from vireo import ApiError, Client, InstrumentLimits, Limits, RequestEvent, TradeEvent

BOND = "ZZ0000000016"
PRICES = {"buy": "99-162", "sell": "99-156"}
"""By the client's side, so the first is the offer."""


def answer_request(dealer: Client, request: RequestEvent) -> None:
    try:
        if all(line.instrument == BOND for line in request.lines):
            quote = dealer.submit_quote(request.request_id, [PRICES[line.side] for line in request.lines])
        else:
            quote = dealer.decline_request(request.request_id)
        print(f"request from {request.client}: {quote.status} {quote.reason or ''}", flush=True)
    except ApiError as error:
        if error.code != "not_found":
            raise
        print(f"request from {request.client}: expired", flush=True)


def main() -> None:
    with Client.from_network(sys.argv[1], "dealer-1") as dealer, dealer.stream_events() as events:
        bounds = InstrumentLimits(instrument=BOND, max_quantity=50_000_000, min_price=98, max_price=101)
        dealer.set_limits(Limits(instruments=[bounds]))
        print(f"quoting {BOND}", flush=True)
        for event in events:
            if isinstance(event, RequestEvent):
                answer_request(dealer, event)
            elif isinstance(event, TradeEvent):
                # A hedge that is placed at "pending" must be unwound if "rejected" follows.
                print(f"trade {event.nullifier[:8]}: {event.status}", flush=True)


if __name__ == "__main__":
    main()
