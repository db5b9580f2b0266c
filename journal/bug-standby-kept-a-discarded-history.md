# A gateway's last standby kept a discarded history

**Found by** an independent model tester of the ledger. After a recovery with `--accept-loss`, two replicas took the session in turn and exited with `ledger_fork`. The third had no quorum,
and kept running. It then sent its snapshot to the two that the operator had emptied, and those exited again.

**Cause.** Only a session's ledger client compared the stored state with the ledger.

**Fix.** A replica without a session asks the settlement nodes for changes once its `ledger-header.json` has not changed for 4 s, and makes the client's two checks. A recovery always follows such a halt.
At its start, a replica also checks that header against the `changes.json` files, before it answers any peer.

**Rejected.** A message from the exiting leader misses a replica that is down. Permanent connections from each standby would triple the settlement nodes' sockets.

**Cost.** While its gateway follows no ledger, each standby opens 16 connections every 1 to 3 s.

**Test.** `halt_a_committee_from_backups_and_stop_a_gateway_at_its_second_history` now expects all three replicas to stop, and each to refuse a start by itself.
