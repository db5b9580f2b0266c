# Decision certificates

## The problem

Seven members must certify each auction with five signatures, at about 1.2 ms of CPU a trade for the whole
committee. Two members may pause, lose their disks or lie, the coordinator among them, and an order in flight should
still be certified at the best quote within about 1 s. Members share no clock. A slow dealer and an overloaded
machine both look like a dead coordinator, and must not be treated as one.

## How it was measured

The seven cores ran in the simulator of `crates/decision/tests/committee`, with a temporary wrapper that read the
thread's CPU clock around every core call and every job. The load was 840 bond orders at 420 a second, each with three
quotes after 10, 40 and 20 ms. Each row changes one thing, and lists three seeds. CPU is for all seven members, and
leaves out sockets and syncs. Latencies are simulated, with 1 to 3 ms a message or job and 1 to 5 ms a sync.

The build was the development profile, on a machine whose load average was 80 to 150. So the ratios are more reliable
than the absolute times.

## Batches and signers

| variant | CPU a trade (ms) | batches | order to notice, median / max (ms) | messages a trade |
| --- | --- | --- | --- | --- |
| **50 ms between batches, 4 others asked** | 1.24, 1.38, 1.39 | 41 | 87 / 114 | 5.2 |
| no interval, pipeline of 4 | 2.65, 2.70, 2.36 | 537 | 64 / 74 | 20.0 |
| 25 ms | 1.55, 1.60, 1.49 | 81 | 74 / 92 | 6.4 |
| 100 ms | 1.25, 1.27, 1.24 | 21 | 112 / 163 | 4.7 |
| all 6 others asked | 1.81, 1.87, 1.74 | 41 | 86 / 112 | 5.4 |
| each order and quote verified alone | 2.65, 2.92, 3.06 | 41 | 87 / 114 | 5.2 |

The chosen row misses the budget by 0.05 to 0.2 ms. About 85% of it is the five jobs that verify and derive. The
committee sends 25.7 KB a trade, and logs 509 bytes a trade on each of five disks.

- **Idle means no batch in the last 50 ms.** Proposing whenever the pipeline has room doubles the cost, because a
  healthy round takes only a few milliseconds.
- **The preferred four are those that signed last.** It needs no latency estimate, and a paused member delays only the
  batches that are already in flight, by the 80 ms after which the other two are asked.
- **The coordinator routes an order before it verifies it.** Only the checks without curve arithmetic run on arrival.
  The gateway is authenticated, so a bad signature harms only its own order. Every auction remembers which of its parts
  are verified, so a takeover, a split or a corrected outcome verifies only what is new.
- **The log holds decisions, witnesses and prices, not auctions.** A restarted member can defend claims and repeat
  notices. It cannot resend the batch, so it lets the order be certified again.

Not tried: skipping the funding openings of losing quotes, and letting the members verify while the coordinator does.

On real processes (`small`, development profile, load average about 100, one run each) sockets and syncs count too:

| orders a second for each venue | CPU a trade (ms) | peak memory of a member | order to notice, median / p99 (ms) |
| --- | --- | --- | --- |
| 420, for 40 s | 1.92 | 75 MiB | 52 / 251 |
| 100, for 15 s, every claim challenged, load average over 230 | 3.14 | 44 MiB | 139 / 582 |

In the first run one venue's coordinator used 10.3 s of CPU, each of its four signers 5.6 s, and the other two 0.3 s.
The coordinator's extra 0.28 ms a trade is not profiled; it handles every message of the dealers and sends every batch
eleven times. An earlier attempt at that run, at a load average over 200, did not finish in 200 s, and the cause was
not established.

## Timeouts without a shared clock

A member takes an auction's age from the client's gateway, never from the coordinator. Without an escalation it starts
its timer when it first sees the auction, and asks the dealers at that moment. That one rule also covers an empty or
old disk: such a member waits a whole timeout and collects its own quotes.

A member holds an early proposal and does not refuse it, since honest timers differ by milliseconds. It objects only
if the wait exceeds 60 ms. Then the coordinator splits the batch by who objects to what, so that one contested auction
delays no other. Two simpler designs were dropped before they were built:

- Rebuilding a batch at the first objection lets one liar stop every batch. A split now takes three objectors, or a
  batch that is still uncertified at its retry.
- Separate batches for timeouts would double the number of batches whenever a dealer is slow.

## Takeover

A watcher's timer starts when the auction could close, and runs for 100 ms plus 70 ms for each rank. The watcher then
asks for certificates, waits 50 ms, and proposes to all six.

| coordinator and its successor paused | order to notice (ms) |
| --- | --- |
| before the order arrives (the gateway escalates at 150 ms) | 502 |
| 5 to 55 ms after it was sent (the gateway escalates at 500 ms) | 810 to 813 |

Two liars who keep claiming progress and conclusions delay it to at most 1.2 s in the tests. Their claims cannot be
checked, so each kind is believed a bounded number of times: two postponements, and one claim of a conclusion.

**A slow dealer** makes the gateway escalate, so all seven members collect quotes, but they verify nothing extra. The two
members that did not sign cannot check a certificate, since a decision does not name its order. The coordinator
therefore lists the order digests beside it, as a hint that holds until the gateway escalates again.

| the best dealer takes 900 ms on every order | CPU a trade (ms) | messages a trade | proposals by other members |
| --- | --- | --- | --- |
| **with hints** | 1.48, 1.63, 1.64 | 33.3 | 0 |
| hints ignored | 2.26, 2.75, 2.33 | 48.0 | 330 |

**Overload** was simulated by jobs of 300 to 400 ms, with one seed. The coordinator refuses new orders as busy while a
closed auction has waited 500 ms, and admitted 434 to 449 of the 840. Two things keep the rest from being taken over,
and each is needed.

| variant | proposals by other members | CPU an offered order (ms) |
| --- | --- | --- |
| **both** | 0 | 0.90 |
| no postponement on signs of progress | 204 | 1.22 |
| timers not extended by the member's own verify and sync latency | 90 | 1.38 |

## A signer without the certificate

A signer syncs its witness before the certificate exists. If the coordinator fails between the two, the signer asks the
others for the certificate after 500 ms, and then every 2 s until the batch expires. A signer that lacks it too answers
with its signature. Ed25519 is deterministic, so five signers can assemble a certificate that no disk holds, and a
certificate needs no sync.

A lying coordinator can give the certificate to instruction nodes alone. Decision members then cannot defend the claim.
Its three instruction signers can, because each holds the certificate and the witness before it signs. They hold them
in memory only, so that case relies on one of the three not restarting within the windows.

## Known limits

- A coordinator that notifies gateways but withholds the batch from the instruction quorum delays each order until its
  gateway escalates again. Each member resends at most five batches a second.
- A lying member can make the others verify invalid proposals as fast as their workers allow. Memory is bounded for
  each coordinator, but CPU is not.
