# A cancelled order traded through an attempt that a venue had refused

**Found by** a model review of the [earlier fixes](bug-earlier-attempt-not-revoked.md), as a suspicion. A model developer reproduced it in the gateway's simulation, and found the third case.

**Symptom.** An order traded seconds after its cancellation, on a running ledger, while its failure was provisional:

1. A coordinator refused an attempt as busy, and started its auction later.
2. A venue left an attempt unanswered, and a higher `max_price` made the next one take other notes.
3. Five members reported `no_trade`. One of them then asked the dealers again, got a quote in place of a decline that no gateway had stored, and the others signed that trade too.

**Cause.** The gateway could revoke only notes that the order still held, and it held them only after the outcomes that someone had thought of. Three fixes had each added one. But no refusal
binds the member that has the signed attempt, and nothing bound the signers of a no-match result either.

**Fix.** Holding notes and revoking them are now separate. The one function that ends an attempt records its notes as live until its expiry, unless it was never sent or each of its venues has reported
`no_trade` while its notes were on the ledger. A cancellation pays the notes of every live attempt. A restart takes all attempts in the log as live, so no record was added.

Another order may have taken those notes. Its coordinator gets the same announcement as for a cancellation, and the payment waits for its match, so no refusal counts against the client.
A member that has signed `no_trade` refuses a trade of that attempt until it expires.

**Rejected.** Holding the notes after every refusal makes the orders of an overloaded gateway wait for each other. The previous fix did that for some, and it is undone.
Revoking after `no_trade` too would cost the next order an auction whenever a program cancels a failed order and replaces it.
An expiry revokes released notes only in a halt, since an overload expires many refused orders and their attempts end with them.

**Cost.** A cancellation can cost another order of the member one auction, and can wait 1.5 s for that order's match. After a restart the gateway cannot warn that order's earlier coordinator.
A restart also revokes the notes of an order that has just failed as `quote_timeout`. A venue member keeps 40 bytes for each unexpired attempt without a trade.

**Tests.** `live_attempts.rs` in `crates/member/gateway/tests/gateway`. `trade_no_attempt_of_a_cancelled_order_however_it_has_ended` ends attempts in seeded random ways, among deposits, new limits and restarts,
and then starts every attempt that was ever sent.
