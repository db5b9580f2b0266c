# A lagging node hid a record from the console's search

**Found by.** A model developer, from the code.

**Symptom.** A new session could answer "No record has this nullifier" for a certified trade, or show a settled claim as pending, until a later poll.

**Cause.** The search ended at the head of one random node.

**Fix.** If it finds no final record up to that head, it continues to the highest head of 11 nodes. Without a quorum it still returns the records that it has found,
so an open claim can be read in a halt, but it denies nothing.

**Cost.** One more read from all 16 nodes for such a lookup. Without a quorum, an unknown nullifier gets 503, and an open claim takes 2 s longer.

**Tests.** `find_every_record_of_a_nullifier_although_the_asked_node_lags` and `return_records_but_no_denial_without_a_quorum` in `crates/ledger/console`.
