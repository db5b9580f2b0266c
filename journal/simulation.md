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

## Dishonest members and old disks

The oracles for P12, P13 and P15 were written from the promises, apart from the product's fixes. The oracle ranks a package with its own
arithmetic. Truncating a log does not give every old disk, because it cannot bring back pruned entries, so each gateway's disk is copied
in every step in which it changes. On the fixed product, 400 seeds found four more faults.

| seed | report | cause |
| --- | --- | --- |
| 5 | A dealer was told `expired` for a quote that had traded. | Its gateway restarted, and a venue asked again after the trade. |
| 143 | An order with three honest quotes expired. | A dealer that had traded once won six attempts on spent notes, which outlasted the order. |
| 261 | A quote left after the kill switch was acknowledged. | Its signing job was slower than the switch's sync. |
| 296 | The second best quote won. | The best dealer's split was ordered after its trade. It had not yet traded through that gateway, so one refusal excluded it. |

Three reports were errors of the oracle. It took a gateway's own split of a payment's amount for a second application of a member's split.
It expected a repeated id to be recognized after a false claim had destroyed its memo. It expected an order to outlast a halt that was
longer than its lifetime.

Broken builds are patches, because a Cargo feature would put each fault into the product's source, one flag from a release. The first
patch for P13 reported provisional failures as final. The simulator caught it, but a replay with two halts of 11 s had no failure at all,
so `vireo check` is tested with a status that misstates the cash. A replay repeats no id on other terms; only the simulator does.

## Ten failures with those oracles

Each seed was diagnosed on `59285d7`, and passes there with the fixes. The oracle and the workload did not change.

| seeds | report | cause | change |
| --- | --- | --- | --- |
| 1702, 3473, 4643 | A traded quote was reported as `expired`. | The dealer's gateway forgot a request when its quotes expired. The order lasted longer and was repeated, so the dealer was asked again. | The gateway declines the latest 65,536 such requests. |
| 6879 | A deadline moved. | A cancellation's event showed the deadline of an unsynced order, which a crash then lost. | An event has no deadline until the order is synced. |
| 4849, 6864, 7790 | An order expired after healing. | Batches that had expired in a halt kept their turns, so a lying prover's turn looked equally slow and lasted up to 10 s. When they closed, their durations raised the timeout to 10 s as well. | A turn ends when its orders expire, and then gives no sample. |
| 4627 | An order expired. | Two lying provers had consecutive turns during a pause of 2 s and two gaps between blocks. The second then got a penalty, which applied only to new turns. | A penalty also shortens open turns. |
| 815, 4719 | An order expired. | A short-lived quote won, and expired before a block included it. Provers and leaders drop such a trade without an event, so the client waited 7 s. | Decision members report it when the client escalates, and the client starts another attempt. |

The first idea for the last fault was to submit the expired trade, so that the ledger would refuse it. Admission rejects an expired batch, so
there would still be no event. A timer in the gateway was rejected too, because under overload it would repeat every order in flight.

Enough consecutive faults can still outlast a lifetime of 10 s: each lying prover costs 1.5 s of ledger time, and five faulty leaders about 2 s.

The oracle has three allowances, which were reviewed apart from their author:

| allowance | assessment |
| --- | --- |
| `Expired` for a short lifetime, after a settlement fault of 2.5 s, or in a seed that can lose quotes | It was wider than its cause, and the last case is now a restart of the client's gateway. It still follows from the plan, so it also covers a fault that halts nothing or misses the order. |
| A conflict on an order's own terms after a forged trade and a lost disk | Sound. It needs a venue beyond the fault bound, and the terms may then exist nowhere. |
| A failure's reason changes after a lost disk | The ledger has no record of a failure, so the reason cannot be recovered. The order must still never trade. |

### The second run of 10,000 seeds

Seven seeds failed on `413bd33`. Each fix is in the product, and the oracle is unchanged.

| seeds | cause | fix |
| --- | --- | --- |
| 7315 | A restarted dealer's gateway called an answer late although its earlier quote had traded. | After a restart, `late` waits until the request has expired. |
| 9906 | The best dealer was excluded after two refusals, apparently for outputs of its pending splits. | A repeated quote waits for its inputs. |
| 7235 | An order left out its only eligible dealer and ended `no_trade`. | That dealer is asked once more if the quote timeout and 2.5 s remain. A margin of 3.5 s failed this seed. |
| 6355, 9581, 4796 | A coordinator withheld a batch, so turns went to members that lacked it or started late. | A timed-out turn forwards the batch, and turns count from the proposal. |
| 3343 | Turns ended only on certified time, which an idle ledger advances every 500 ms. Two lying provers took 5 s instead of 3. | Turns use estimated time, for at most 600 ms past the latest header. |

