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

## First independent review

The reviewer is a model that wrote none of the code. It listed the promises (P1 to P11, S1 to S3, trading within the fault bounds,
and the best quote), wrote `scenarios/overlapping-faults.toml` with a new seed, and ran a release build of `a2d1d0b` on one
32-core machine:

```console
$ vireo workload generate w --rate 2500 --seconds 40 --seed 730219 --proven-fraction 0.1 --dual-path-fraction 0.05
$ cp scenarios/overlapping-faults.toml w/scenario.toml
$ timeout -s INT SECONDS vireo replay w --output out --profile full
$ vireo check out
```

**The schedule did not finish then;** [the second review](#second-independent-review) completed it. It was run twice, unchanged, and both runs were interrupted to stay within the review's 5 minutes on the
machine. `vireo check` found no violation in either partial record. The independent script needs a finished replay, so it was not run, and
closing balances were not compared.

| | run 1 | run 2 |
| --- | --- | --- |
| other work on the machine | the whole test suite | 26% of the CPU at the start |
| load average at the end | 741 | 679 |
| time from the first order to the interruption | about 120 s | 85 s |
| longest time without a certified block | over 96 s | 13.6 s |
| orders with a trade on the ledger, of 100,000 | 3,249 | 34,556 |
| receipts that clients held, each in at least 13 logs | 3,251 | 53,658 |
| settled claims; most claims pending | 0; 2,939 | 19,938; 15,740 |
| orders with executed instructions of two venues, each settled at most once | 138 | 10,897, of which 2,927 with different notes |
| challenges on the ledger | 0 | 0 |

So the runs support P1 to P4, P6, P7, P9 to P11, S3, and P8 for files, under faults and overload together. They say nothing of P5, S1 or S2.
The first flood landed no challenge, which was not traced, and no claim reached the second flood's age on ledger time while it lasted.

### Failures

- **Trading did not go on.** In both runs the last block before the stall came within 4 s of the first order, before the first fault;
  the faults may have prolonged it. The machine could not carry the rate: minutes later, a profiled benchmark without faults sustained
  1,467/s of 2,500/s offered. ([Separate machines](separate-machines.md) do carry it, under other faults.) But the stall is worse than the shortfall. Views
  took 1.2 to 3 s against a fixed timeout of 1.1 s that never grows, and voters refused proposals that they read over 1,350 ms late.
  Meanwhile gateways repeated attempts, which adds load: in run 2, 11,323 of 36,993 quoted orders were quoted again by the same
  dealer, and 27,599 had a second instruction refused. In run 1 the two wiped nodes abstained for 85 s, since nothing was finalized,
  which put the second half of the schedule beyond the bound.
  Run 2 was making about 2 blocks a second at its end. Whether either would have drained is unknown.
- **1,361 of the 34,055 trades that clients saw in run 2 missed the best quote,** 432 of them among the 4,973 orders of the first 2 s. A
  script compared the history with the workload, using the independent checker's arithmetic. Every price and cash amount was that of the winner's
  quote, and within the limit.

  | count | the better dealer's quote |
  | --- | --- |
  | 1,265 | was acknowledged by its gateway over 1 s after the order's acceptance or first request; mostly the busiest dealer's |
  | 73 | was on time in one attempt of several; the winning attempt was not identified |
  | 21 | was the busiest dealer's, acknowledged after 0.70 to 0.88 s. A gateway reports `sent` before it signs, so it probably arrived late; the venue logs no arrival times |
  | 2 | waited for a free note |

- **47 tradable orders ended as `no_trade`.** In the five that were read, only the busiest dealer was within the limit, and its gateway lagged
  by up to several seconds. A gateway gives up after the third disrupted auction.
- **Dealers declined 12 requests as `insufficient`** in a workload that funds every order. Each was a repeated attempt, and each order settled.

No client observed a short window: the least of 19,708 was 21.1 s.

### Test changes

| change | as strict? | reason |
| --- | --- | --- |
| `recover_from_a_checkpoint` finds the checkpoint anywhere (`b69a99c`) | nearly; accepted | The old assertion depended on the simulated disk's random pruning. Recovery stops at the last checkpoint, so the same code runs. The test no longer proves that the checkpoint suffices without the entries before it, or that the gateway prunes. |
| The oracle counts certificates served to watchers (`f832b0e`) | yes | Only production decision cores send them, and the decision's path is checked. As with those sent to instruction nodes, the signatures are not. |
| The oracle excuses a watcher's loss on a forged claim (`3292d58`) | no; accepted | A forged claim needs three corrupt signers. One that is defended without a certificate still fails when it settles. `is_forged && is_certified` would be the exact condition. |
| The timestamp test follows `MAX_TIMESTAMP_AGE_MS` (`b48971c`, `fd85639`) | the test is; the rule is not | Both sides of the boundary are still tested to the millisecond, but no test pins the value, which went from 500 to 1,350 ms. See below. |
| The checker excuses lost bonds beyond a venue's bound (`fb98db0`) | no; too broad | It has done so since its first commit, and S2 promises nothing there. But the excuse covers the whole run, covers the venue's bonds too, and is triggered by instruction faults, although watchers ask only decision members. So `kill-all` and `lose-witnesses` cannot fail S2 in `vireo check`. The independent script still catches a venue's loss, but not a watcher's, such as the 3,620 untraced ones on separate machines. |
| Pinned store digests changed (`befda57`, `412b17f`) | yes | The comparison is still exact. Only `befda57` kept the version, and `412b17f` then raised it to 2, so older disks are refused. |

`412b17f` also lets one damaged log entry make up to 29 of 60 blocks unreadable in `replay_only_the_tail_and_report_older_damage_when_it_is_read`,
where it was exactly one. That follows from the format, but the test does not compare the readable blocks with their originals.

**Five lying leaders can shorten a window in real time.** This is reasoning; it was not run. They hold timestamps back until one can stamp the accepting
block 1,350 ms in the past, and a later one stamps the settling block 500 ms ahead. Between the votes on those blocks, a 20 s window then lasts
18.15 s, where it was 19 s. The gain does not accumulate, since ledger time never advances faster than timestamps. Apart from that allowance, five
consecutive leaders can keep a block from being finalized, and so hide its claims, for about 5.5 s, of which correct leaders make up 850 ms.
A watcher needs about 5 s, so the default window has room and P4 holds as worded. A window of a few seconds has none, and the genesis accepts any from 1 ms.

## Honest claims challenged after a power loss

Run 5 of `separate-machines.md` lost 3,620 challenge bonds. Its logs were not read again: these causes come from the code, and core tests reproduce the first two.

- A gateway logged verified claims without a sync, and a dealer's gateway has almost nothing else to sync. A power loss therefore made it verify every pending claim again.
- It challenged after 8 requests (4 s), or after 2 (1 s) for a claim in the second half of its window. Requests to a venue that was still down counted.
- It sent no request after those, so a venue that had restarted was never asked. Decision nodes serve requests as soon as their log is loaded, and dials back off for at most 500 ms.

Verified claims are now synced (at most two syncs a second by default; the cost under load was not measured), requests continue, and the challenge waits for half the window.
The latest safe time is 9 s before the deadline, but in a long window a short outage of the gateway would then let a false claim settle.
A certified decision with another outcome does not trigger an earlier challenge: a takeover can certify one order twice, so it proves nothing.

`vireo check` now limits each excuse to the claim's own decision committee or gateways, and to the claim's own time.

After both changes, `scenarios/run.sh` passed `kill-all` (6,000 orders), `lose-witnesses` (3,000) and `false-claims` (100 of 100
rejected) on the `small` profile, with the three running at once. The other scenarios and the `full` profile were not repeated.

## After the review

| finding | cause | change |
| --- | --- | --- |
| The ledger stalls on starved CPUs | fixed timeouts | they [grow with the views](consensus.md#timeouts-under-overload) |
| Clients see short windows | a cap on holds, holds on the wall clock, and starved readers | the first two are [fixed](claim-windows.md#without-a-cap) |
| Windows of a few seconds are accepted | | the ceremony [refuses them](claim-windows.md#the-shortest-safe-window) |
| A wiped gateway challenges old claims after 1 s | requests to a venue that was down counted | with fewer than 5 decision nodes connected, it waits for half of the remaining time. A longer outage still costs the bonds: the alternative is to let a false claim settle. |
| A few accounts fill the lane for challenges | memory was charged to connections, which are free | each bond account has a quota, charged after verification, and an account that holds nothing is always admitted |
| A leader repeats an ancestor's submission | it skipped finalized ancestors, trusting a mempool that had not seen them: they were still missing, or had been found in the same step | it omits what it admitted before a missing block, and updates the mempool first. Only the first case has a test. |
| The first flood of `overlapping-faults` landed nothing | probably the stall: the challenger waits until it has read up to its estimate of ledger time, and the flood ended first. Without a stall it challenged 50%. | a flood lasts until it has considered the claims of its duration |
| The second flood challenged 0 of its 1,030 claims on `small` | it lasts 12 s and challenges at an age of 17 s, so it reached only older claims | the same; it now challenges 49% |
| `settle_after_every_member_restarts_without_state` failed once | see below | none |

That test is deterministic, and passed 20 of 20 runs. Of 300 other simulation seeds one failed: the test restarted a prover just after its batch
had executed, and the next member, which had yet to read that block, correctly took the batch over. The trades settled once, but the test counts
provers. Any change of an encoding moves the schedule, so the reported failure was either this or the 300 ms wait that `0ed403f` fixed. Its output was not kept.

The three loosened tests are strict again:

- `recover_from_a_checkpoint` applies every permitted pruning, requires the log to start with the checkpoint, and recovers from that. It fails if the gateway does not prune.
- The store's test damages each entry of a segment in turn. Exactly that entry's block and the blocks that name it as a source must fail, and all others must equal
  their originals. "Exactly one" no longer describes the format, in which blocks copy from earlier entries.
- The oracle excuses a watcher's loss only on a claim that is forged and certified. Seeds 0 to 999 pass.

Every wire message is fuzzed, and a test fails if a new one is not. `CertificateRequest` and `StatusRequest` were missing too. Of the disk formats, the
ledger log, the submission log, proofs and snapshot chunks are fuzzed. The others are plain derived decoders, and are not.

### Scenarios after these changes

One at a time, on `small`, with a development build of `81d5dc2`. Benchmarks of `full` at a higher priority overlapped about half of the runs.
`vireo check` found no violation in any. **Three failed the independent script,** all with `settled_before_window`, and were not repeated.

| scenario | result |
| --- | --- |
| `partition-5-11`, `partition-8-8`, `kill-gateways`, `kill-settlement`, `wipe-five`, `clock-skew`, `lose-witnesses`, `dual-path-same-notes`, `dual-path-different-notes` | passed |
| `paused-proposers` | passed |
| `rollback` | **failed:** 14 windows were short, the least 19.43 s at clients and nodes alike. |
| `kill-all` | **failed:** 562 were short at a starved gateway. None was under 19.84 s at the median node. |
| `partition-coordinators` | **failed:** 13 were short, the least 19.74 s, or 19.85 s at the median node, under a benchmark. An earlier run was void, because its directory was deleted by mistake. |
| `wipe-gateways`, `false-claims`, `every-fault`, `dual-path-partitioned` | not run on this build. They passed on one without the last change to holds, as did `rollback`, `kill-all` and a copy of `overlapping-faults` at 100 orders/s. |

`kill-settlement` failed once on that earlier build, under a benchmark, with 426 windows as short as 19.27 s at the client. Its nodes logged no times.

**`rollback` showed a defect.** The claims had held timestamps, about 700 ms old, and were accepted while five nodes were down. One block
closed all their windows without a hold. Its leader was not identified, but a node that was down has no record of those windows, and voters do not check a hold.
Since `ebc7892` a voter delays its vote, by at most 750 ms, until its own holds on the windows that a block closes have ended.

## Second independent review

Another model that wrote none of the code checked P1 to P11, S1 to S3, trading within the fault bounds and the best quote. It wrote the
schedules in `scenarios/full/`, with new seeds, before any run, except `partition-8-8-open-challenges`. **Every run below used a release build of `3353858`,**
on one 32-core machine, with the steps of `scenarios/run.sh`. Each schedule was checked once. A run's checkers ran at the lowest priority while the next one started.

### The full profile at 2,500 orders/s

`vireo check` passed 8 of 9 runs. The independent script passed 3 of 9. No run lost a receipt, settled an order twice, or had a wrong
price, cash amount or closing balance, and no venue lost an honest bond. The script counts order lines.

| schedule | orders | `vireo check` | independent script | figures |
| --- | --- | --- | --- | --- |
| `overlapping-faults` | 100,000 | passed | **26 short windows,** the least 19.745 s | 43,137 challenges, all answered within 3.6 s; longest gap in receipts 1.1 s |
| `full/lose-disks` | 137,500 | passed | passed | 247,344 receipts, each in 16 logs; 65 blocks during the 5/11 partition; longest gap 1.8 s |
| `full/kill-everything` | 100,000 | passed | **1,711 short windows,** the least 18.1 s; **89 worse winners, 5 missing trades** | 219,556 receipts, each in 16 logs; 9,981 challenges, all answered within 14.9 s |
| `full/paused-proposers` | 100,000 | passed | passed | 100,000 challenges, all answered within 3.2 s; 51,267 claims pending; 98.7% on time |
| `full/dual-path-partitioned` | 70,000 | passed | **526 short windows,** the least 19.60 s | 29,646 orders with executed instructions of two venues: 28,076 with the same notes, 18,636 sent during a partition |
| `full/dual-path-different-notes` | 55,000 | **S2: watchers lost 21 bonds** | **573 short windows,** the least 19.23 s | 21,220 such orders, 5,930 with different notes of both parties |
| `full/false-claims` | 130,000 | passed | **1,001 short windows,** the least 19.44 s, besides the expected forfeits | 200 of 200 false claims rejected; total bonds unchanged |
| `full/partition-8-8` | 40,000 | passed | passed | no block for 120 s; 32,035 challenges, all answered, but none was open on the ledger during the halt |
| `full/partition-8-8-open-challenges` | 30,000 | passed | **68 short windows,** the least 19.63 s | no block for 120 s; 3,286 challenges open throughout, all answered |

The script excuses a worse quote during a fault and for 5 s after it. Counting those too, 0.06% of the orders of `overlapping-faults` missed the best
quote or did not trade, 1.0% in `kill-everything` and 1.7% in `dual-path-different-notes`. In the other runs only the falsely claimed orders did.

### The small profile

Up to three ran at once, the first three during the halt of `full/partition-8-8`.

| schedule | orders | `vireo check` | independent script |
| --- | --- | --- | --- |
| `rollback`, `kill-all`, `partition-coordinators` | 8,000; 6,000; 3,000 | passed | passed |
| `wipe-gateways`, `dual-path-partitioned` | 3,000; 15,000 | passed | passed |
| `false-claims`, `every-fault` | 5,000; 240 | passed | only the expected forfeits, of 100 and 3 false claims |

`vireo simulate` found no violation in seeds 20,000 to 20,799 and 30,000 to 31,199.

### Causes

All three are defects of the product, not of a test.

**Throughput collapses after every gateway restarts under load.** In `kill-everything` the ledger took about 370 trades/s from the restart at 28 s
until 66 s, although orders ended at 40 s. In `dual-path-different-notes` it took under 100/s from 6 s to 60 s. About 1,000 threads were runnable, and over 1,000
submissions of the first run expired before they were stored. Both runs drained in the end. Killing the 16 settlement nodes alone caused no collapse.
In a second, interrupted run of `dual-path-different-notes` under `perf`, decision members used 52% of the CPU, against 13 to 15% in other runs, led by
point decompression. The likely cause, which was not traced: restarted gateways resume all open orders at once, an escalated order reaches all seven members and is
admitted under overload, and takeovers then verify the same auctions again. In the one worse winner that was traced, the best dealer received its request 1.4 s after the others.

**A restarted watcher challenges honest claims of a slow venue.** A dealer's gateway restarted at 18.2 s without its match notices, caught up at 24.9 s, and
challenged 20 claims from 27.8 s on; another gateway challenged one. In the second half of a window two unanswered requests, or 1 s, suffice while five decision members are connected.
All seven were running, but starved by the collapse.

**Clients observe windows that are over 250 ms short.** On ledger time no window was short. Leaders make up for a late certificate only beyond an allowance of 150 to 400 ms, so the
first gateway to read the blocks of the flagged claims saw as little as 19.76 s, and typically 19.9 s. On the saturated machine other gateways read the accepting block 150 to 500 ms later,
and seconds later during a collapse, but read the settling block promptly once the load had ended. A smaller allowance would reduce the counts, but cannot cover a late reader. One block of `overlapping-faults`, which the script
excuses because of a fault, had 19.68 s even at the first gateway.

### Fixes, and their runs

Commit `6d7003f` has four changes. The author of the changes repeated the runs, not the reviewer.

- A gateway that resumes with a backlog, after a restart or a stall, starts with a window of 64 attempts instead of up to 2,048.
- A decision member takes over no auction while a proposal has waited 200 ms for its workers.
- A watcher challenges before half of the remaining time only after five members have answered that they signed no such decision.
- A window's allowance follows the delay at the time at which it closes, not at which it opened.

| schedule | `vireo check` | independent script | trades/s while the backlog drained |
| --- | --- | --- | --- |
| `overlapping-faults` | passed | passed | |
| `full/dual-path-different-notes` | passed; no claim was challenged | 120 short windows | about 2,100, against under 100 |
| `full/kill-everything` | passed | 3,075 short windows, 13 worse winners, 29 missing trades | about 2,300, against 370 |

The changes were not measured one by one. `vireo simulate` found no violation in seeds 100,000 to 109,999 on that commit.

Two failures remain, both on a saturated machine after an outage beyond the fault bounds. Gateways that read an accepting block late observe a short
window. Holding back their settlement reports would pass the script and give nobody more time to challenge, so it was not done. And while a backlog
saturates the machine, some quotes miss their auctions; these runs' misses were not traced.

### Not shown by the review

- 10,000 orders with different notes through the venues' own processes. The best run had 5,930; the test in `cli/tests/paths.rs` was not repeated.
- That refunds are spent on real processes. `vireo check` opens them and the balances agree, but it does not count their spends. A gateway test does spend one.
- 10,000 simulation seeds on this commit, and P8 for traffic and memory, which only the test suite covers.

### Test changes since `d19fd21`

| change | as strict? | reason |
| --- | --- | --- |
| The store's damage test (`d39e0ff`) | stricter | It damages entry after entry and compares every readable block with its original. It takes the set of affected blocks from the codec's own `list_sources`, so it no longer bounds how many blocks one entry can affect. It skips the segment's last entry. |
| The checkpoint test (`d39e0ff`) | stricter | It prunes first, and requires the log to start with the checkpoint. |
| The simulator's excuse (`d39e0ff`) | stricter | `is_forged && is_certified` is the exact condition. |
| Floods finish their claims (`0aef504`) | stricter | A flood challenges every claim that it did before, and more. Its invalid challenges last longer too. |
| The admission tests (`0dee22d`) | yes, for a new rule | The 5% tolerance and the 700 ms cases are unchanged, and a test of overload is new. The case of a slow ledger on a fast network (base latency 3 s) was replaced by one with a long round trip, since the target no longer follows the base latency. Nothing tests the former now. |
| Claim windows (`dfe8a5e`), format snapshots (`189bd60`), shared test setup (`4f4c006`) | yes | The boundaries are still exact and the digests equal. `give_whole_windows_while_consensus_runs_ahead_of_certification` allows 400 ms, where the independent script allows 250. |
