# Warm takeovers

## Problem

A successor read the ledger again from its last checkpoint. On [four sites](where-the-time-goes.md) that took up to 6 s, and the backlog 10 s more.
A profile of `full` on one machine at 4,000 orders/s, with four active replicas killed at once, showed two causes:

| Busiest dealer's successor | ms |
| --- | --- |
| Reading and decoding the log, and restoring its quotes | 450 |
| Reading, verifying, opening and applying the events, with the core idle half of the time | 1,070 |
| Expiring the restored quotes, and reporting the pending trades | 150 |

**The successor was active 2.3 s after the kill, but orders took 5 to 6 s.** A venue repeats all its open requests when a gateway connects, and then only 16 a second.
The successor kept the last 1,024 of them while it caught up, so the others waited until their auctions were repeated. Nobody had suspected that limit.

## Options

| Option | Result |
| --- | --- |
| A standby follows the ledger | Not built: settlement nodes serve, and gateways verify, each receipt three times |
| Checkpoints every 2 s | Not built: a checkpoint holds the whole wallet, however few events it adds |
| The log holds the events or the wallets' deltas | Not built: about 1.6 KB more a trade, which is written six times |
| The successor quotes before it has caught up | Not built: the award follows within a round trip, and needs the wallet |
| The standbys get the verified events in memory (chosen) | No commit and no sync. Whatever is missing is read from the ledger, as before. |

**A replica that restarted at once won every election,** in 20 of 20 rounds of the cache's test, and it alone had no cache. It now leaves the first 900 ms to two running peers.

## What remained

One run of `full` at 2,500 orders/s killed or paused an active replica six times, with two test runs beside it. 97.3% of its orders were on time.

| Step | ms | Change |
| --- | --- | --- |
| Election | 530 to 560 | After a closed connection it starts when the lease ends, at 315 ms. A silent leader keeps its election timeout, since it may only be slow. |
| Start of a client's gateway | 143 to 230 | None |
| Start of the busiest dealer's | 216 to 352 | The changes are decoded beside the checkpoint. The slowest start took 150 ms for the log, 50 for handshakes, 120 for cached events and 30 to expire quotes, with no hot function. |
| Idle after the start | about 200 | Orders and event polls had been refused with a retry hint of 250 ms. The successor now holds them for up to 1 s. |

With those changes, the same run had 99.75% on time and a longest latency of 1.2 s instead of 2.0 s. An election took about 310 ms after a kill, and a start 157 to 285 ms.
It also had other changes of the trading path, so only the election's gain, of 250 ms, is known by itself. Its build asked earlier for the header with which restored orders resume. That was dropped, since its test also passed without it.

On four sites 30 ms apart, a start takes 330 to 490 ms at 2,500 orders/s. Eight round trips precede it: three for the dial, one for the lease, and four to read and rewrite the registers.
With a site cut off, 99.36% were on time from 3 s after the cut, and none took over 2.7 s beyond its window. About 0.25% were late before the cut too, which was not traced.
Skipping the registers was not built, since they show whether a process outside the group has run.

**One machine cannot test a site's loss at 5,000 orders/s.** Many orders were late before the cut. The successors were active within 1.6 s, but the backlog remained to the end, and 1.3% were on time from 3 s after the cut.
Gateways refused 108,505 calls, instruction members cast 83 votes against leaders, and coordinators abandoned 62 batches after 6 s or more. A guess for the last: with five members left, one objection prevents a certificate, but it takes three to drop an auction.
That run preceded the [dealer windows](dealer-windows.md). All 130,000 orders settled at the best quote.
