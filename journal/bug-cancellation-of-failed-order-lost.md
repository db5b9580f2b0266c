# A crash lost the cancellation of a provisionally failed order

**Found by** a model review of the code. A simulation reproduced it.

**Symptom.** An order failed as `no_trade`, and its client cancelled it. The gateway answered, crashed and restarted, and the order traded.

**Cause.** Such a cancellation has no log record, and its response waited for no sync. The failure could thus be unsynced, so that the order resumed.
If it was synced, the revocation of an unanswered attempt was lost. A checkpoint also omitted the notes of an order whose revocation had yet to leave.

**Fix.** A response that shows a failure waits for a sync. Checkpoints keep those notes, and a restart [revokes them](bug-earlier-attempt-not-revoked.md) whether or not the order was cancelled. A dealer's orders [later got an exception](bug-restart-voided-a-dealers-quotes.md).

**Cost.** One sync for each read of a provisionally failed order, and one more log record for each failed order.

**Test.** `keep_the_cancellation_of_a_provisionally_failed_order_across_a_crash`.
