# Fault runs on real processes

Each run is `scenarios/run.sh scenarios/NAME.toml`: 49 processes, the optimized dev profile, 100 to 250 orders/s. It runs `vireo
check`, and an independent script that recomputes every price and balance and compares the times that clients observed. The
machine had 32 cores and a load average of 50 to 340 from other work, so no latency here is a measurement of the product.

## Results

`vireo check` found no violation in any run after the event order was fixed. The table has each scenario's last run.

| scenario | fault | figures |
| --- | --- | --- |
| `wipe-five` | 5 settlement nodes wiped, then 5 others killed | 8,000 orders; 13,647 receipts held by clients, each in all 16 logs at the end |
| `kill-settlement` | all 16 killed, twice | 6,000 orders; 10,217 receipts, each in 16 logs |
| `kill-all` | all 49 killed | 6,000 orders; 12,587 receipts; 830 challenges, all answered within 12.3 s |
| `kill-all`, `--profile full`, 500/s | all 243 killed | 10,000 orders; 20,413 receipts, each in 16 logs; 1,203 challenges, no forfeit by a venue, but 37 by watchers |
| `partition-5-11` | 20 s | 160 blocks meanwhile, and no certificate that a client held then had a minority signer; 6,000 orders settled |
| `partition-8-8` | 120 s | no block meanwhile; 2,108 challenges answered within 1.0 s of ledger time; no bond lost |
| `dual-path-partitioned` | a venue and 5 nodes cut off for 4 s of every 5 | 15,000 orders with executed instructions of both venues and the same notes, 12,006 of them sent during a partition; one receipt each |
| `dual-path-same-notes` | the same for 2.5 s of every 10 | 10,000 such orders |
| `dual-path-different-notes` | quorums paused, gateway killed | 10,000 such orders, of which only 451 also had a pair with different notes |
| `paused-proposers` | 2 + 2 members of each venue paused for 40 s | 7,597 challenges, all answered within 0.6 s |
| `lose-witnesses` | every instruction member killed, 2 decision members wiped | 2,108 challenges, answered from the decision members' disks within 18.2 s |
| `false-claims` | 3 corrupt signers in each venue | 100 false claims, all challenged by watchers and rejected; bonds total 7,710,000,000 before and after |
| `kill-gateways`, `wipe-gateways` | 8 kills; 2 wipes and a rollback | 6,000 and 3,000 orders, none lost or repeated |
| `clock-skew`, `rollback`, `partition-coordinators` | see the files | 6,000, 8,000 and 3,000 orders settled |

A gateway reuses its notes for a second attempt whenever it can, so different notes needed a test that signs both attempts itself:
`VIREO_TEST_ROUND_COUNT=40 cargo test -p vireo-cli --test paths -- --nocapture`. The ledger executed both venues' instructions for
10,000 orders with no note in common, while five nodes lagged, and settled each once. The venues' own processes take no part in it.

## Bugs that the runs found

- **A settled order became pending again** after a gateway restart. The first guess was a stale settlement node, and that hole was
  real, but the history showed both events coming from one gateway process. The API client forwarded the reply to a resubmitted
  order ahead of older events that it had yet to poll.
- **A worse quote won after a stall.** A decision member that woke up late ran its timers before reading the quotes in its sockets.
  Its clock now leaves out its own stalls.
- **Claim windows looked short,** and starved voters refused correct blocks: see [claim windows](claim-windows.md).

Reading the code for the same promises found two ways for one member to let a false claim settle. It could fill every node's read
queue with requests for old records, or the challenge lane's memory with valid duplicates. Readers now share time fairly, and each
known client has a reserve for disputes. Both have unit tests; neither attack was run on real processes.

## Failures that remain

The independent script fails when processes are starved. It has two such rules: a client must observe the whole window, within 250 ms,
and the best quote must win outside a fault. These runs failed them, with `vireo check` clean:

| scenario | load average | short windows | worse winners | after which fixes |
| --- | --- | --- | --- | --- |
| `clock-skew` | 70 to 125 | 0 | 13 | none |
| `dual-path-different-notes` | 85 to 115 | 33 | 0 | ledger-time deadlines |
| `partition-8-8` | 50 to 70 | 0 | 10 | the same |
| `kill-settlement` | 80 to 140 | 29 | 40, and 9 orders without a trade | the same |
| `dual-path-different-notes` | 120 to 145 | 123 | 0 | all that concern these rules |
| `kill-all`, `full` | 115 to 340 | 110 | 73 | the same |
| `kill-all` | 240 to 340 | 242 | 18 | the same |
| `rollback` | 190 to 240 | 0 | 25 | the same |
| `wipe-gateways` | 190 | 394 | 24 | the same |

The last four small scenarios passed in the final round, at a load of 65 to 170. No fix between the two rounds concerns these rules, so
that shows only that they depend on load. The full profile was run once. In the short windows that were traced, the gateway
received several blocks at once, up to 780 ms after their timestamps. In the traced auctions before the stall fix, one dealer gateway lagged
the other by 0.2 to 1.1 s. The worse winners after that fix were not traced.

The 37 watchers' bonds were lost while 243 starved processes restarted. A watcher challenges a claim whose decision nobody has served
for 4 s, or for 1 s in the second half of the window, and the venues then defended those claims. Waiting longer would trade that
loss against the time that a challenge has to reach the ledger.

## Funding

30,000 holdings are 61,418 notes, and took 55 s of CPU and 580 MB of disk over all processes. At that rate the 479,200 notes of 150,000
holdings take 430 s of CPU, or 13 s on 32 idle cores, and 4.5 GB. That size was not run.
