# A short restart ended an order's running auction

**Found by** an independent model tester of the trading core. With a quote timeout of 10 s, a restart of 0.3 s expired an order at 5 s of its 15 s, although a timely quote followed.
An outage that outlasted the auction let the same order trade.

**Cause.** A restored order asks for a new attempt. With under the quote timeout plus 1 s left, it failed as `expired`, and that failure revoked the attempt of the earlier process.

**Fix.** An order that has no time for another attempt stays open until its unanswered attempts have expired, or its lifetime has ended.

**Cost.** Such an order, also one at an unresponsive venue, reports `expired` up to the quote timeout plus 1 s later, and can trade until then. That is within its lifetime.

**Test.** `trade_the_running_auction_of_an_order_whose_gateway_restarts_too_late_for_another` failed without the fix.
