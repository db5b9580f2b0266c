# A conflicting FIX order ended with another order's outcome

**Found by.** An independent model tester that checked a record of clients' requests.

**Symptom.** A FIX buy and a REST sale with one id arrived together. The buy got `150=0`, `150=6` and then the sale's fill or `150=4`, but never `150=8`. The same happened
if the buy directly followed a Logon, and the sale had traded during the absence.

**Cause.** Any trade or final failure of a nullifier closed the session's order of that id, whether or not the gateway had accepted its terms.

**Fix.** The session records what the reply to a submission shows about the terms. A final failure ends the order only if they are equal. A trade waits for that reply.
If the terms differ, the order is rejected first, without waiting for its lease, since the ledger has consumed the id.

**Rejected.** Comparing the order with the fill in the acceptor would be a second version of the gateway's rule, and a fill shows neither the limit nor the named dealers.

**Cost.** After a restart, the fill of a restored order waits for its resubmission, and a restored cancellation takes up to two more calls.

**Tests.** `acknowledge_the_cancellation_of_a_conflicting_order_once`, for a second `150=6` that the first version of the fix sent.
`reject_an_acknowledged_order_whose_id_another_api_has_taken` and `reject_an_order_that_conflicts_with_an_unreported_trade` in `crates/member/fix/tests/fix`.
