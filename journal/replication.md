# Replicated storage

## Problem

A gateway was one process on one disk. A lost disk forgot acknowledged orders, cancellations and FIX numbers, and a lost machine
stopped its members' trading. `base/replication` stores a node's logs and files on three replicas, below `LogCommand`, so that a
takeover is an ordinary restart on an intact disk. The last section describes how the gateway uses it.

## Shape

`Storage::wait_for_session` returns a `Session` whenever this replica may write. The caller reads its logs, rebuilds its state,
writes until the session ends, and starts over. With one replica the same calls write the logs directly, without Raft.

| Part | Decision |
| --- | --- |
| Raft | openraft 0.10.2, pinned, with our own borsh types on disk and on the wire |
| `raft/log-<id>/` | The only log that a commit syncs. Memory holds an index and the last 4 MiB. |
| State machine | The node's logs and files, in their present formats |
| `raft/applied` | The last applied entry and each log's end. A start truncates the logs to it, and applies the rest again. Prunes run only after it is written. |
| Snapshot | The segments and files themselves, in chunks of 1 MiB. One rename commits the installation, and a start completes it. |
| Threads | `storage` (sockets and Raft), `raft-log` and `applier`. A commit wakes the applier only after a pause. |

## Safety

**An empty or older disk.** Plain Raft assumes that a voter remembers its log and its vote. A replica cannot tell an intact disk from
an older one, so every start runs the protocol of `group/recovery.rs`. Each entry that it helped to commit, and each vote that it
granted, is also on a peer. It therefore waits for both peers, takes their highest vote, and votes for nobody below their highest
entry until it has that entry itself.

**A lost site.** Needing both peers would stop the group at any restart while one site is gone. The leader makes a peer that is silent
for 5 s a learner, and then commits a marker that names the two voters. From then on every commit is on both, so one marked voter is
enough for a recovery. The marker's removal is committed, on both, before a promotion. An intact voter therefore never shows an outdated marker.
Only the peer's marker counts: a replica's own may be from an older disk.

**A start alone** begins a new *lineage* from one replica's disk, including the Raft entries that it does not know to be committed.
It is the only voter, under the same marker, and promotes the others one at a time. They move their data to `superseded-<time>/`.
Its next plain start needs its peers again, because that disk could be older than a group that has since grown.
Two lineages of which neither is a later forced one are never merged: the odd replica stops with an error.

**Fencing.** A completion follows a commit, which depends on no clock. Other output is fenced 270 ms after the last request that a quorum
acknowledged, and no replica votes within 300 ms of a leader's request or of its own start.

**The holder id** travels in every message and is on no disk. A session is a `Takeover` only if an earlier one under that id became
active, and no two replicas have since been recovering at once.

## Where this differs from the first design

| First design | Built | Reason |
| --- | --- | --- |
| The applier ignores a command of another term | Each write names its leader, and the next is submitted only once Raft has appended it | Openraft rejects writes while its lease has expired, and accepts later ones **in the same term**. A term check would let that gap through. The rejected write is repeated, so a stall of 300 ms costs no session. |
| A takeover is any start under the same holder id | Also the two conditions above | The first leader can fail before its checks. With two lost disks, a lagging survivor still has the id. |
| Only replica 0 converts | The first replica that has data | Data on replica 1 would have been moved aside for an empty group |
| A checkpoint each second, and 256 MiB of Raft log | Every 10 s or 16 MiB, and 64 MiB | A checkpoint syncs each log, a file and a directory, and only bounds a restart's replay. One machine runs 168 replicas. |
| Full auction segments follow a snapshot in the background | They are part of it | One mechanism. See the limits. |

## Cost

`cargo run -p vireo-replication --example measure_commit`, in the development profile (optimized, without LTO), on a 32-core virtual
machine with **a load average of 60 to 95 from other work, so these are no clean timing results**. One replica and three alternate,
three times each. The CPU time is that of all replicas together, and includes their idle work.

