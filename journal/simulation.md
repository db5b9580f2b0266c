# Seeded simulation

## Problem

Real-process fault runs take a minute each, cannot be repeated exactly, and have no lying settlement nodes. Rare interleavings
need thousands of runs, and a failure must come back on demand.

## Design

The production cores run on one thread and virtual time: replicas, ledgers, venues, gateways and the issuer, with real
signatures and proofs. Three things are models: Simplex (its contract with the replica, with votes as sets), the store, and the
sockets. So a seed says nothing about the consensus library's own handling of equivocation, or about the restart rules that read
its journal. `crates/settlement/tests/committee` and the scenarios cover the restarts.

A seed took 0.8 s of CPU. Any change to a core changes what a seed does, so a failing seed is replayed on its own commit.

## First run: 3 failures in 3,220 seeds

| seed | report | cause | change |
| --- | --- | --- | --- |
| 87 | A funded payment was refused. | It spent the outputs of a split that was stored but not yet ordered, and used its four attempts on them. | The gateway waits for the split. The seed then passes on its commit. |
| 1601 | A false claim settled. | The oracle was wrong. Five correct members had signed that outcome after a timeout, and completed its certificate among themselves. The oracle learned of certificates only on their way to instruction nodes. | It also reads those served to watchers. The seed then passes on its commit. |
| 1885 | A watcher lost a bond. | Three corrupt instruction members claimed an outcome that the committee had signed too, but whose certificate nobody served. The watcher challenged, a paused signer resumed, and the venue defended. | None is possible: a watcher cannot tell that claim from a false one. The oracle now excuses this loss for forged claims only, which are beyond the fault bound. |

Making stale nodes serve any old height, and reading balances with no height after a wipe, was added for another bug: a new client
took one node's old state as current. A client that holds no header now asks 11 nodes first.

## Second run: no failure in 10,000 seeds

`vireo simulate --seeds 0..10000 --threads 6` took 52 minutes at low priority on a busy 32-core machine.

| what happened | count |
| --- | --- |
| blocks; views nullified; notarized blocks abandoned | 669,286; 44,832; 35,258 |
| orders settled; rejected | 223,698; 4,910 |
| challenges; defended; rejected | 40,443; 35,501; 4,942 |
| second instructions refused | 58,000 |
| pauses; crashes; wipes; rollbacks; partitions | 20,118; 22,896; 18,126; 16,692; 3,403 |
| unsynced entries lost | 2,572 |
| equivocations; false header signatures; stale, incomplete or forged reads | 40,589; 198,397; 2,629,803 |
| conflicting instructions; false claims; forged trades; double spends | 10,122; 6,348; 21,543; 22,881 |
| wallets restored from their seeds | 50,000 |

That build preceded the mean allowance of claim windows, the decision members' stall handling, and the dispute reserves.
With those, seeds 10,000 to 10,999 had no failure either.

The simulator has no CPU contention and no configuration changes. The bugs that need a starved process were found by the
[fault runs](fault-runs.md).
