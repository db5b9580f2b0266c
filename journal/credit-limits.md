# Credit limits for netted orders

## Problem

A netted trade has no notes, so nothing on the ledger stops two signatures from using the same credit. Limits are secret, and settlement nodes cannot check them.
Each gateway must therefore count every signature of its own that the ledger can still book, across venues, restarts and lost disks.

## Choices

| Question | Built | Rejected, and why |
| --- | --- | --- |
| What a trade uses | Its notional amount | Its cash, as first designed. A seller's limit price bounds no cash, so an order could not reserve what its trade uses. Notional understates a bond above par, and overstates one below. |
| When a dealer reserves | At the award | At the quote. Losing quotes would decline the best price in a list of orders. |
| How long a funding holds | Until it is booked or expires | 3 s without a certificate, as for notes. The ledger refuses a note's second use, and not that of credit. Until a refusal on the ledger: only a node's notice ties that to the quote. |
| A client's order without free room | Waits in arrival order | Drops the dealer, which costs the best quote in every burst. |
| A start that may have an older log | Books nothing for the quote timeout plus 9 s | Telling an older disk from the latest, which no register can within one epoch. A takeover skips the wait only if the log shows that its predecessor had ended its own. The first version skipped it always. |
| Totals of open obligations | Cached for each counterparty, added to at a booking, and dropped at a settlement or market change | A second copy of the wallet's book |
| The tenor in an order | A field of the mode | A field of the order, which would change the stored orders of two logs and every fingerprint |
| `settlement_days` | A map beside the instruments | A field of an instrument, whose encoding the ledger's digests cover |

An immediate order takes no credit path. It was not timed before and after.

## What the simulator found

300 seeds with netted orders, most with limits of at most four orders, booked 1,878 trades and exceeded no limit. One seed lost a best quote: two lying members
had losing quotes funded, each of which held the limit until it expired. The honest award waited, lost its position with its attempt, and the liars were first again in the next one.

An award that three members have sent now goes first, and keeps its position and its credit until its attempt expires. Its gain is not shown: the directed test, in which the second attempt is funded, also passes without this rule.
A quote with a short stated lifetime can still expire twice during one such hold, which is a known issue. The remedy would be a withdrawal that five members sync,
so that a dealer frees an uncertified funding after 1 s. It needs a new durable promise in each signer, and was not built.
