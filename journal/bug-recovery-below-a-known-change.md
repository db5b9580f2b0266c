# A recovery from backups could not be proposed after a later change

**Found by** an independent model tester. `recovery propose` failed with `first_height 8 and the parent at height 7 do not fit epoch 0`, or after a replacement with
`precedes epoch 1`, whose remedy changed nothing. Only deleting `changes.json` helped, which no document said.

**Cause.** Every step used the latest configuration that any file knew, and `propose` took any unequal count of changes for a pending one.

**Fix.** A recovery continues the configuration of the sealed header. `seal --accept-loss` removes the changes above its ledger from the node's own `changes.json`, and prints each.
It does not edit the file beside `genesis.json`, which other roles share and which may hold the only record of a freeze or of new operators. It and `propose` name that file, the
change and the remedy instead. The same tester noted that `seal`, `propose` and the last `approve` failed when repeated. They now succeed if they would write the same file.

**Cost.** One manual step in each directory that knows a discarded change.

**Test.** `recover_from_ledgers_that_end_below_a_known_change`.
