# A gateway's history

## Problem

Every outcome, order id and payment was in a gateway's memory and in each checkpoint: about 100 bytes of memory and 1.8 µs of a restart
for each past trade. A start also replayed one event for each 200 bytes of that checkpoint. A takeover is a restart, so it grew with both.

## Decision

The rows are in an LSM tree, `table/`, which is part of the replicated state. The newest 16,384 stay in memory and in the checkpoint, and then
move to the table in one put.

| Question | Answer |
| --- | --- |
| Why not put the rows with each checkpoint? | A checkpoint now follows 4,000 events, to shorten the replay. Runs of 1,300 rows would each be merged into 64 MiB. |
| Why is no order needed between a put and a checkpoint? | A checkpoint holds every row that the table is not known to have, and names the last batch that it needs. A start refuses an older table. |
| May the table be newer than the log? | Yes: a backup copies it second, and a replica never truncates it. The ledger gives the same trades again. A failure that only the table has would be invisible, or its order would fail again for another reason, so a start finds such a table by its batch number and logs those failures. |
| How does an earlier release's checkpoint migrate? | It becomes rows in memory, which are put one batch at a time. It stays the last checkpoint until all are stored, so a crash only repeats the puts. |
| Why are the filters not pinned, as the ledger's are? | They would take 1.75 bytes a row of memory, and be read at each start. |
| What of the filter of failed ids? | A start rebuilt it from all failures. Each failure now has a second row under its shard, which is read when that shard is written. |

**Considered and not built:** a replicated log of rows with a local index. Snapshots and backups would have needed no change, but each standby would
have to follow that log, the rows would be stored twice, and a restore would rebuild the index.

A put runs on the thread that writes the logs, and merges on another. With one replica, a commit therefore waits for a put that precedes it.

## Statements

A statement needs the wallet at its opening. The core already has it, so it stores a snapshot every 16,384 events of an account, or every power of two
that is at least twice the wallet's notes. A statement starts at the last one before its opening, and first reads the claims that were pending in it.

| Not built | Reason |
| --- | --- |
| A cache that each statement fills | The first request, and the first after each takeover, would read the whole history. |
| Only balances, once a day | Payments and false claims need the amounts of spent notes, and a period need not start at midnight. |

Events before the upgrade have no snapshot, until the gateway is restored from its seeds. A date that has not ended is refused without a height, because
a daily job would otherwise skip the rest of each day.

## Lookups

A receipt's export asks the nodes' index of nullifiers for a height, and finds that height in the account's stream by binary search. A nullifier from rules 1 or from
a ledger snapshot has no height there, so its search starts at the first event. A disclosure finds its trade's time in the archive by binary search.

## Measurements

`scripts/bench-history.sh --days 2 --runs 2 --extra-million-rows 2` writes 40,000 claims directly into a ledger store and an archive. Two real gateways restore themselves
from it, and 2 million random outcomes are then written directly into the client's table. This was a development build at optimization level 1 and
**a load average of 145 on 32 cores, so these are no timing results.** The page cache was warm.

| | 40,000 outcomes | 2,040,000 |
| --- | --- | --- |
| A client gateway's restart, until REST answers | 0.59, 0.48 s | 0.76, 0.44 s |
| Its peak memory | 67, 67 MiB | 67, 67 MiB |
| The check of a new order id | 1.3, 1.1, 1.1 µs | 2.2, 2.2, 2.4 µs |

At 40,000 trades, a day of 20,000 took 2.5 to 2.7 s through REST and 2.1 to 2.4 s by command, with equal files. A receipt's export took 1.0 to 1.1 s, and a disclosure 0.9 to 1.3 s.
A restore from the seed took 4.2 to 4.9 s, and is not parallel. An earlier run at the same load, beside other runs, took up to eight times as long.

**Not measured:** statements, lookups and restores on a larger ledger (`--days 100`), a cold page cache, and a table whose filters exceed their cache of 16 MiB, at about 9 million rows.
