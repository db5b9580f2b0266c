# When an order ends, and what its id means

## Problem

Orders had no end. A review by models found that 37 finally failed orders traded after a gateway returned with an older
disk, that an order submitted during a halt settled 30 s after its kill switch, and that a repeated id with other terms was
answered as a success after a restore.

## When a failure is final

A gateway cannot tell its latest disk from an old copy, and the ledger records no failure.

| Option | Result |
| --- | --- |
| Consume the nullifier on the ledger | Needs a ledger rule, and shows settlement nodes every unfilled order. Not built. |
| Wait for the order's deadline | Sound, but the cancellation of an order of one hour is provisional for that hour. Not built. |
| Never resume an order after a restart | Sound, but a restart of one second fails every open order. Not built. |
| A stored lease, which each attempt extends and a restart never does | Built first. In `dual-path-different-notes.toml`, which restarts the gateway eight times under a backlog, over 6,000 of 10,000 orders of one hour expired. |
| The same, renewed every 2 to 3 s for waiting orders, and after a restart if over 3 s remain | Chosen. An order that trades within 2 s costs no further write. |

Forbidding renewal after a restart was more than safety needs. A failure is final only after the leases of all disks have ended, so a lease
that has not ended shows that no failure is final. The 3 s cover a header that is older than one which the previous process saw.

The lease is the quote timeout plus 14 s. It is a compromise that was not tuned: a gateway must restart within it to continue a long
order, and no failure is final for that long plus 3 s after a start, because a lost disk may hold a later lease. Renewing the lease
when a member repeats the order was rejected, since an old disk could then trade a finally cancelled order.

Two cases remain, because only a ledger record could close them. An old disk may give `expired` as the reason of an order that failed for
another. A disk that lacks a failed order treats its id as new if the member sends it again.

## The default lifetime

The first default was the quote timeout plus 9 s. One attempt can last the quote timeout plus 6 s, and a dealer may spoil two, so
[simulator seeds](simulation.md) with a dishonest dealer and lying venue members ran out of time.

| Option | Result |
| --- | --- |
| Shorten single delays, omit a dealer near the deadline, and readmit it if the others give no trade | Built first, up to `693bc4d`. Three runs of 10,000 seeds had 7, 1 and 2 failures. |
| Lengthen an attempt to the sum of all worst delays, about 13.5 s | Not built. A quote would bind its dealer twice as long. |
| Omit a dealer after one spoiled attempt when time is short | Not built. Time is always short for an order of 5 s, which would lose the best price whenever a correct dealer's quotes shared a note. |
| Count in attempts, which their expiry bounds | Chosen. No failure in 10,000 seeds, without readmission and its two margins. |

An attempt and the gap after it take at most 7.5 s. The default is four: two spoiled, one that lying members outlast, and one that trades. A dealer gets a third
attempt only while three remain. Time in the gateway's queue also counts against the lifetime, so the bound does not hold under overload.

With the lease of a long order, a default order's failure would have been final after 15 s instead of 10. Its lease therefore stays at the quote timeout plus 9 s.

A replay still asks for an hour. A gateway queues up to 131,072 orders, so with the default a burst's results would depend on the machine's speed, even without a fault.

## A backlog that never drained

With renewal, that scenario still stopped at 1,689 trades, while blocks continued. The first guess was that dealers had excluded the client.
They could: a second attempt's duplicate nullifier counted against it, as did a match that a paused venue let expire. Neither does now.
But that run had no exclusion, and each settlement node held 222 batches, 23 MB, that no leader proposed. A leader filled its block with the oldest
batches and only then dropped the stale ones, so those kept all others out until they were stale too. It now filters first.

## An attempt that is signed during a halt

Ledger time stops, so the attempt's expiry does too. Sending only after a new block would add half a block to every order, and an
expiry in wall time would change signed bytes. Instead, the gateway pays a stopped attempt's notes to their own account, and payments
precede instructions in a block. Alone that is a race, and needs a running gateway. So leaders and instruction nodes also age each batch
in real time. A leader's monotonic clock was not enough by reasoning: a paused leader reads the batch only when it resumes. It therefore
also compares its block's timestamp with that of the last certified block that it knew when the batch arrived.

The first test of the revocation failed because the mock committee executed submissions in order of arrival, unlike the real one.

## Ids

A trade's event opens to quantities and prices, but not to the limit, the named dealers or the reference, so comparing with it alone
accepts some different orders. The 16-byte salt of the client's memo was random, and now carries the encrypted fingerprint of all terms, at no
cost in size. Earlier trades are compared with what they open to.

The ledger finds no event by nullifier. For trades beyond the index of 1,048,576, a Bloom filter would turn each false positive into a scan
of the account's whole history. The gateway keeps 32 bytes for each instead.

A failure's position in the event cursor was the start of its nullifier, so a disk that lacked that order replayed every failure. It now
derives from the end of the lease, which an older disk never has later.

## Funding

The gateway used to fund for the last price and add what the winner asked for, which told a client whether a dealer could deliver. It now
funds for the limit, or with all that it holds. `unfunded` means that this was less than the cost at the reference price. With the limit as
that threshold, a wide collar would call solvent clients unfunded.

## Expiries in recorded loads

A model developer traced the expired orders of three recorded loads with a quote timeout of 2 s, on a busy machine. Apart from three accepted prices, which were not traced, each had a lifetime of 4 or 6 s.
No order with the default lifetime expired.

| Load | Expired | Cause |
| --- | --- | --- |
| Packages of up to 128 lines, no fault | 49 | 47 never reached a dealer. In the samples of the busiest client, its other open orders had reserved 86% to 99.6% of its yen. |
| 43 faults of nodes, and 21 of links, within the bounds | 8 and 16 | Most reached no dealer in the 1 to 3 s in which an attempt could start. Why was not traced for each. |
