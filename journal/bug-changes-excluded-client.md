# Changes by the operators excluded an honest client

**Found by** an independent model tester of the operators' tools: from the fourth change on, bond orders in flight ended as `no_trade`.

**Cause.** A dealer's gateway took a date bound that a change had just exceeded for one that the client had narrowed, and no trade offset that count.
The client's gateway accepted the no-match result of the voided attempt.

**Fix.** Dealers decline a voided attempt without counting it, the client's gateway repeats it, and trades offset expired matches.

**Cost.** Such an attempt is repeated after its no-match result, at 60% of the quote timeout or later, instead of after its refusal.

**Test.** `trade_each_order_whose_request_reaches_its_dealer_after_a_change`. On real processes, 0 of 1,318 orders failed across eight changes.
