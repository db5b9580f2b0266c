# A dealer's restart voids the quotes that it has sent (open)

**Found by** an independent model tester of [the revocation of refused attempts](bug-refused-attempt-not-revoked.md), which causes it.

**Symptom.** A dealer's own order timed out, it quoted to a client from the same holding, and its gateway restarted within 5 s. The ledger refused 2 of 4 such matches, and those orders of 4 s expired. `7bfcebd` refused none.

**Cause.** The log does not show the cancellation of an order that had already failed, so a restart revokes the live attempts of every failed order. It does not have the inputs of sent quotes either, so that revocation can spend them.

**No fix has been tried.** Logging such a cancellation would limit it to orders that were really cancelled. The revocation stays, since without it a cancelled order trades, which is worse than a second auction.

**Cost.** None, since nothing changed.

**Test.** `refuse_no_quote_of_a_dealer_that_restarts_after_its_own_order_has_timed_out` is expected to fail.
