# Gateways' bytes, messages and memory

## Problem

At 6,000/s on `full` with IFMA, gateways took 1.24 of 4.19 ms a trade and wrote 64 of its 122 KB, and the machine spent 14% of its time waiting for the disk.
Checkpoints were 57% of the gateways' bytes, and each byte is written six times. Their peak memory was 1.3 times that of `fabc5773`.

All runs are of release builds without LTO on 32 virtual Xeon cores, and each ran once.

## Bytes and commits

| Change | Reason |
| --- | --- |
| A checkpoint follows one change for each 30 of its bytes, not 200, but at most 120,000 changes unless the old rule allows more | The busiest gateways were already near that bound, so the longest restart barely grows. Quieter ones restart more slowly than before. |
| A dealer's signing round reserves the next entry, and register writes wait for it | The round's entry was urgent, so each interval had two commits. |
| Entries are up to 100 ms apart and verification jobs 48 ms, at full CPU pressure | Both had stopped growing at half of it. |
| A log is padded only for syncs of up to 8 KiB | The applied logs flush often and sync rarely, and were padded for nothing. |
| A checkpoint is encoded into its entries | Its buffer, up to 44 MB, was kept for the next one. |

They were measured together, in seconds 22 to 28. Two test suites ran beside the second run, which also has the [standbys' event cache](warm-takeover.md), so **it is no timing result.**

| | Before | After |
| --- | --- | --- |
| Checkpoints' share of the logged bytes, over the run | 57% | 31% |
| `iowait` | 14% | 6% |
| Threads of Raft and the applier, µs a trade | 386 | 326 |
| Wake-ups of `raft-log` a trade | 3.6 | 2.3 |
| All of the gateways, and the whole network, ms a trade | 1.24, 4.19 | 1.20, 4.27 |

## What a message costs

Little is left in the transport. The kernel is 11% of the CPU time: `send` 114 µs a trade, `fdatasync` 70, `pwrite` 61, `recv` 49 and `epoll_wait` 40, for 15 segments.
`memmove` is 324 µs and the allocator 219, but no caller has over 6 µs of either, apart from the decoding of submissions. In a gateway's core no item but request verification exceeds 25 µs.

**Huge pages for the executable were tried and dropped.** With 2 MiB alignment and `MADV_COLLAPSE` in half of the nodes of one `small` network, settlement's socket threads took 3 to 4% less than in the other half,
and its workers and store the same. About 2% in all did not justify the workspace's first unsafe code.

## Memory

A sampling allocator showed no large item, and half of the resident heap is the allocator's slack. At 600/s on `small`, the client gateway's 168 MB of live data were 38 MB of note pools, 29 of pending claims,
20 of wallets, 16 of the standbys' cache and, after the next change, 8 of events.

The event buffer kept 60 s or 131,072 events with their receipts. It now keeps only 4 MiB of those that every reader has acknowledged. A plain limit in bytes was rejected, since it would reset
a slow or disconnected reader sooner. Events that nobody has read, as after a takeover, are kept too.

## Against the last release

Three adjacent runs of `full` at 2,500/s, with no steal, in seconds 21 to 29. The new build had frame pointers, which the release executable lacks. Memory may still grow after 29 s.

| | `fabc5773` | Three replicas | One replica |
| --- | --- | --- | --- |
| CPU a trade, ms: all, gateways | 6.42, 1.31 | 5.93, 2.23 | 5.46, 1.59 |
| Peak MiB of the two busiest dealers' gateways and the busiest clients' | 239, 166, 153 | 247, 191, 190 | 198, 146, 144 |
| Peak MiB of a decision node, and of a settlement node | 110, 624 | 167, 746 | 149, 687 |

The CPU ratios of 0.92 and 0.85 miss their aims of 0.9 and 0.7. The machine was half idle, where [the controller](cpu-pressure.md) spends part of each saving on smaller batches.
A steeper curve would lower both ratios and raise the latency at this rate, on which tight funding depends. It was not tried.

## REST and FIX at 5,000 orders a second

`vireo bench-api` showed the loaded member's fills 55 ms behind the probe's, even through the native API. We suspected a wait for notes, and then the order of a block's records. The two were at different venues
in half of the runs. Both now use one. Two rounds of 5 s, with every order settled, in ms:

| API | Acknowledgement p99 | Above the probe's | Fill p99 | Above the probe's |
| --- | --- | --- | --- | --- |
| Native | 41, 47 | 0, 0 | 286, 346 | 3, -5 |
| REST | 69, 52 | -6, -5 | 453, 355 | -6, -6 |
| FIX | 24, 28 | -22, -20 | 308, 319 | -1, 20 |

The probe shares the gateway, so it hides whatever a front end costs all members. Across runs, REST's first round is 27 and 167 ms above the native one, and its second 6 and 9 ms. A profile ran during the first FIX run.
