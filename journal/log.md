# The durable log

## Problem

Every decision node syncs a batch before it signs, and gateways sync their wallets. About 140 processes therefore sync
a few kilobytes at a time to one disk, on the critical path of a trade.

## Appending or overwriting

An `fdatasync` after an append must also make the file's new length and blocks durable. After an overwrite of blocks
that are already written, it must not.

A model of the write pattern (a Python script, not the log itself) ran 140 processes that each wrote and synced 6,000
bytes every 25 ms, on ext4 in a 32-core virtual machine with other load. The two variants alternated, 3 s each, and
both held 5,500 syncs/s.

| variant | median, ms | 99th percentile, ms | system time for each sync, µs |
| --- | --- | --- | --- |
| append | 2.59, 1.35, 1.13 | 27.6, 12.2, 10.8 | 409, 379, 345 |
| overwrite zeros written 256 KiB ahead | 0.60, 0.47, 0.56 | 8.0, 2.7, 3.3 | 232, 233, 243 |

The log overwrites. The zeros are written once more than necessary, so a flush above 32 KiB adds none: it amortizes the
metadata by itself.

## Telling a torn tail from damage

Recovery must cut a record that was being written during a crash, but must not silently cut confirmed records after a
damaged one. "A valid record follows" is the wrong test, because the pages of one unsynced group can reach the disk in
any order, and the node would then refuse to start after an ordinary power loss.

Each record header therefore holds the length of the segment that was synced when it was written. An invalid record is
damage if a later header says that it had been synced, and a torn tail otherwise. Damage inside the very last synced
group cannot be told from a torn write, and is cut. Detecting it would take a second sync for each group.