| Load | One replica: p50, ms | Three: p50, ms | Three: p99, ms | CPU per commit, µs: one, three |
| --- | --- | --- | --- | --- |
| 50/s of 1 KiB | 2.9, 3.9, 2.9 | 1.4, 1.6, 1.3 | 11 to 13 | 243 to 280, 1,358 to 1,450 |
| The same on tmpfs, where a sync is free | 0.08, 0.07, 0.07 | 0.84, 0.73, 0.91 | 5 to 8 | 55 to 80, 779 to 949 |
| 1,000/s of 4 KiB | 1.3, 4.7, 4.1 | 1.8, 1.3, 1.6 | 10 to 36 | 61 to 81, 521 to 601 |
| 50/s, `--round-trip-ms 30` | 0.5, 1.2, 0.8 | 33.7, 33.9, 34.0 | 39 to 40 | 211 to 259, 1,281 to 1,685 |
| 1,000/s, `--round-trip-ms 30` | 0.4, 0.4, 0.4 | 35.2, 35.2, 35.7 | 49 to 54 | 81 to 93, 337 to 359 |

- A bare `fdatasync` in a Python loop took 2.7 to 3.9 ms under the load of the first row, so one replica is at the floor. Three were often
  faster. That was not traced; a commit does wait only for the faster two of three syncs.
- The floor of three replicas is one round trip and one sync. The tmpfs row shows what comes on top: about 0.75 ms. The relays' timers add up to 2 ms
  to the last two rows.
- `strace` counted four messages and three syncs for each commit, which is the minimum. The remaining CPU profile is flat, across openraft's tasks and tokio's channels.
- **An entry costs about the same however many writes it holds,** so a caller should commit once for each round of work.
- An idle group takes 0.007 to 0.010 cores, or about half a core for 56 groups. That was with ten heartbeats a second. [A later change](cost-of-replicas.md) made them seven.
- From the leader's failure to the next acknowledgement, 10 times each: 426 to 602 ms after SIGKILL, 405 to 588 ms after SIGSTOP, and 18 to 61 ms after a clean stop.

Openraft announces each commit to both followers in an empty request. Those are dropped, which halves the messages; the next entry or heartbeat carries
the news. A write without a completion waits up to 100 ms to join a commit. Neither was measured by itself.

**Tried and dropped:** at least 2 ms between overlapping entries, to batch more. At 5,000 commits/s on tmpfs it changed the CPU time for each from 127, 132 and
106 µs to 125, 123 and 96. On the disk it went from 66, 109 and 107 to 87, 81 and 87. A limit of 16 uncommitted entries is simpler, and needs no timer.

## Tests

The replicas are processes behind relays that can hold traffic. Each rule was removed once, to see a test fail:

| Without | Result |
| --- | --- |
| The recovery protocol | A follower that returns empty, one that returns older, and a power loss with one older disk each lost **20 of 20** records that were on two disks |
| Only its raised vote and minimum entry | `elect_nobody_below_the_position_of_a_peer_that_stopped_after_its_answer` lost 20 |
| The marker | The test of a site loss never recovered |
| The Raft log's tail in a start alone | 20 records lost |
| The repeat of a rejected write; the truncation at a start | A gap or a repeat in a session's records |
| The wait for the commit | A deposed leader acknowledged 10 records that were lost |
| The fence; the transfer; the record of two recoveries at once | Their tests failed |

The tests found two bugs. A replica that learned of a forced lineage restarted its recovery, heard first from a marked peer of the old lineage,
rejoined that, and repeated this for ever. It now adopts the lineage at once, and no superseded peer draws it back. And a snapshot carried the segments
of deferred prunes, which its receiver then kept.

The process tests passed 40 runs of 40 at load averages of 15 to 115. With all of them on one core of a machine at a load of 110 to 190, replicas that needed a
snapshot were still without one after 90 s. The sender read each chunk on the applier's thread, behind its backlog, and gave the first step only 3 s. Both are changed, but
that was not shown to be the whole cause: the next runs met a load of 300 to 575, at which several tests under continuous load still failed or did not finish.
Their load is open loop and seals about 30 segments a second, so the applier probably falls behind on a saturated disk.

A kill does not drop unsynced pages, so no test shows that the syncs themselves are in the right order.

## Limits

- A start needs both peers, or a marked one. If a second replica restarts within 5 s of the loss of the first, the group waits for that one or for an operator.
- With two voters, commits stop while either is down.
- An operator who starts one replica alone while the other two run as a group out of its reach has two groups until they meet. Only the settlement lease separates those.
- A snapshot holds every log, so a large archive lengthens the recovery of an empty disk. It needs space beside the old data, and an interrupted one starts over.
- One write is limited to 128 MiB. One of tens of MiB delays the heartbeats, and can cause an election.
- A standby's logs and files lag by about 300 ms.

