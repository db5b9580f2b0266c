# After a restart, accepting a second dealer's price can return the failed order

**Found by** reading the code. A recorded load had seven second acceptances that got 200, and a simulation shows one way to get that.

**Cause.** A restart forgets the price request. An open order or a trade still names its dealer, so another dealer is a `conflict`. Of a failed order the gateway keeps only
a fingerprint of all its terms, which an acceptance does not repeat.

**Open.** The answer is the order's true status, `failed`, and nothing is submitted. Storing the dealer with each failure would make it a `conflict`. That was not built.

**Test.** `refuse_a_second_acceptance_of_a_failed_order_after_a_restart` in `price_requests.rs` is expected to fail.
