# Upgrading a loaded network from release 0.1

## Problem

The stored fixture has one pending claim, no open challenge, and a clean stop. Since release 0.1 (`5b38156`), the decision log, the leaves under a certificate
and the consensus journal have all changed, so it does not show that a venue can still defend an old claim.

## Method

Two `small` networks of 49 processes ran a development build of `5b38156`, each under `vireo replay --network` at 50 orders/s with 4 dealers, 8 clients and the default windows.
After about 25 s the 28 venue nodes were stopped, and a third of the newest claims were challenged, so that nobody could answer. Then the other nodes were stopped, with
orders still arriving. One network got SIGTERM and `vireo network down`, and the other SIGKILL.

Both were resumed with `vireo network up` of `ca144956`. Every old claim that was still pending was challenged too, and the operators submitted
`adopt-rules --proof-scheme bits` while all those challenges were open. They then appointed a price publisher and published prices, and a second replay traded.

## Results

| | Clean stop | SIGKILL |
| --- | --- | --- |
| At the stop: settled, pending, challenged | 368, 214, 75 | 384, 202, 72 |
| All 49 processes ready after | 8.5 s | 7.3 s |
| Challenges to old claims that were open at the change of rules | 216 | 223 |
| Old claims rejected | 0 | 0 |
| Members whose statement at the old height has the same three CSV files, byte for byte | 12 of 12 | 12 of 12 |
| Exported old receipts that verify | 6 of 6 | 6 of 6 |
| New orders settled at the best quote | 298 of 298 | 298 of 298 |
| Wallets whose old seed file restores the gateway's balances | 12 of 12 | 12 of 12 |
| `vireo audit` from genesis | verified: 255 blocks, 955 trades | verified: 277 blocks, 956 trades |

The genesis file and the total of bonds were unchanged. The busiest client had 57 and 60 orders that did not trade, and each ended as a final failure.

The fixture `network-5b38156.tar.zst` now keeps such a network, with an open challenge, a cursor and a gateway's backup.

Nothing failed. The rate was low and the load average reached 345, so the runs say nothing about latency or about the time to migrate a large store.