## The gateway on this storage

`gateway/src/node` starts one `Storage`, and builds a core, an endpoint and the front ends for each session, on runtimes that it then drops. One replica takes the same path.

| Question | Decision | Rejected |
| --- | --- | --- |
| What a fenced driver holds | All messages, and the lease's renewals. It still writes its log. | Holding only what follows no commit needs a mark on each message, and no commit completes meanwhile anyway. |
| Register writes | The register client releases each new value after a later commit. That is one more commit a second. | A stage in each register, which the controls and the credit had and the failures lacked |
| FIX rules against an older disk | They count from the last start that was no takeover. The holder carries a random *continuity* id and a lower bound on the uptime, and the FIX log marks its records with that id. | Skipping them at each takeover would forget a restart on a lost disk that came a second earlier. A stored start time would compare two hosts' clocks. |
| `venues.json` | It stays outside the replicated state, and has a revision. A copy in the data directory carries each change, and starting replicas exchange the outer file. | As a replicated file, an older Raft log would overwrite it, and a directory without write access would stop all three replicas. |
| `members.json` | A standby compares its digest with the active replica's, and reports a difference. | Refusing to take over would make a rolling change of a token impossible. |
| A port that is in use | The replica passes the session to a peer. | An exit, which would cost the quorum when a predecessor on the same host closes its port late |
| Admission | A takeover that is ready within 3 s starts its orders at once. | Credits, as after a restart: in the simulator, 28 of 80 orders had started where all 80 now have. |
| A start alone | It is refused on an empty disk, and while a peer with data answers. | Trusting the operator: one mistaken command moved a working group's data aside. |
| The applier's delay | 100 ms | 1 s: `trade disclose` reads the archive directly after a trade. |

### The takeover

`scenarios/takeovers.toml` kills, pauses, cuts off, wipes and rolls back the active replica of the busiest dealer and of the clients, at 200 orders/s on `small`. This is one run of a
development build with the gateway at `opt-level` 1, **at a load average of 40 to 90 from other work, so it is no clean timing result**.

| Step, in 10 takeovers | ms |
| --- | --- |
| From the session's start until the logs and files are read | 12 to 39 |
| From the session's start until the core is ready | 313 to 857, median 546 |
| The longest gap between two acknowledgements, with the election | 1,338 |

All 12,800 orders settled at the best quote, and `vireo check` and the reference checker found no violation. On an idle sandbox, a successor was ready 547 ms after SIGKILL, of which the election
took 416. The time to readiness did not grow with the log (195 to 2,202 entries), so it is mostly waiting: for the handshakes, the lease, a read and a write of the registers, and the ledger.
Those steps were not timed separately. A takeover could apply ledger events before its first register write, which would save about three round trips.

`bench-api --api fix` at 30 orders/s, with a pause and a wipe of the clients' active replica, had 23 of 140 orders rejected and a gap of 21.6 s under the rules of a restart. With the continuity, all 140
settled, and the longest gap was 613 ms.

### The full profile

Release builds of `b0d8e7dc`, before replication, and of `bb0218e6` alternated three times on an otherwise idle virtual AMD EPYC with 32 hardware threads and **without AVX-512 IFMA**.
Each row is one `vireo replay --profile full --discard-proofs` at 2,500 orders/s, in 243 processes with one replica and 355 with three. Rounds 1 to 3 have the seeds 7101 to 7103.
Latencies are net of the dealers' delay and of the window. CPU time includes the load driver. The gap is `longest_acknowledgement_gap_ms`, and steal is from `/proc/stat`.

