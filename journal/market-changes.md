# Changing the market and the venues while they trade

**Problem.** The market was a file that every node read once. Members, instruments and the date have to change with
no restart, the settlement committee must not learn what changed, and nodes read a change at different times.

## Which date does an order in flight have?

| option | result |
| --- | --- |
| Each node uses its current date. | While nodes disagree, the accrued interest is wrong for some of them, and the order is refused. Every old trade also loses its price, because reports recomputed the interest at the market's date. A test even asserted that. |
| A roll takes effect at a ledger time some seconds ahead. | Not built. It hides a short lag only, and makes "the date" depend on a clock in every API. |
| **The request signs its date.** | Chosen. A verifier accepts the current date, and the previous one if the order's signed expiry is within the quote timeout plus 10 s of the roll. No clock is read, so nodes with the same updates agree. |

The request also names the number of updates that its gateway has. A venue that finds an order invalid under another
number answers `Busy`, a signer leaves such a proposal unanswered, and a dealer's gateway parks the request. Without
that, three refusals within about 200 ms would have failed a valid order for good. An order that is valid either way is
not delayed, so admitting one member disturbs no other.

The memo repeats the date, for 4 bytes a line. That alone would let a discloser choose a date, and with it a price that
explains the same cash, since the ledger's event has no commitment to the price. So the date is an input of the quantity's
blinding, which binds it to a commitment that the event does have, at no cost.

The work added to each order is a few comparisons and one hash map lookup for each quote. It was not measured.

## How does the plaintext travel?

The operator sends it to every holder, and a node that lacks it asks three random decision nodes at a growing interval.
Nobody is trusted for content, since the digest is on the ledger. An update that is invalid where it lands is skipped whole
by every node, so two racing proposals cannot block later ones.

A running node keeps trading under the previous market while it fetches. Stopping would let an operator who crashes between
the receipt and the send halt the network. A starting node waits: a wiped gateway that read its receipts first would
report trades in a new instrument without their lines.

Not built: the update encrypted on the ledger under a key derived from the asset salt. It needs no fetch protocol and
cannot be lost, but shows its size, and anyone who ever held the market file could read every later update.

## Replacing an instruction member

| option | result |
| --- | --- |
| The library's repair, then its refresh | Not built. The group key stays, so two corrupt members that kept their old shares and the removed member can still sign, for ever. A wrong repair share is not attributable. |
| **A fresh key generation** | Chosen. It reuses the existing ceremony, and the ledger expires the old key. It took 327 to 348 ms for seven processes under load, process start included. |

It runs as a second process on a spare port, so the node needs no command channel. A nonce depends on no key, so the members
that stay keep their commitments, and signing resumes at once.

## What failed

- The first version abandoned a member's unsigned batches at the switch. Only that member knew, so the others waited for
  its turn to time out. A successor also got turns at batches that had gone to its predecessor. In the simulator one trade of 40
  missed its second. Now the member drafts its batches again, and a successor gets no turn for one second.
- A venue node reads a header only with an audit, every 2 s, so members would have signed for different revisions for that
  long. They now follow the stream of changes. `vireo change submit` had the same delay: 1.1 to 1.5 s, and 0.25 to 0.5 s after.
- REST, FIX and the command line expanded "every dealer" before the gateway took the order's fingerprint, so a repeated
  order became a conflict once a dealer was admitted. The gateway now resolves the dealers at each attempt.
- The longer memo changed the digests in seeded tests, which exposed two older delays. A member whose header arrived after a
  takeover never penalized the idle prover, and commitments from before a peer's restart were still used. Both are fixed.

## Measurements

Profile `small`, dev build, `vireo workload generate --rate 200 --seconds 25 --dealers 4 --clients 100 --instruments 50
--proven-fraction 0.3 --challenge-window-ms 8000`, with a tenth of the claims challenged after 4 s. The runs with changes roll the
date, replace an instruction member and a coordinator, add a venue and retire one, 1 to 3 s apart. The 32 cores were shared,
with a load average of 110 to 180, so the latencies are noisy. The runs alternated, in this order:

| run | settled of 5,000 | at the best quote | on time | optimistic overhead p50 / p99 / max (ms) | longest receipt gap (ms) |
| --- | --- | --- | --- | --- | --- |
| changes | 5,000 | 100% | 99.94% | 396 / 641 / 1,300 | 233 |
| none | 5,000 | 100% | 99.84% | 433 / 812 / 1,496 | 247 |
| changes | 5,000 | 100% | 100% | 351 / 538 / 994 | 184 |
| none | 5,000 | 100% | 100% | 382 / 543 / 802 | 198 |
| changes | 5,000 | 100% | 96.78% | 468 / 1,216 / 2,063 | 290 |
| none | 5,000 | 100% | 100% | 392 / 567 / 898 | 246 |

No claim was forfeited, and `vireo check` found no violation. `vireo change submit` returned in 227 to 432 ms.

Three further runs with changes, at a load average of 75 to 95, were 100%, 100% and 99.98% on time. Second by second, only
the coordinator's replacement shows: the slowest order of that second took 0.97 to 1.08 s instead of about 0.6 s, which fits
the 400 ms after which a gateway escalates an open auction. The run at 96.78% had no such breakdown and did not recur,
so its cause is not known.
