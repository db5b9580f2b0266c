# The speed of the member interfaces

**Targets.** One gateway takes 2,500 orders/s through REST and through FIX, each adding under 5 ms at p99 to the native
client. A statement of 400,000 trades takes under 10 s. An audit verifies 20,000 trades/s on 32 cores.

Unless marked as release, figures are from the development profile (optimized, with debug assertions), on a 32-core
virtual machine whose CPUs and disk were shared with compilers. The measured processes had priority on the CPUs, but not
on the disk. The sections that say so used a release build on an idle machine.

## Order latency

`vireo bench-api --rounds 1 --seconds 7` starts a sandbox for each API, and offers 2,500 orders/s open loop, with Poisson
arrivals. Latency runs from the time at which an order is due to its durable acknowledgement.

**Wrong guess: compare one run of each API.** The first three runs had a p99 of 70 (native), 45 (REST) and 145 ms (FIX),
so the noise between runs was ten times the target. Each run now has a probe: a second member of the same gateway sends
250 more orders a second through the native API. "Added" is the API's percentile minus the probe's.

| API | Load average | Settled of 17,649 | p50 ms | p99 ms | Added p50 | Added p99 |
| --- | --- | --- | --- | --- | --- | --- |
| native | 193 | all | 17.6 | 142.1 | 0.1 | -0.6 |
| REST | 16 | all | 15.2 | 66.5 | -1.2 | -1.7 |
| REST | 17 | all | 14.5 | 62.1 | -1.1 | 3.1 |
| REST | 135 | all | 16.3 | 99.5 | -0.8 | 8.9 |
| REST | 233 | all | 16.3 | 115.4 | -1.1 | -0.9 |
| FIX | 16 | all | 18.1 | 82.3 | 1.8 | 14.4 |
| FIX | 17 | all | 16.7 | 65.8 | 1.0 | 8.5 |
| FIX | 135 | all | 22.0 | 86.6 | 5.6 | 5.7 |
| FIX | 193 | all | 24.3 | 89.2 | 8.0 | -2.9 |
| FIX | 233 | 13,918 | 274.8 | 1,598.5 | 189.8 | 970.7 |

REST meets the target in three runs of four. **FIX misses it** in four of five. The probe's p99 rests on its slowest 17
orders, so a difference of a few milliseconds is within its error. The benchmark does not tell a refused order from a
failed one; the FIX run that lost orders had a trade latency of 2 s, which is where a gateway refuses them as overloaded.

- **The median is two sleeps.** A busy core sleeps up to 8 ms between bursts, once before it reads an order and once
  before it sees the sync.
- **FIX adds two syncs of its own log,** one before the gateway sees the order and one before the acknowledgement leaves.
  Under load, `fdatasync` took 1.8 ms at the median and 10 ms at p99. The first sync could run beside the gateway's. That
  was not built: after a crash and a sequence reset, the session would not know such an order, and could not report
  its failure without also following the gateway's log of failures.
- **The tail of about 60 ms is common to all APIs.** The next section has its causes.
- **A cold gateway refuses orders.** Going from 0 to 2,750 orders/s at once, about 4% of the first 9 s did not settle.
  None is lost once 4 s of warm-up are left out, so the admission window's growth is the likely cause.

### The tail, and a second attempt at FIX

**FIX still missed the target.** Each row is one run of `vireo bench-api --rounds 1 --seconds 6 --api API`, in the order
of running; the four release rows in sequence are one command with `--rounds 2`. The first three ran for 7 s, without CPU
priority. "Idle" is the machine's idle CPU during the run, of which the hypervisor took another 2 to 8%. Other
compilers ran throughout, except in the two runs with 28% idle. "Before" also has timing probes, and lacks a few
unrelated commits.

