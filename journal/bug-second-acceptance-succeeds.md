# A second acceptance, of another dealer's price, got 200

**Found by.** The checker of a recorded load, which an independent model tester wrote.

**Symptom.** Once the gateway had restarted or had forgotten a price request, accepting a second dealer returned the
finished order of the first acceptance, instead of `conflict`.

**Cause.** Price requests are only in memory. A finished order keeps only the fingerprint of its terms, and an
acceptance does not state them.

**Fix.** A `quote_id` starts with the fingerprint of the order that accepts it, and a checksum that tells it from the id
of an earlier release. Logging each request would add a sync to it, and comparing the trade's dealer would miss failed
orders.

**Cost.** Two more hashes for each price that is shown. After the loss of the disk, each acceptance first reads the
fingerprint of its trade from the ledger.

**Test.** `refuse_a_second_acceptance_after_a_restart_whatever_the_outcome_of_the_first` and
`refuse_a_second_acceptance_after_the_loss_of_the_disk` in
`crates/member/gateway/tests/gateway`.
