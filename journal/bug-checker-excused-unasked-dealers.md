# `vireo check` excused unasked dealers, lost orders and damaged logs

**Found by** an independent model tester of replays, and a model's audit of the checker's exemptions.

**Symptom.** A dealer that sold out of some bonds was left out of later auctions, and the check reported no violation.

**Cause.** The checker compared only recorded quotes. It counted failures without reading their quotes, ignored unfinished orders,
and made a damaged log a remark. Any slow node excused a better quote, and any gateway's lost disk a changed failure.

**Fix.** Each of these is a violation, unless a fault reached that order ([the rules](../docs/contributing/README.md#the-history-checker)). The replay
also records a request whose answer is pending at its end, which would otherwise look unasked. The sold-out run of `47127f6` now has
16 violations in 40 orders, and its control has none.

Slow nodes at first still excused an order that took the quote timeout plus 3 s. A venue now repeats an auction that lacks a running gateway, so they excuse no missed quote
(`catch_a_better_quote_beside_slow_nodes_although_the_order_outlasted_the_longest_wait`).

**Not covered.** A client whose opening balance may not cover its orders. [A later fix](bug-checker-excused-later-attempts.md) covers market changes and refused matches.

**Cost.** None for the product. The time of a check was not measured.

**Tests.** `catch_a_named_dealer_that_was_never_asked_unless_a_fault_reached_the_order` and the others of `history-checker::failures`, and `catch_a_delayed_better_quote_that_was_reported_as_lost`.
