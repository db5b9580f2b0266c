# A replica's backup lacked acknowledged writes

**Found by** an independent model tester of the operator's tools. All three replicas crashed, one was restarted, and its backup passed `verify`. After the restore, the ids of 12 orders
and 12 audit entries were gone, and the backup was dated after them.

**Cause.** A replica syncs only `raft/`, which the backup excluded. Each start truncates the logs to a checkpoint that is up to 10 s old, until a leader commits again. The truncation's
time became the backup's date.

**Fix.** `backup create` opens all of a replica's files at one moment, copies them, and applies the Raft log to the copy with the code of `--start-alone`. The format of a backup is unchanged.
A start keeps each log's modification time. A replica that is installing a peer's data is refused.

Two options were rejected. Appending only the entries that the copied logs lack can mix two leaders' entries, and put older rows over newer ones.
Waiting for the replica's next checkpoint takes up to 10 s, and never ends without a peer.

**Cost.** The backup temporarily holds the Raft log, up to about 100 MiB, and reads its copy once more. As after a start alone, it can include a write that was never acknowledged.

**Tests.** `back_up_the_writes_that_only_the_raft_log_of_a_restarted_replica_holds`, `keep_the_time_of_the_last_write_across_a_start`.
