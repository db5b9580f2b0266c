# Coupon claims took their seller's payment budget

**Found by** an independent model tester. While a seller paid 8,000 [market claims](bug-netted-coupon-kept-by-seller.md), its own transfer got 503 after 15 s, instead of a receipt after 0.1 s.

**Cause.** The ledger lets an account create 4,096 notes for others at once, and then 100 a second. The gateway started claims without regard to that, so they used all of it. A refused payment then waits for the expiry of its attempt.

**Fix.** Claims get half of the burst and 80 notes a second, on ledger time.

In the same run, all 110 own transfers then succeeded, the slowest in 2.9 s on a loaded machine.

**Cost.** 8,000 claims need at least 74 s instead of 40 s. A restart forgets what was used, so one during the payments can exhaust the budget for a few seconds.

**Test.** `leave_a_seller_with_twenty_thousand_claims_the_budget_for_its_own_transfers`.
