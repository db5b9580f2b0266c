# The issuer reported a decision that a restart then lost

**Found by** an independent model tester that recorded requests under faults. A rejection got 409 for an approval, and refunded the withdrawal after a restart.

**Cause.** A conflict with an operation in memory was reported as final. Deposit ids shared that code.

**Fix.** The issuer answers that it is busy until the ledger has one of the two, and its clients repeat the call.

**Cost.** Such a conflict is reported a block later.

**Test.** `report_no_conflict_with_an_operation_that_a_restart_can_lose`.
