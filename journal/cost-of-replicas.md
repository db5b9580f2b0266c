# The cost of three replicas

## Problem

Three replicas had raised the gateways' CPU time from 2.1 to 3.75 ms a trade at 2,500/s, and takeovers at that rate had left 1 to 3% of the
orders on time. Neither had been profiled.

All runs here are of `full`, on 32 virtual Xeon cores with IFMA, and of release builds without LTO. **Each ran once,** and the host's speed varied by
about 15%, so only adjacent runs compare.

## Where the time went

At 2,500/s, before any change, the gateways took 3.1 of 9.0 ms a trade:

| Threads of all 168 replicas | Cores | What they do |
| --- | --- | --- |
| Cores of the active replicas | 3.4 | 17% curve arithmetic, 12% kernel, and the rest flat |
| `storage` | 1.3 | 84% user time, flat over openraft's tasks and tokio's channels |
| `raft-log` | 0.32 | Half of it is `fdatasync` |
| `applier` | 0.06 | |

A commit cost about 0.85 ms across its three replicas, and there were about 2,000 a second: each gateway committed as often as its interval
allowed. **So the number of commits is what counts.** The second write of each entry and the standbys' applying, which were the suspects, are 4%
of the replicas' CPU time. They do matter on a shared disk, where each logged byte is written six times.

| Logged bytes a trade, at 800/s for 12 s on `2x8x4` | Changes | Checkpoints | Decisions or archive |
| --- | --- | --- | --- |
| Dealers | 3,208 | 1,499 | 463 |
| Clients | 410 | 875 | 712 |

## Changes

| Change | Reason |
| --- | --- |
| Entries are 5 to 50 ms apart, and verification jobs 2 to 24 ms, in place of 20 and 8 ms. The maximum applies from half of the CPU pressure on. | With a linear scale, a quiet dealer still synced 48 times a second at 2,500/s. It now syncs 34 times. |
| Under CPU pressure, only the follower that answers first gets each entry at once. The other gets a batch every 100 ms. | It saves up to a third of a commit's messages and syncs. A stall of the first follower delays commits by that interval, so without pressure it is 0. |
| The decisions' log joins the next commit, and each entry restarts the timer for writes without a completion. | They added up to 7 and 10 commits a second to a busy gateway. |
| An empty delta of the failures' register is not logged. | An idle gateway commits once a second, not twice. |
| Heartbeats are 140 ms apart, not 100. Elections start after 500 to 600 ms, not 450 to 600, and the fence is at 270 ms. | Heartbeats were 0.45 of an idle network's 1.84 cores. |
| An idle applier sleeps until an entry arrives, and a standby parses `members.json` only after a change. | 1,680 wake-ups a second, and 0.07 cores |

**The changes were not measured one by one,** and other stages changed at the same time. Two adjacent runs at 2,500/s, for 14 s with a window of 3 s:

| | `fabc5773`, one replica | Three replicas |
| --- | --- | --- |
| CPU a trade, ms: all, gateways | 7.97, 1.66 | 5.99, 2.16 |
| Cores: `storage`, `raft-log`, `applier` | | 1.17, 0.40, 0.16 |
| Idle cores | 1.11 | 1.64 |
| A gateway's peak memory, MB | 168 | 216 |
| Other load, cores | 1.6 | 1.0 |

The second follower's interval was then a fixed 100 ms. **The replicas' own threads take 1.7 cores, as they did at first,** when the interval was a fixed 20 ms and the
network slower. With the linear scale they took 2.5 and 3.0 cores in two other runs. The gateways' gain is in their cores.

## Takeovers under load

| Build and scenario, at 2,500/s | On time | Longest gap between acknowledgements | Unplanned elections |
| --- | --- | --- | --- |
| Before; five faults in 36 s | 97.0% | 793 ms | 0 |
| The same on 20 cores, which were saturated; other programs ran beside it | 68.4% | 928 ms | 0 |
| After; `scenarios/full/takeovers.toml`, ten faults in 64 s; other programs ran beside it | 93.9% | 1,202 ms | 0 |

In the last run all 160,000 orders settled at the best quote, and the reference checker passed with `--max-miss-share 0`. Each late order
started within 3 s of a fault. A successor was active 0.2 to 0.55 s after its election.

**The earlier collapse did not reproduce.** A shortage of CPU time caused no election, and the backlog of a takeover drained in about 5 s. A slow disk
does not delay heartbeats either, since openraft answers them without waiting for later entries. The admission window that had been suspected no longer exists: see
[admission](admission.md). The earlier machine lacked IFMA, and had missed the deadline for 35 to 52% of the orders without any fault.

## Not done

- **Taking a commit off an order's path.** There are three in series: the order, the response and the funding, or 90 ms between sites that are 30 ms apart. Each
  message binds its member, so each must be on two disks before it leaves. The order's commit overlaps its signing. A follower that forwarded the message itself
  would save half a round trip each, but would need the gateway's connections.
- **Not writing superseded generations to the applied log.** It would save up to 28 of the gateways' 65 KB a trade. But backups read that log, and would lag by 30 s.
- **Checkpoints without the open quotes,** which the log already holds. It would save about a tenth of the bytes, by estimate.
- **More frequent checkpoints,** for a shorter catch-up after a takeover between sites. They are already a third or more of the logged bytes. A standby that follows the ledger
  would remove the catch-up, at the price of verifying each receipt three times.

## The fixes that followed

`312cf5e5` against `e853a41e`, on `full` at 2,500 orders/s with default settings, on one machine that ran nothing else. Three alternating runs each. A `*` marks over 3% of
stolen CPU, which is no timing result. Neither run is long enough to show a rate.

| Workload | Figure | Before | After |
| --- | --- | --- | --- |
| Sample, 30 s | On time, % | 99.999, 100, 0.3* | 99.999, 99.999, 99.97* |
| | CPU per trade, ms | 8.2, 8.5, 14.6* | 8.0, 8.3, 8.6* |
| `sellout`, 15 s | On time, % | 98.4, 98.3, 98.3 | 98.3, 0.03*, 98.3 |
| | CPU per trade, ms | 8.2, 8.4, 7.6 | 8.4, 72*, 8.4 |

Both checkers passed all six runs of the sample, and the reference checker those of `sellout`. **With 26 to 49% stolen, both builds collapse:** p50 was 10 s and 115 s, and the CPU per trade grew.
