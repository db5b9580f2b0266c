# Two late dealers stopped the orders that named them

**Found by** the model developer of [the refusal of overloaded auctions](bug-overload-changed-winners.md), as its cost. On virtual time, with two gateways 4.5 s late and a prompt
best dealer, 20 of 60 orders traded.

**Cause.** A venue takes two late gateways for an overload, and refused each attempt until the order's deadline.

**Fix.** The client's gateway counts an order's attempts that waited without a result. After six, or after two once the order has time for only two more, it tells all seven members to close the next
one after the longest wait, as for one late gateway. It does not while there is other evidence of an overload: a venue that refuses the order at once resets the count, and late matches suspend the rule for 30 s.
Every dealer is still asked and awaited by each signer. All 60 orders trade.

**Rejected, not built.**
- A budget of refusals at the venue. A sustained overload would use it up, and then change winners.
- Requiring more late gateways. That only raises the number of dealers that can stop an order.
- Leaving out the dealers that the coordinator names. A lying one would name the best.

**Cost.** Such an order takes about five auctions with the default lifetime. A worse quote wins if the best dealer's gateway is over 3 s late in all of them, on a ledger that keeps up.

**Open.** An order whose lifetime ends before a third auction expires, once the venue has seen both backlogs. Two late dealers then send exactly what two overloaded correct gateways would, so any rule that
trades that order also trades it at a worse price in an overload. Since [short attempts close sooner](bug-short-lived-order-expired-with-a-dead-gateway.md), short-lived orders alone show no backlog, and trade.

**Tests.** In `late_quotes.rs`: `trade_with_a_prompt_dealer_while_two_others_always_answer_late` and `trade_short_lived_orders_while_two_dealers_always_answer_late`.
`trade_short_lived_orders_once_longer_ones_have_shown_two_backlogs` is expected to fail.
