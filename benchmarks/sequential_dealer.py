"""Times a dealer that makes one quote call after another: python sequential_dealer.py SANDBOX_DIRECTORY"""

import sys
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

from vireo import Client, OrderLine, RequestEvent

DEALER = "dealer-1"
LINE = OrderLine(instrument="ZZ0000000016", side="buy", quantity=1000)
ORDER_COUNT = 300
ROUND_COUNT = 3


def measure_round(client: Client, dealer: Client) -> None:
    """Submits the orders first, so that the timed calls do not share the interpreter with the client's."""
    order_ids = [uuid.uuid4().hex for _ in range(ORDER_COUNT)]
    with dealer.stream_events() as events, ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda order_id: client.submit_order(order_id, [LINE], dealers=[DEALER]), order_ids))
        requests = list(islice((event for event in events if isinstance(event, RequestEvent)), ORDER_COUNT))
        started_at = time.perf_counter()
        quotes = [dealer.submit_quote(request.request_id, ["99-16"]) for request in requests]
        rate = ORDER_COUNT / (time.perf_counter() - started_at)
    print(
        f"{rate:.0f} quotes/s: {dict(Counter(quote.reason or quote.status for quote in quotes))}", flush=True
    )
    status_counts = Counter(client.wait_for_order(order_id).status for order_id in order_ids)
    print(f"orders: {dict(status_counts)}", flush=True)


def main() -> None:
    directory = sys.argv[1]
    with (
        Client.from_network(directory, "client-1") as client,
        Client.from_network(directory, DEALER) as dealer,
    ):
        for _ in range(ROUND_COUNT):
            measure_round(client, dealer)


if __name__ == "__main__":
    main()
