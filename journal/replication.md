# Replicated storage

## Problem

A gateway is one process on one disk. A lost disk forgets acknowledged orders, cancellations and FIX numbers, and a lost machine
stops its members' trading. `base/replication` stores a node's logs and files on three replicas, below `LogCommand`, so that a
takeover is an ordinary restart on an intact disk. It is not yet used by the gateway: the last section lists what remains.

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
| Threads | `storage` (sockets and Raft), `raft-log` and `applier`. A commit does not wake the applier. |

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

**Fencing.** A completion follows a commit, which depends on no clock. Other output is fenced 250 ms after the last request that a quorum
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
- An idle group takes 0.007 to 0.010 cores, or about half a core for 56 groups. That is ten heartbeats a second, as few as openraft allows with this election timeout.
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
- An operator who starts one replica alone while the other two run as a group has two groups until they meet. Only the settlement lease separates those.
- A snapshot holds every log, so a large archive lengthens the recovery of an empty disk. It needs space beside the old data, and an interrupted one starts over.
- One write is limited to 128 MiB. One of tens of MiB delays the heartbeats, and can cause an election.
- A standby's logs and files lag by up to a second.

## Remaining integration

1. **Driver.** Add the crate to `[workspace.dependencies]`, where `cargo deny` refuses it while unused. It depends on `vireo-runtime`, so the loop over sessions belongs in the gateway, and
   the driver must accept entries, a log writer and a fence from its caller. Take the directory lock, start one `Storage`, and run the body of `run_node_with_services` once for each session. Replace `Log::open` by
   `Session::read_log`, and `start_log_thread` by `Session::open_writer`. Drop the core, the front ends, the endpoint and the workers at `wait_until_ended`, and call
   `mark_active` when the core is ready. Keep polling `wait_for_session` for a storage error. `Storage::stop` blocks, and belongs after SIGTERM.
2. **Fencing.** Hold output that follows no completion while `is_fenced`. Precede each register write by a completion or by `commit_writes`.
3. **Lease.** Pass `get_holder_id` to `hold_lease`. Treat `StartKind::Restart` as every start is treated today.
4. **Logs.** List `log`, `fix`, `decisions` (segments of 4 MiB) and `auctions` (`Retention::Newest`, with its present segment size). Their writers lose their
   threads. Scan the archive after `wait_until_readable`. Run `check_log_segments` and the migrations in the session; nothing else may open these logs for writing,
   which includes `abandon_open_orders` and the FIX restore once `raft/` exists.
5. **Files.** List `venues.json`, `market-updates.json`, `changes.json` and `ledger-header.json`, and write them with `write_file`. Each replica needs its own path for each.
   `MarketStore::save_market` blocks, so it must wait for the callback or become a completion.
   **`venues.json` needs more.** It lies outside the data directory, so that a lost or older one cannot bring back an excluded venue. A listed file follows the group's history, so after
   the loss of all three disks it is the founder's, which may lag. Give the lists a version, and keep the newest in a register or in a second, unlisted file.
6. **Outcomes.** Append a variant to `Operation`, and one to `SnapshotItem` for the store's files. Puts are idempotent, so the store needs no truncation: only a flush in
   `Streams::sync_logs`, and a directory in the installation's steps. Give the core a read handle through the session.
7. **Configuration.** Add the index, the addresses and a replica port to `config.toml`, the ceremony and `network up`. Add a command for `StartMode::Alone`, which must not be a stored setting.
8. **Operations.** Show `Status` in the monitor, also on a standby, and let a rolling restart wait for three `voters` and three `current_replicas` on the leader.
   Compare the replicas' `members.json`. Add `openraft=error` to `DEFAULT_LOG_FILTER`. A backup must omit `raft/` and `superseded-*/`. Restoring one needs both peers empty, or a start alone.
9. **Documents.** The crate table of `docs/architecture.md`, the promise, the limits above and a runbook.
10. **Measure** the CPU time of the `full` profile with the release build, and a takeover with a real gateway.
