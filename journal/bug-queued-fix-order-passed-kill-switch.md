# A queued FIX order passed the kill switch

**Found by** an independent model tester of the clients. While another member flooded its session, up to 6 of 12 orders that were sent under a confirmed kill switch
traded once it was turned off 50 ms later.

**Cause.** All sessions shared one queue of 16 MiB, and an order was dated when it left that queue.

**Fix.** An order is dated by its [arrival at the host](request-order.md), as in REST. Each connection has at most 64 KiB in the queue.

**Cost.** The wait counts towards an order's lifetime.

**Test.** `date_an_order_by_its_arrival_at_the_host`.
