# A node with a frozen disk stayed ready

**Found by** an independent model tester. Five settlement nodes on a frozen file system answered `ready` at height 5 of 101. Stopping one more node halted the ledger.

**Cause.** A settlement node counted missed blocks only when its own store synced. No other role's readiness looked at its disk at all.

**Fix.** Readiness depends on no part that the disk can block. A settlement node compares its height with its peers' reports. In every role a thread of the monitor writes and syncs
one block every 10 s, in an unnamed file on each volume of `data_directory`. `/readyz`, `/replica` and `network status` show `disk-stalled` once a write has taken 15 s, and `disk-full`
or `disk-failed` after an error, until a write succeeds. `/healthz` passes meanwhile, since a restart would not help.

Timing the logs' own syncs would cost nothing, but an idle node makes none, a frozen file system blocks the write before the sync, and a preallocated log hides a full disk.

**Cost.** One thread, and one sync each 10 s for each volume of a process. The status message has one more field. A node whose log meets a full disk still exits, with that error,
and its supervisor restarts it.

**Tests.** `leave_consensus_once_six_peers_lead_a_stopped_store_by_over_32_blocks`, `report_a_stalled_full_or_failed_disk_until_a_write_succeeds` and `report_a_full_disk_although_the_event_loop_is_ready`.
