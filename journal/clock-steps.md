# Steps of the system clock

**Problem.** The `clock_skew` fault changed only the clock that stamps blocks. A review that stepped `CLOCK_REALTIME` itself found three faults:

- One node that stepped by +600 s and back stayed out of consensus, and reported ready.
- Six nodes that stepped by 15 s halted the ledger for 28 s.
- After all clocks had been 11 hours ahead, ledger time advanced by 1 ms a block, and would have done so for 11 hours.

`crates/cli/tests/clock_steps.rs` now steps real processes under libfaketime, with the monotonic clock left alone. With release 0.1, two of its
four tests failed at a timeout of 45 s, and in the other two a claim with a 5 s window had not settled when the run was ended after 74 s. Each now takes 12 to 35 s in all.

## Libraries

The rate limiters and timers of commonware's network read the runtime's clock, which was the system's. They now get the monotonic context that Simplex
already had. That alone would have made things worse: the handshake compares the two sides' timestamps, so a node that started on a wrong clock would
never connect again. The handshake now accepts any timestamp. Its timestamps only limit replays, and a replayed first message cannot complete a handshake,
since the third confirms a key from both sides' fresh ephemeral keys. The transport uses raw keys without validity periods, and Tokio's timers are monotonic.

## Some clocks step

| option | result |
| --- | --- |
| Only the fix above | The ledger still halts for as long as six clocks are wrong. |
| Use the median of the peers' clocks | A report that waited in a queue looks like a slow clock, so overload would move every clock back. |
| Accept a timestamp by either the new or the earlier clock | The six still propose their own time. Their views time out, and six slow views raise every timeout 32-fold. |
| **Ignore a step until a quorum agrees with it** (chosen) | The node keeps its earlier time on the monotonic clock, and loses no view. |

The first three were rejected by reasoning, and not built. In the chosen one, peers only select between two of the node's own readings, so the node behaves like one
whose clock stepped later. It sends no message unless a step has happened. The `clock_skew` fault bypasses the filter, since it models a lying node.

## All clocks step back

A block's timestamp had to exceed its parent's. Keeping that rule with a permanent offset would have restored ledger time, but left every later receipt 11 hours
wrong. A timestamp may now return to the clock, in a block that adds no ledger time.

The danger is a pair of lying leaders that step back and then forward, which gains up to 1 s each time. A voter accepts a timestamp that leads its clock by at most
500 ms, and a rewind only from a parent that leads it by over 1,000 ms. The quorums of the two blocks share a correct voter, whose own clock must therefore have stepped back.
A unit test lets five consecutive liars choose the extreme timestamps. Its first bound, 1 s gained for each real step, was wrong for forward steps: liars can also
backdate the block that crosses the step, as they always could, and gained 1.9 s in all.

Timestamps in the history are now monotonic only while at most five clocks are wrong. `vireo check` still reports a rewind.

## Readiness

The first version required a finalized vote within 10 s. That made every node unready during a halt, and failed two committee tests that use readiness to tell an
abstaining node from a voting one. A node is now unready if 32 blocks are certified without its vote, or if it hears from fewer than six peers, in which case the
ledger may be advancing without it.