| Build | API | Idle % | Settled | p50 ms | p99 ms | Added p50 | Added p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | FIX | | 17,055 of 17,649 | 44.5 | 327.8 | 18.5 | 156.6 |
| before, release | REST | 16 | all | 23.9 | 135.1 | 0.3 | -42.0 |
| before, release | FIX | | all | 37.9 | 171.1 | 14.1 | 7.9 |
| before, release | FIX | 19 | all | 31.3 | 135.1 | 11.6 | 26.9 |
| before, release | REST | | all | 19.5 | 71.3 | 0.2 | -30.3 |
| before, release | FIX | | all | 31.9 | 121.6 | 11.9 | 37.4 |
| before, release | REST | | all | 23.3 | 94.8 | -0.2 | -1.5 |
| before | FIX | 26 | all | 39.9 | 207.8 | 14.2 | 17.1 |
| after | FIX | 13 | all | 32.1 | 103.2 | 10.6 | 12.5 |
| before | FIX | 16 | all | 32.6 | 135.5 | 11.9 | 31.0 |
| after | FIX | 16 | all | 35.3 | 178.8 | 12.3 | 70.9 |
| before | FIX | 28 | all | 29.3 | 115.7 | 10.2 | 0.8 |
| after | FIX | 28 | all | 29.0 | 98.0 | 8.6 | -4.4 |
| before, release | FIX | 2 | 12,724 of 15,149 | 44.4 | 411.0 | 14.2 | 254.9 |
| before, release | REST | 2 | 11,921 of 15,149 | 24.6 | 136.8 | -0.1 | -34.1 |
| after, with the first sync overlapped | FIX | 14 | all | 35.4 | 138.0 | 8.7 | 5.8 |

REST's "added p99" of -42 to -1.5 ms shows the error of that column, so FIX's two values under 5 ms prove nothing. The
median is the reliable figure: REST adds nothing, and FIX adds 9 to 12 ms. No release build of the changes below was
measured.

**Wrong guess: checkpoints are the tail.** They are its smaller part. The probes timed 7 s of each of the three
alternating "before" runs:

| Step | Thread | Count | Duration, ms |
| --- | --- | --- | --- |
| Handling a ledger response with a block's receipts | core | 57 to 59 | median 19 to 22, longest 53 to 81 |
| Encoding a checkpoint of 8 to 12 MB | core | 2 | 26 to 49 |
| Writing and syncing it | gateway log | 2 | 47 to 96 |
| Handling a burst of FIX inputs, where that took over 1 ms | acceptor | 97 to 110 | median 3 to 4, longest 16 to 25 |
| Writing and syncing a group of FIX entries | FIX log | 2,400 to 3,250 | median 0.8 to 1.0, p99 8 to 14 |

The FIX log's thread is busy about two thirds of the time, so each of an order's two syncs usually also waits for the
previous one. "After" has two changes:

- **A checkpoint is appended in parts** of 256 KiB, each after the sync of the previous one, between the later changes.
- **The acceptor reports 32 events in a burst,** and reads orders and replies between bursts.

Each bounds a measured stall, but their end-to-end gain is within the noise: p99 fell in two pairs of runs and rose in
one. They were not measured apart.

**Tried and dropped: submitting an order before the FIX log's sync** (`is_order` set to false in `Context::start_call`).
In one run FIX still added 8.7 ms at the median. It also gives up the final report of an order that fails after a crash
and a sequence reset.

### Meeting the target

Release builds on an idle 32-core AMD EPYC without AVX-512 ran `vireo bench-api --rounds 1 --seconds 12 --api fix,rest`
alternately, three times each. Every order settled. "After" (`0cfcf10`) has three changes:

- **FIX acknowledges after one sync:** [fix-session.md](fix-session.md).
- **Ledger updates are applied in slices of 64,** and the driver polls the sockets between them. Workers were not used:
  a slice needs no hand-over, and a quiet gateway's block is one slice.
- **A worker encodes the checkpoint** from shared, copy-on-write state. Ledger updates wait for it, so nothing is copied,
  and orders do not. Receipts are therefore still delayed by the encoding.

| Build | API | p50 ms | p99 ms | Added p50 | Added p99 |
| --- | --- | --- | --- | --- | --- |
| before (`0c18122`) | FIX | 19.8, 18.3, 18.9 | 76.7, 59.6, 65.3 | 3.7, 3.1, 3.8 | 20.6, 6.4, 12.1 |
| after | FIX | 8.5, 8.5, 8.6 | 37.7, 41.9, 41.0 | -5.2, -5.1, -5.3 | -2.8, -1.7, 0.4 |
| before | REST | 14.6, 14.5, 14.7 | 49.6, 48.0, 57.1 | -0.6, -0.4, -0.7 | -1.9, -0.5, -2.1 |
| after | REST | 13.6, 13.2, 13.3 | 44.2, 46.0, 40.5 | -0.2, -0.4, -0.3 | -0.9, 0.0, -4.3 |

REST does not use the first change, so its rows are the gain of the other two, which were not measured apart: 1.3 ms at the
median and about 5 ms at p99. FIX beats the native client because it passes through the core, and its sleep, once.
**The fill is still later than the native client's,** by 5.8 to 8.6 ms of 480 at the median, and by 5 to 16 ms at p99,
where REST's -7 to 10 ms shows the error.

