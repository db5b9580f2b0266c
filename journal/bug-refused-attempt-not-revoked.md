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

Another order may have taken those notes. The revocation then pays those that are free, since one suffices, or waits for the first that is released.
A member that has signed `no_trade` refuses a trade of that attempt until it expires.

**Failed attempt.** At first the revocation also paid notes that another order held, after an announcement to that order's coordinator. An independent model tester showed two regressions without any fault, when a client replaced
an order that had timed out and then cancelled it. A replacement with a lifetime of 4 s lost its auction and expired. One that was still being signed got no announcement, so its refused matches excluded the client.
`trade_an_order_that_has_taken_the_notes_of_a_cancelled_one_in_its_first_auction` covers both.
Another such tester then showed that a dealer's cancellation voided its own sent quotes, whose inputs count as free until they match. A revocation now leaves those too
(`refuse_no_quote_of_a_dealer_that_cancels_its_own_failed_order`).

**Open.** While another order holds all of an attempt's notes, a member that kept the attempt can trade it. Only a spent note voids an attempt, and that voids both. So one of the two orders must give way, or
the second must wait up to 7 s for the notes, which expires a short one without any cancellation. A ledger operation that consumes an order's nullifier would close it, and needs a new version of the rules.
`trade_no_cancelled_order_while_another_order_holds_its_notes` is expected to fail.

**Rejected.** Holding the notes after every refusal makes the orders of an overloaded gateway wait for each other. The previous fix did that for some, and it is undone.
Revoking after `no_trade` too would delay the next order whenever a program cancels a failed order and replaces it.
An expiry revokes released notes only in a halt, since an overload expires many refused orders, and their attempts end with them.

**Cost.** The cancellation of an order that has timed out is now a payment, for whose block a next order on the same notes waits.
A restart also revokes the notes of a [client's](bug-restart-voided-a-dealers-quotes.md) order that has just failed as `quote_timeout`. A venue member keeps 40 bytes for each unexpired attempt without a trade.

**Tests.** `live_attempts.rs` in `crates/member/gateway/tests/gateway`. `trade_no_attempt_of_a_cancelled_order_however_it_has_ended` ends attempts in seeded random ways, among deposits, new limits and restarts,
and then starts every attempt that was ever sent, except those of the open case.
