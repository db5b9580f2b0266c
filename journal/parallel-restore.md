# A gateway's restore from its seeds

## Problem

A restore ran on the core's thread: 48 µs a trade with ten trades a block, and 163 µs with one. A dealer with 24% of a year's 100 million trades needed 19 minutes or more.
With ten trades a block, certificates took about 27% of that thread, memos 20%, digests and paths 14%, decoding 4%, and the wallet, watcher and events 30%.
The one settlement node that served the poll needed another 22 µs a trade, so threads in the gateway alone could have gained about a factor of two.

## Decision

| Change | Scope |
| --- | --- |
| Eight nodes each serve an eighth of a page of the stream with the longest backlog. The link carries no more than with one poll, and the pacer is unchanged. | A backlog of 32,768 records, which a restart does not reach. That stream then precedes the gateway's others, as after an admission. |
| A response's blocks are verified in eight groups on the rayon pool, each with one batch of signatures. | Over 8 blocks and 128 records, so no current poll |
| A slice has 1,024 updates, whose memos are opened on that pool. | Until the gateway has caught up |

| Not built | Reason |
| --- | --- |
| Loading blocks in parallel at the settlement node | A reader would take the threads that execute blocks. |
| Verification and opening as jobs, beside the application | By the profile it hides at most 3 µs of 16, and needs an ordered queue of results in the ledger client. |

## Measurements

`scripts/bench-history.sh --restore-only`, without LTO, with the gateway pinned by `taskset`, one replica, and no stolen CPU. One run each, with some tests on other cores.
The history was written directly into a store, which 16 endpoints serve from one process.

| Trades | Trades a block | Before, one core | After, one core | After, eight cores | Gain |
| --- | --- | --- | --- | --- | --- |
| 200,000 | 10 | 9.65 s | 6.11 s | 3.23 s | 3.0 |
| 200,000 | 1 | 32.6 s | | 4.43 s | 7.4 |
| 2,000,000 | 10 | | | 43.9 s | |

The run on one core shows the batched signatures and the ranges without the threads: a gain of 1.6. The changes were not timed singly.
24 million trades extrapolate to 8.8 minutes. With full blocks the gain stays below four, because the application of events is serial and has no dominant part.
Why a trade took 22 µs in the longer history, and 16 µs in the shorter, was not profiled.
