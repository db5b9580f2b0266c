# A dealer's restart voided the quotes that it had sent

**Found by** an independent model tester of [the revocation of refused attempts](bug-refused-attempt-not-revoked.md), which caused it.

**Symptom.** A dealer's own order timed out, it quoted to a client from the same holding, and its gateway restarted within 5 s. The ledger refused 2 of 4 such matches, and those orders of 4 s expired. `7bfcebd` refused none.

**Cause.** The log did not show the cancellation of an order that had already failed, so a restart revoked the live attempts of every failed order. It does not have the inputs of sent quotes either, so that revocation could spend them.

**Fix.** The log now shows when a dealer's failed order releases its notes, and when a failed order is cancelled. After a release without a later cancellation, a restart neither reserves nor revokes those notes,
as the earlier process would not have. It still knows the attempts, so a cancellation after the restart revokes them.

The record states the exemption, so every log without it revokes as before: an earlier release's, a client's, and one whose end a crash has lost. `backup restore` voids the exemptions.

**Rejected.** A record of the cancellation alone would make every failed order in an earlier release's log look uncancelled.

**Open.** A cancellation that is pending at the restart, or follows it, still spends notes that a quote of the earlier process may name. Those inputs are not logged, and a quote is sent without a sync, so no log could be
relied on to have them. Waiting for those quotes to expire would leave the cancelled order able to trade for as long as its attempt is valid, which is worse than a second auction. Neither was built.
`refuse_no_quote_of_a_dealer_that_cancels_its_own_failed_order_after_a_restart` is expected to fail.

**Cost.** One log record for each such release or cancellation. A copy of a dealer's disk from between the release and the cancellation, if put back by other means than `backup restore`, does not repeat a revocation that had
yet to reach the ledger. A copy from before the failure never did.

**Tests.** `refuse_no_quote_of_a_dealer_that_restarts_after_its_own_order_has_timed_out` and `revoke_a_dealers_failed_order_after_a_restart_only_if_it_is_cancelled`.
