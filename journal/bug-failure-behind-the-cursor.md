# A cursor skipped a final failure after a restore

- **Found by:** three independent model testers: of the clients, of the operators' tools and of the recorded load.
- **Symptom:** an order that was open in the backup failed after the restore, and a reader that resumed never got that event.
- **Cause:** a failure's tag is the end of its lease. On the older disk that was before the reader's cursor, and the code assumed
  that the reader had seen it.
- **Fix:** an order that fails after the end of its lease gets a logged lease end past every tag that a reader can hold. An order
  that fails before the gateway has caught up gets it then.
- **Cost:** if the lost disk had already reported that order, a reader gets its failure twice.
- **Test:** `gateway::list_the_failure_of_an_order_from_an_older_disk_after_those_that_a_reader_has_passed`.
