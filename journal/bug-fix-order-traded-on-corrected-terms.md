# A FIX order traded on other terms than the CouponRate and MaturityDate that it stated

**Found by** an independent model tester of the FIX connector.

**Symptom.** The operators corrected a bond during an order's auction. The order named a 4.25% bond of 2031, and bought a 2.25% bond of 2044.

**Cause.** The acceptor compares those tags on arrival, and the order does not keep them. The gateway then retried it under the new terms. A dealer's price likewise survived a correction that left its accrued interest equal.

**Fix.** When the gateway applies a correction of either term, it fails each order in that bond that a front end has received until then as `refused`, also one that is submitted later. It ends the dealers' prices in it too.

A correction that the gateway has at its start, or reads during its catch-up, is dated by its ledger time instead. The acceptor may have checked its held orders under an outdated market then, so it makes those stale that state a corrected term.

**Failed attempt.** At first only the time of applying a correction counted. An independent model tester showed that a gateway which caught up on an old one refused new orders, and that one which started with it resumed an earlier order.

**Rejected.** Keeping the tags in the order would change the layout of two logs and of the fingerprint.

**Cost.** Open FIX orders and prices that state neither tag end too. A halt after a correction makes it count as that much later, which can refuse the FIX orders of that time.

**Tests.** `refuse_only_the_front_ends_orders_from_before_a_correction_of_the_maturity`, `date_a_correction_that_a_gateway_has_missed_by_the_ledger`,
`reject_a_held_order_only_if_the_catch_up_corrects_a_term_that_it_states` and `apply_no_price_after_a_correction_of_the_maturity`.