**Wrong guess: the core's stalls were most of the tail.** p99 is still 40 ms. Timing probes in two later runs of 22 s:

| Step | Median ms | p99 ms | Longest ms | Count over 10 ms |
| --- | --- | --- | --- | --- |
| Verifying a ledger response | under 0.1 | 4.3, 4.7 | 8.7, 7.1 | 0, 0 |
| Applying a slice | 1.0, 1.2 | 7.4, 7.6 | 29, 19 | 10, 8 |
| A sync of the gateway's log | 0.6, 0.6 | 9.9, 11.4 | 35, 34 | 30, 33 |
| A sync of the FIX log | 0.3, 0.3 | 5.3, 5.1 | 36, 43 | 41, 36 |

Slow syncs take 3% of the time, which is enough to set p99. Both logs have about as many, although FIX syncs five times as
often, which points to the disk that 50 processes share.

**Quiet gateways cost the same.** `vireo bench --profile 2x40x16 --rate 1000 --seconds 12 --challenge-window-ms 2000`
charged its 56 gateways 3.03, 2.93 and 2.87 ms a trade before the last two changes, and 2.94, 2.91 and 2.88 after.

**The rate is near this machine's limit.** In three runs during which the host withheld 40 to 110 CPU-seconds, trade latency
passed 1 s, 10 to 17% of the FIX orders and up to 8% of the REST orders did not settle, and FIX added 0.6, 4.2 and 18.2 ms
at p99.

### Signing on worker threads

The client gateway's core thread was at 100% of a CPU, and about half of its samples were the curve arithmetic of an
attempt's commitments and signature. These now run on workers, beside the sync that the attempt waits for anyway.

| Signing | Load average | Native p50 ms | REST p50 ms | Probe p50 ms beside REST |
| --- | --- | --- | --- | --- |
| on the core's thread | 65 | 26.0 | 22.7 | 36.8 |
| on workers | 62 | 17.4 | 17.4 | 17.9 |

That is one run of each, eight minutes apart, with other changes between the two builds.

## Statements

**Wrong guess: time the builder on receipts in memory.** That left out the largest cost. A day has 288,000 blocks, so
almost every trade brings its own certificate of 11 signatures, which are over half of the command's 73 s of CPU.

A real network needs that day to produce those blocks. `scripts/bench-statement.sh`, now `bench-history.sh`, therefore generates 400,000 claims
in 288,228 blocks into one production store, serves it from 16 TLS endpoints, and times the real `vireo statement`:
download, verification, opening, reconciliation and 450 MB of files.

| Version | Load average | Seconds |
| --- | --- | --- |
| One subscription, verified on one thread | | not run |
| 32 readers, each with every 32nd page of 2,048 receipts | 74 | 11.2, 10.9, 12.3 |
| Also opening the next chunk while one is applied, and freeing receipts on another thread | 68 | 8.9, 9.2, 9.1 |
| The same | 26 | 8.5, 9.1, 9.3 |

What remains is sequential: applying events to the wallet's maps, and then writing each file on one thread. On a real
network (`scripts/bench-audit.sh 16`), a dealer's 36,046 trades in about 200 blocks took 1.0 to 1.1 s in six runs.

A release build on the idle machine took 8.6, 9.2 and 8.5 s.

A statement used to read the account's whole history, so the second day would have taken twice as long. It can now start
from a checkpoint of the previous one. Reading and writing a checkpoint of this size was not timed.

## Audits

`scripts/bench-audit.sh 16` trades 40,000 orders at 2,500/s on 49 processes, exports the history and audits it.

| History | Trades/s |
| --- | --- |
| 188 MB, with 746 payments | 34,669, 29,891, 29,160 |
| 214 MB, with 1,571 payments, on a later build | 27,924, 26,684, 28,181 |

A release build on the idle machine without AVX-512 audited 22,300 to 23,700 trades/s, and 19,917 to 22,143 on another
occasion, when the host withheld CPU in two runs of three.

**Tried and dropped: verifying several 16 MiB chunks at once** (`58c8803`). The guess was that cores idle at the end of each
chunk. It gave 20,010 to 23,119 trades/s, alternating with the figures above. An audit keeps about 8 cores busy, so the
limit is probably its sequential execution.

Proofs and certificates are shared by the trades of a batch and a block. The history of a quiet day has more of both
for each trade, so it audits fewer trades a second. That case was not measured.
