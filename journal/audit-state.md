# An audit's state

## Problem

`vireo audit` held every nullifier in memory twice, and always began at genesis. A trade consumes three, so a year of 100 million trades needed over 10 GB, and a daily audit repeated the whole year.

## Options

| Option | Result |
| --- | --- |
| Run the settlement node's `Store` | It also copies the log, 686 bytes a trade, and the audit's own checks still need their state. Not built. |
| A checkpoint file beside the nullifiers | A crash between the two writes leaves nullifiers of blocks that the checkpoint lacks, which the next run reports as duplicates. Not built. |
| Nullifiers and checkpoint as rows of one LSM tree (chosen) | One atomic ingestion writes both. |

Unspent notes stay in memory, since they do not grow with history. A checkpoint rewrites them, so its interval grows with their number.
The audit's own nullifiers are compared with the disk only at a checkpoint, in sorted order and on every core. No verdict precedes that.

## Measurements

`scripts/bench-history.sh --days N --trades-per-block 50`, one run each, without LTO, on 6 threads of a machine at a load of 60 to 110, so **the times are no timing result**. The history was generated, and has no proofs.

| Trades | From genesis | Peak memory | The last 20,000 trades, resumed | Peak memory |
| --- | --- | --- | --- | --- |
| 200,000 | 9.4 s | 408 MiB | 1.4 s | 131 MiB |
| 2,000,000 | 103 s | 446 MiB | 1.4 s | 125 MiB |
