# The replay driver

**Problem.** One process plays every client and every dealer's pricing engine, on the machine that it measures. At 5,000
orders/s it must stay under 0.3 ms of CPU a trade, keep its schedule, and hold memory only for open orders.

## Decisions

- **One task owns all state,** and each call is a future in one set. There is no task or lock for each order, and calls
  that start together share a message.
- **Files are written by their own threads** through a bounded queue, because the nodes' syncs share the disk.
- **A header is verified and recorded once,** and a receipt is a Merkle path to it.
- **Dealers subscribe without receipts,** and a request, its quote and the reply are one history entry. Their provisional
  events are not recorded.
- **An overloaded order is repeated with exponential backoff,** and its latency still counts from its own time.
- **A deposit's id is a hash of its content,** and order ids are the workload's. Replaying twice on one network therefore
  deposits and trades once, which the tests use.

## Measurements

Development profile, on a 32-core machine shared with builds. The network could not yet carry 5,000/s, so those rows use a
throwaway mock of 56 gateways over the real transport. It flushed events every 2 ms and signed real certificates.

| run | load average | replay CPU, ms a trade | send lag p99, ms | peak MiB |
| --- | --- | --- | --- | --- |
| real `small` network, 300/s for 20 s | 66 | 0.93 | 8.6 | 90 |
| mock, 5,000/s for 40 s, 2 workers | 30 | 0.256 | 2.1 | 175 |
| the same under `perf` | 188 | 0.250 | 10.3 | 173 |
| three runs at once: 2 workers | 222 | 0.203 | 21 | 276 |
| 1 worker | 222 | 0.175 | 40 | 361 |
| no worker | 222 | 0.178 | 527 | 451 |

The last three runs were starved of CPU and fell behind, which enlarges batches, so their costs are not comparable with the
others. They show only that one thread for everything loses the schedule first. Two workers stay.

The connections' workers take 56% of the CPU, the driver 39% and the file writers 4%; the kernel is 31% of the total. So
the cost follows the number of messages rather than trades, and JSON is not the limit. The history takes 5.9 KB a trade.

## What failed

With the machine overloaded, an independent checker reported 39 of 800 claims as settled before their window. On ledger time
a deadline counts from the accepting block's timestamp. The client sees that block one consensus latency later, and sees the
settling block after another, possibly shorter, latency. The checker allows 250 ms between the two. Deriving `accepted_ms`
from the header would hide a real loss of time for challengers, so the replay reports what it observed.

## Steps that follow the CPU pressure

A connection thread slept until 3 ms after the start of each step, whatever the load. An order passes those threads four times, so that added to the latency of an idle
machine. The thread now blocks on its sockets without pressure, and its steps grow to 8 ms at full pressure. A replay without a history no longer builds the records either.

One run each of 9 s, with the same nodes (`e5ee161a`, profile `2x40x16`) and only the driver exchanged. Tests and another network ran beside them, so **none is a timing result.**

| rate | driver | its CPU, ms a trade | p50 proven / claim, ms |
| --- | --- | --- | --- |
| 100/s | fixed steps; by pressure | 1.74; 1.57 | 87 / 142; 61 / 90 |
| 2,500/s | the same | 0.231; 0.203 | 213 / 288; 260 / 348 |

The steps can explain at most about 10 ms of those differences in latency. What remains of the driver's CPU time is a flat profile: no symbol but `malloc` and `memmove` has over 2%.
