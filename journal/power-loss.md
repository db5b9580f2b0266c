# The restart after a power loss

## Problem

On four sites at 5,000 orders/s, `b0d8e7dc` refused orders for 35 s after every machine had lost power for about 10 s. The aim was 10 s, and better 5 s.

## The timeline

Both columns are single runs of `full` on 40 machines in four sites, with a window of 20 s, refused orders dropped, and the loss at second 28.
**They are no clean comparison:** the host stole 13% in the first and 3% in the second. The second is a development build with the changes below,
the background prefault that was then dropped, other work on the ledger, and the earlier admission. Seconds count from the restart: minimum, median and maximum.

| Step | Before (`fc599e95`) | After | What it waits for, and its least time |
| --- | --- | --- | --- |
| Venue nodes run | 0.5 | 0.4 | Their logs, which hold one claim lifetime |
| A settlement node opens its ledger | 0.1, 1.4, 1.9 | 0.1, 0.1, 0.3 | `prefaulted_heap_bytes`, which only test networks set |
| It has replayed its log | 1.6, 3.0, 3.4 | 0.5, 1.2, 1.7 | Up to 100,000 trades since its checkpoint, whatever the rate. One start with 70,000 trades of history took 0.65 s of computing and 0.45 s of page faults. |
| It serves | 3.4 | 1.6 | The eleventh node, a handshake and one round trip |
| It votes | 3.6 | 2.0 | 400 ms for the remaining peers' reports |
| A gateway's session starts | 1.5, 2.4, 3.2 | 1.0, 1.9, 2.3 | Its Raft log, the recovery, a lease and an election: about 0.9 s without the log. It overlaps the ledger's replay. |
| **It has caught up** | **3.9, 6.3, 7.8** | **2.0, 2.8, 4.0** | The lease and the registers, about eight round trips, and the events since its checkpoint |
| The last refused order is due | 9.5 | 4.8, and 456 more from 9 to 11.8 | Admission, while the outage's orders drain |

The other figures are from one machine, on 8 or 16 CPUs beside compilers, with simulated sites. Sixteen replays then share those CPUs, so only the later steps are comparable.

## Changes

**Quiet gateways were ready last.** A checkpoint followed 4,000 events. A quiet gateway has each of them in another block, and a settlement node decodes and hashes
a whole block to prove one record. Its restart therefore read a span of the ledger that grew with the history, up to 4,000 blocks of 230 KB at this rate. The nodes' reading threads were 50% busy for 4 s.

| Option | Result |
| --- | --- |
| A cache of old blocks at each node | Not built: the span stays unbounded. |
| Loading blocks in parallel | Not built: a reader would take the threads that execute blocks. |
| Each record of such a block counts as a change | Not built: every gateway would write a checkpoint every 2 s. |
| A checkpoint also follows 70,000 records in the events' blocks, or one for each 20 bytes of the previous checkpoint (chosen) | That is about what a node keeps in memory. A busy gateway reaches its count of changes first. |

With 28 gateways after 50 s at 2,200 orders/s, the catch-up took 86 responses instead of 126, and ten gateways needed only one. Its duration did not fall in that pair of runs:
0.7 s from the registers' write in both, and the run with the change had a busier host. The extra checkpoints log at most 20 bytes for each ledger record at each gateway. Their cost was not measured.

**A starting gateway got each waiting call about ten times.** The native client sent all open calls again after each failed dial, and the transport kept 3 s of those copies.
With 20,000 waiting orders, the core spent an estimated 1.3 of its first 2.2 s on refusing calls. A disconnected client now only dials, and sends each call once when it connects.
The gateway's time from its built core to readiness fell from 1.32 to 0.85 s, in one pair of runs.

**A settlement node binds its port before it opens its ledger.** Its peers' dials then wait in the kernel's queue, and not in a backoff of up to 500 ms. Gateways had held their leases
0.3 to 0.65 s after the nodes served, and now hold them as the nodes begin to serve. A shorter backoff was not built, since thousands of links would also dial a lost site at that rate.

Together, on `small` at 1,500 orders/s in two pairs of runs, the first acknowledgement came after 4.3 and 5.5 s, against 6.4 and 6.3 s. Part of that is the varying time of the replays.
From the nodes' serving to the client gateway's readiness it took 1.2 and 1.1 s, against 1.7 and 1.6 s. **Refusals ended after 9.0 to 9.1 s in all four,** with the earlier admission.

## Tried and dropped

**Touching the heap on a background thread** is the commit "Touch a node's heap beside its start", which the next one reverts. It removed 1.3 s on separate machines, as the table shows, so **a test network without it starts that much later.** On `4x8x4` on one machine, builds with it
gave the first acknowledgement after 6.2 and 5.1 s, against 4.9 and 4.2 s without any of these changes. The replay then takes its own page faults, and probably also competes with 110 such threads,
since Linux groups each session's threads before it applies their niceness.

**Ending the interrupted view at once.** The first view after a restart always ran into its timeout of 750 ms. With an early expiry the nodes voted to nullify it within 15 ms, but the first block still came
0.75 to 0.8 s after the eleventh node had joined, against 0.8 to 1.7 s. That is within the spread. With exactly 11 voters, each view waits for the slowest.

**A wrong guess** was that the ledger's replay matters most. It does on one machine, and a network with few gateways hides the quiet ones' reads.

## What stands in the way

- **The outage's orders.** They arrive at once, and 14 s of them need 14 s × rate / (capacity − rate) to drain. Only [admission](admission.md) chooses between refusing and delaying them.
- **The ledger's replay,** 1 to 1.5 s on one thread. More frequent checkpoints would cost every trade.
- **The first block** follows the eleventh node's vote by 0.8 to 1.7 s. A node that finds 11 voting waits for a finalization, which protects against an older disk, so its turns as leader time out.
- **A client repeats each waiting call every 250 ms** while its gateway catches up, at about 3.5 µs of the core's time each. Only a successor holds such calls.
- **Claims from the last seconds before the loss are reported late,** so the reference checker found 230 short windows at the client before, and 582 after. On ledger time none lasted under 20,089 ms.
