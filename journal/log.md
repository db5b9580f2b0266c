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

`O_DIRECT` was modelled in the same way, with 100 processes that each synced 3,000 bytes every 18 ms. It took 60 to 62 µs of CPU for a sync against 67 to 70, at the
same latency, and would make every later read of an entry go to the disk. The log does not use it.

## Telling a torn tail from damage

Recovery must cut a record that was being written during a crash, but must not silently cut confirmed records after a
damaged one. "A valid record follows" is the wrong test, because the pages of one unsynced group can reach the disk in
any order, and the node would then refuse to start after an ordinary power loss.

Each record header therefore holds the length of the segment that was synced when it was written. An invalid record is
damage if a later header says that it had been synced, and a torn tail otherwise. Damage inside the very last synced
group cannot be told from a torn write, and is cut. Detecting it would take a second sync for each group.

## Recycling segments

At 7,000 trades/s on `full`, the disk and not the CPU was the limit: it stayed at 900 MB/s, a sync took 19 ms against 0.4 ms at rest,
and a fifth of the CPU time was spent waiting for it. Half of those bytes go to logs that are pruned soon after. A model of that pattern
(a Python script with 16 processes, files of 16 MiB, ext4 without a journal, one run of 1.5 s each, some other load) gave:

| each write and sync | append, and delete full files | overwrite one file | overwrite with `O_DIRECT` |
| --- | --- | --- | --- |
| 512 KiB | 1,230 MB/s | 2,040 MB/s | 1,820 MB/s |
| 32 KiB | 470 MB/s | 1,100 MB/s | not run |

So a log can keep up to four pruned files, and overwrite them as its next segments. That also saves the zeros ahead of small flushes. The format
is unchanged: a new salt invalidates the old records, which then look like a torn tail. A backup reads the open files of deleted segments, so only the
logs that no backup copies recycle: a settlement node's submissions, blocks and votes, and a gateway's Raft log.