| Load | Build | Round | Steal | On time | Proven p50, p99, ms | Claims p50, p99, ms | CPU a trade, ms: all, gateways | Gap, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Ample funds for 25 s, with a window of 5 s | Before | 1 | 6.5% | 57.6% | 634, 8,461 | 888, 8,526 | 9.77, 2.05 | |
| | | 2 | 0.1% | 99.997% | 383, 502 | 445, 571 | 10.01, 2.02 | |
| | | 3 | 0.1% | 100% | 379, 506 | 443, 581 | 10.09, 2.03 | |
| | One replica | 1 | 2.5% | 99.992% | 417, 698 | 500, 760 | 10.04, 2.09 | 58 |
| | | 2 | 0.1% | 99.997% | 374, 490 | 437, 559 | 10.02, 2.07 | 49 |
| | | 3 | 0.3% | 100% | 394, 545 | 459, 609 | 10.10, 2.08 | 48 |
| | Three | 1 | 19.7% | 0% | 17,721, 36,824 | 17,902, 36,880 | 18.60, 5.10 | 18,742 |
| | | 2 | 0.0% | 65.0% | 641, 1,465 | 873, 1,885 | 10.93, 3.77 | 113 |
| | | 3 | 0.9% | 48.3% | 816, 1,645 | 1,024, 1,858 | 10.90, 3.73 | 429 |
| The best dealer sells out, for 20 s | Before | 1 | 7.3% | 84.6% | 426, 4,593 | 654, 4,749 | 12.93, 2.01 | |
| | | 2 | 0.0% | 95.8% | 397, 930 | 487, 1,018 | 9.96, 1.66 | |
| | | 3 | 0.0% | 95.7% | 400, 924 | 487, 1,017 | 10.14, 1.70 | |
| | Three | 1 | 1.8% | 64.5% | 760, 2,040 | 835, 2,095 | 12.82, 3.30 | 539 |
| | | 2 | 0.0% | 88.6% | 452, 1,126 | 534, 1,212 | 11.85, 3.19 | 52 |
| | | 3 | 0.1% | 84.9% | 476, 1,224 | 556, 1,322 | 11.98, 3.22 | 63 |
| `scenarios/full/takeovers.toml` | Three | 1 | 2.2% | 1.3% | 14,020, 80,044 | 14,632, 82,102 | 18.29, 4.75 | 21,354 |
| | | 3 | 0.3% | 2.5% | 5,911, 69,967 | 6,303, 69,414 | 16.02, 3.98 | 8,196 |
| `scenarios/full/site-killed.toml` | Three | 2 | 0.0% | 1.2% | 2,148, 19,354 | 2,506, 20,345 | 12.55, 3.81 | 3,314 |

- One replica costs the gateways about 0.05 ms a trade, and **three cost 1.5 to 1.7 ms more**. With ample funds the processes then need 27 of the 32 cores, and p99 triples.
  That suggests saturation, but no profile was taken, and the 168 replicas also share one disk.
- The fault runs start from that overload, so **their gaps include queueing, and are not the time of a takeover alone**. `recovered_share` was 0% and 0.2% after the takeovers, and 0.7% after the site's loss.
- Every order with ample funds settled at the best quote, also under faults. In the sellout, 15.0% to 16.3% missed it or did not trade before replication, and 16.0% to 16.7% with three replicas.
- **Three runs failed the reference checker,** with `settled_before_window`: 963 and 5 of 160,000 orders in the takeover runs, and 64 of 62,500 in the run with 19.7% steal. That rule uses the client's clock,
  so the likely cause is the known issue of a gateway that reports a claim late. The orders were not traced, and `vireo check`, which uses ledger time, was not run.

### What the integration found

- The extra commit shifted the simulator's random sequence, and three tests that had passed by their seed failed. One answered the first request of *any* dealer. One paused the provers for exactly their
  leader's timeout, and passed for 4 of 16 seeds; at 1,400 ms it passes for all. The third was a bug, in 2 of 16 seeds: a venue that lost power just after a trade had not synced its certificate,
  and so kept no notice for a gateway that was down. A member now syncs a certificate if a client's gateway is disconnected.
- All replicas run the same code, so they are no defence against a panic that an input causes. The takeover test met one: an overflow at the first FIX Logon.

### Limits

- A successor must catch up with the ledger before it acknowledges an order, so a takeover during a halt ends with the halt.
- It reports no `lost` for a quote that its predecessor sent, only `expired`, and gives an unanswered request a new id. Both are as after a restart.
- Open orders keep their leases, so an outage of the whole group that outlasts one expires them.
- If another process on the key has taken the lease, the group's holder id stays refused until all three replicas are stopped at once.
- [The cost of three replicas](cost-of-replicas.md) has the profile of these runs' load, and takeovers at 2,500 orders/s with spare cores.
