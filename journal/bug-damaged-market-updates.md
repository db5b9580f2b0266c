# An issuer paid a wrong coupon from a damaged `market-updates.json`

**Found by** a model review of the code, and shown on separate processes by an independent model tester of the operators' tools.

**Symptom.** One bit flipped in a stopped issuer's file, and it paid 30,000.00 instead of 20,000.00. A gateway showed the altered rate.

**Cause.** A node verified an update only when it received it. The file had no checksum, and only the number of its updates was compared with the ledger.

**Fix.** The file has a checksum over its updates and scheduled rolls, which every reader checks. Nodes, commands and `trade verify` also compare each update's digest and time with the ledger's,
which covers the file of an earlier release or of another network. The error says to delete the file, which is then fetched again.

**Rejected.** The digests alone: the ledger has none for a scheduled roll, whose time is a coupon's record time. Discarding the file without an error: a decision node may hold a publication or a staged update in it, and damage to a disk needs an operator.

**Cost.** Each save, and each change that a node sees, hashes all updates once more. Not timed. Damage to a scheduled roll in an earlier release's file is not detected. A backup still copies a damaged file, which the restored node refuses.

**Tests.** `refuse_a_saved_update_that_differs_from_the_one_on_the_ledger` and `refuse_a_saved_roll_whose_time_is_damaged`.
