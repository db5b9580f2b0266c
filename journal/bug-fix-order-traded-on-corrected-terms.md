# A FIX order traded on other terms than the CouponRate and MaturityDate that it stated

**Found by** an independent model tester of the FIX connector.

**Symptom.** The operators corrected a bond during an order's auction. The order named a 4.25% bond of 2031, and bought a 2.25% bond of 2044.

**Cause.** The acceptor compares those tags on arrival, and the order does not keep them. The gateway then retried it under the new terms. A dealer's price likewise survived a correction that left its accrued interest equal.

**Fix.** When the gateway applies a correction of either term, it fails each order in that bond that a front end has received until then as `refused`, also one that is submitted later. It ends the dealers' prices in it too.

**Rejected.** Keeping the tags in the order would change the layout of two logs and of the fingerprint. Comparing the receipt with the correction's ledger time misses an order that a starting gateway checks under an outdated market.

**Cost.** FIX orders and prices that state neither tag end too. The time of the correction is not logged, so a crash directly after it, before the failure's log entry or a held order's submission, lets that order resume. That was not reproduced.

**Tests.** `refuse_only_the_front_ends_orders_from_before_a_correction_of_the_maturity` and `apply_no_price_after_a_correction_of_the_maturity`.