Runs of 400 seeds had found none of these. On `a1ff057` only 3343 failed. Its fix changed the timing of other seeds, and on `693bc4d` **seeds 5591 and 8575
fail.** In both, the ledger refuses a dishonest dealer's winning quote two or three times, at a venue with two lying decision members and two lying provers, and the order's
10 s run out. Shortening one delay at a time only moves the failure. The attempts that one dealer can spoil, and what each costs behind lying members, need a common bound.

With a [default lifetime that is counted in attempts](order-deadlines.md#the-default-lifetime), seeds 0 to 9,999 pass, also with the narrower allowance for `Expired`. That was `a4c0bb8` with this change alone.
On `ae95718`, which also has the changes to lost quotes and restarts, **four seeds fail**, none by expiry:

| seeds | report | cause | change |
| --- | --- | --- | --- |
| 2192, 9368 | A dealer traded a request that was reported as `late`. | The oracle was wrong. The late answer was never signed. After a wipe, a lying client repeated the order, and the dealer was asked and answered again. A wiped gateway cannot recognize that request. | The oracle drops `late` when a restarted gateway asks again and no quote was sent before. |
| 7944 | A tradable order ended `no_trade`. | The only eligible dealer's gateway was five blocks behind, so it quoted twice from a stale wallet, and was left out. | A last attempt asks all dealers, up to 2 s after the latest refusal. This order had a lifetime of about 4 s, and now ends `expired`. |
| 2847 | A tradable two-path order ended `no_trade`. | The venue with the quotes completed no trade. The paused one asked late and got only declines, and its result counted. | A two-path no-match that takes longer than the quote timeout is repeated. |

On `0a700fb`, with those changes, only seed 6229 of the 10,000 failed: the second best quote won. Three cancellations after a match had excluded a correct client
at the best dealer, just before their first trade. A first trade now ends such an exclusion. Without that trade the exclusion is intended, and the oracle does not model it.
On `dca4b21`, **seeds 0 to 9,999 pass**.

### Seeds 10,000 to 19,999

No seed failed on `ca144956`. On `31d5ac87` only **seed 14867** did: the ledger refused a correct dealer's best quote twice, and the order went on without it (P12).
A settlement node was paused, and the dealer's first split took 600 ms to reach the ledger. A temporary trace of the dealer's inputs and splits showed:

| virtual ms | event |
| --- | --- |
| 4,823 | The first quote spends an output of a stored split, and is refused. |
| 5,142 | The dealer starts another split, which is stored at 5,242. The repeated quote waits for its input. |
| 5,538 | The wait ends at 40% of the quote timeout, and the quote is signed on a note that is not on the ledger. |
| about 5,560 | The gateway learns that the ledger has not applied a split. |

The first guess, that the second split was only late, was half right: a stored split can also fail, so the quote must be able to select other notes.
A quote that follows a collision now selects again every 10 ms until its inputs are on the ledger, up to the quote timeout. In this seed it is sent after 640 ms, on another note, and wins.
The same wait covers a case that the seed does not show: a quote could share the inputs of a split that was not stored yet. Each case has a test that fails without the wait.

Two options were not built. A wait beyond the quote timeout would use the venue's extension budget and let short quotes expire, which counts like a refusal.
A longer wait after a lost quote would let the time of a no-match result depend on an amount that was never matched. A split that outlasts the quote timeout can still cause a second refusal.

## Comparing views

Two histories differ in every digest, so their bytes cannot be compared, and sizes alone would miss a plaintext number. A view therefore
keeps each short field of a message's encoding, and replaces each long one with the index of its first appearance. Four harmless
differences had to be removed from the runs:

| difference | remedy |
| --- | --- |
| A deposit shuffles its outputs by its terms, so equal notes have other indexes. | Each note has its own deposit and amount. |
| Unrelated timers reorder messages within a millisecond, which changes the nodes that a reader prefers. | Messages are delivered in the order of their keys. |
| A gateway's linger adds 0 or 15 ms, by the phase of its polls. | Messages are delivered every 20 ms. |
| The prover differs from batch to batch. | A view names only its venue. |

Listing what a reader can ask showed that a proof of absence returned the neighbouring leaf, and so any account's record count. The
comparisons then showed the counterparty's record count in a receipt, and the match of an order on notes that do not exist.

The simulator has no CPU contention and no configuration changes. The bugs that need a starved process were found by the
[fault runs](fault-runs.md).
