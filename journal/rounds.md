# Rounds and leaders

## Problem

Each order had its own messages and its own recovery: an `Opened`, a probe, an escalation to seven members, and at each member a timer for a certificate query and a takeover.
A slow dealer or a queue triggered all of it, so load made more load. At 2,300 trades/s the decision nodes used 1.9 ms of CPU a trade, 0.67 ms of it on their cores' threads.
`DecisionCore` had 63 methods in 8 files that imported each other.

## Who selects the leader

The rejected options were reasoned through, not built.

| Option | Result |
| --- | --- |
| One term for the committee, which members change by a vote | Members see only the orders that a gateway complains about. One modified gateway could depose every leader with orders that it never sent there, unless members relay each one. A gateway that is cut off from the leader alone needs a second mechanism, and detecting a dead successor needs heartbeats on an idle network. |
| Each gateway keeps its leader until that fails | Gateways scatter over the members, which multiplies the batches by up to seven. |
| Each gateway takes the first good member in a shared order | Chosen. Safety never depended on who coordinates, so gateways that disagree only make smaller batches. Members keep no state about leaders. |

A timeout alone would depose leaders whenever the machine or the gateway stalls. So a timeout only starts a poll, and a member is judged against the median answer to that poll.

A gateway cannot tell a withheld outcome from a slow dealer before the quote timeout. It then gives four overdue orders to a backup, whatever its backlog: one that the backup concludes
first exposes the leader. With 30 and with 300 stuck orders a test counts the same number of repeats. The first draft took 32, which on 192 links would have repeated the entire load.

| On virtual time, order to notice | Before | Now |
| --- | --- | --- |
| Leader and one signer send 300 ms late | Not measured | 403, 254 and 203 ms for the first three orders, then under 80 ms |
| Two members acknowledge orders and withhold outcomes | Up to 1.2 s | Under 1.9 s for the orders that expose them, then under 150 ms |

The second row is the price of not asking seven members about every slow auction.

At first any match from a backup suspended the leader. While a dead dealer held an auction, both finished together, and a correct leader lost the race. Only a prompt match counts now.

In single runs of 14 s at 6,000/s on `full`, the decision cores' threads went from 3.03 to 2.29 cores, and their workers from 2.61 to 2.65. Huge pages came between the two runs, so
this is an upper bound on the gain. At 7,000/s all decision nodes used 0.78 ms a trade, half of it on the workers.

One replay on `small` at 100 orders/s, with a development build at a load average of about 90, slowed each venue's first two decision nodes. The median from order to receipt was about 380 ms
without a fault. With a tenth of the CPU, the orders of the first 2 s had a median of 760 ms and a 97th percentile of 1.6 s, and latency was normal after 4 s. With 300 ms of delay, the 97th percentile
stayed under 700 ms. All 3,200 orders settled at the best quote. A leader that acknowledges promptly but verifies slowly is avoided only once it withholds credit.

## A dealer without a response

Signers used to learn an auction's age from the escalation. With [signed timeouts](late-quotes.md) an auction is incomplete only if a gateway is faulty, and the coordinator then tells the
signers early to ask that one dealer. It does not do so for a gateway that is working through a backlog, since six more requests for each overdue one would deepen that.

## Other changes

None of these was measured alone.

- Loss reports were the most numerous message: five signers sent one to each dealer's gateway every 50 ms. They now go every 200 ms.
- Signers verify while the coordinator does. A forged quote would then count against a correct coordinator, so such a proposal says that it is unverified, and after a forgery the coordinator verifies first for 10 s.
- The batch interval was 100 ms. It is now five times the latency of the coordinator's own verification, or 50 ms for each 300 auctions/s if that is more, from 50 to 150 ms. Requests and note checks scale with it. Twice the time to a signature was tried first, but distance raises that as much as load, and at 7,000/s on one machine the log threads' switches suggested that it stayed at 50 ms. The final rule has not been profiled. Starting a batch whenever the last one ends had [doubled the CPU](decision-certificates.md).
- Ranking signers by smoothed latency was rejected. The senders of a dealer's loss reports would change with other members' batches. The order changes only when a signer is an outlier.
- A signer no longer tracks a complete auction that matches, and a coordinator forgets it at its certificate.

## Intervals from CPU pressure

The rate-based batch interval above is gone. It made a batch wait up to 150 ms on idle machines, and requests up to 60 ms. Every interval now runs from almost nothing to its maximum with the machine's pressure
(`decision/src/pacing.rs`). This was not measured apart from the same change in the ledger and the gateways.

A venue's machine knows nothing of the ledger's or the dealers'. At first a full load counted as 25% pressure, and twelve lightly loaded venues on separate machines made 500 batches a second of 9 trades.
The load now counts in full up to 30%. That change has not been measured.

A dealer's gateway sent 84 heartbeats a second, and now sends 14 to the first two venues and 17.5 to ten idle ones. At 100/s the segments from dealers to decision nodes fell from 41 to 27 a trade. Reports of wins went from
every 100 ms to every 250 ms. They cannot be sent by fewer signers, since three of five must arrive.

## Hops between sites

A prover now shares its coordinator's site, which saves one hop, and notes are read at the node that first answers an empty query. A race of real lookups was rejected: it would show all nodes the notes, and let a fast liar win each time.

Choosing the nearest signers was not built. With four equidistant sites, 5 of 7 and 3 of 7 both need another site whoever signs, and outliers are already passed over. An award cannot overlap the check of the notes, since a client without
funds would then hold a dealer's notes.

## Leaders that were blamed for others' delays

After the loss of a site at 5,000/s, each order had 2.1 auctions and was proposed 5 to 10 times, for 12 s. A returning dealer answers the leader and a backup at once. The backup has four auctions and finishes first, the leader is suspended,
and its whole backlog moves. A leader that has reported the wait and is concluding other such auctions is now excused, for at most 3 s in 30. On virtual time, 120 orders waited 3.6 s for a dealer:

| Orders that moved, four seeds | |
| --- | --- |
| Before | 34, 64, 0, 39 |
| With the excuse | 31, 0, 0, 29 |
| Also ignoring a second backup's certificate from the same race | 0, 0, 0, 0 |

On a saturated machine the first guess was that overload adds venues. It did not: four were in use. Instead polls and backups spread the gateways over three to seven leaders a venue, all seven members verified, and one backup's auction
made a whole batch be verified again. Between 60 and 80% pressure, polls now tolerate up to 400 ms more, a coordinator that still reports matches keeps its orders 2 s longer, and a batch goes to further signers 500 ms later. A faulty leader
costs that much more there.

| 5,000/s offered to 20 cores with AVX2, one run each | Other load | Sustained | ms a trade | Decision and instruction | p50 of a claim |
| --- | --- | --- | --- | --- | --- |
| Before | 5.6 cores, 7% stolen | 1,178/s | 14.9 | 4.5 | 3.6 s |
| After | 4.3 cores | 2,424/s | 8.1 | 1.9 | 1.3 s |

Neither is a timing result. Afterwards each venue had one leader for over 95% of its auctions, and 70% of the decision nodes' time was verification.
