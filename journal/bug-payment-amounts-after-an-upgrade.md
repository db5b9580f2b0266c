# Old payments lost their amounts in an upgrade

**Found by** an independent model tester, who upgraded a gateway of release 0.1 after it had written a checkpoint.

**How it showed.** The sender's `payment` events had a null `amount`. A gateway on an empty disk returned the amounts.

**Cause.** A sender cannot open that release's memo, so the amount is what its wallet lost in the event. A checkpoint of log version 3 has no index
of those debits, and its migration started with an empty one.

**Fix.** The migration keeps only what the ledger lacks: controls, orders, outcomes, the order ids of pending claims, and which of those are backed.
The wallets start empty, so everything that follows from events is rebuilt.

**Cost.** That upgrade takes as long as a restore from the seeds. A checkpoint that an earlier release has migrated does not show the gap, so it is left alone.

**Test.** `recover_the_amount_of_a_payment_and_the_id_of_a_claim_that_a_version_3_checkpoint_covers`.

The same tester once saw a null amount in a live event only. That event was built before its debit was indexed, and now gets the debit directly:
`report_the_amount_of_a_released_transfer_in_its_live_event`.
