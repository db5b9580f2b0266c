# Free options and oracles in the auction

## Problem

Model reviewers found that an expired quote won again and again, that quotes and orders on notes which never existed cost nothing, that a quote
reported as lost traded at a second venue, and that a client could bisect a dealer's exact holding in 82 orders. Eighteen tests on the production
cores reproduced these and related cases before the change. [Auctions](../docs/concepts/auctions.md) describes the result. The rejected options below were
reasoned through, not built.

## Checking that notes exist

| Option | Why not |
| --- | --- |
| The coordinator asks a settlement node before it asks the dealers | It closes every oracle that rests on missing notes. But it shows settlement nodes each unfilled order's account and asset, and adds a round trip. |
| It asks only after a match | Five signers must repeat the read for a verdict, and its time must equal that of an ordinary one. Dealers have reserved notes by then. |
| The order carries the receipts of its notes | A header certificate for each note, and it shows the venue the counterparties of trades elsewhere. |

So the ledger stays the only check. The notice is sealed under the cash commitments, which an accepted trade's event has and a refusal lacks. One
bit remains: whether the order matched. [Note checks](note-checks.md) later closed it for notes that do not exist.

## Bounding that bit

The first guess was that exclusion after a refusal suffices. It does not: a client sends its probes in parallel, and gets several rounds before the first
refusal. A stricter rule, which limited a client's size after one refusal, would punish honest clients, since cancelling an order and a delayed split both cause
refusals. Allowing only a few insufficient answers fails too, because the sufficient ones of an ascending scan carry the information. What bounds it is counting
both answers near the holding: four different sizes with the holding's power of two. A dealer can still sell all that it holds.

The time for which a quote waits for notes remains a channel. Delaying every quote costs 400 ms. Letting doubtful clients' quotes hold no notes
makes honest first-time clients collide on the same note.

## Who counts refusals

A venue sees only its own batches, so twelve venues would give twelve allowances, and seven members would have to agree on an exclusion. The counterparty's gateway
already reads every refusal that harms it. The ledger gives one reason for a spent note and for one that never existed, so the count is a ratio, with a burst counted once.
On `small`, the sample workload at 300 orders/s had no refusal for a spent note in 6,000 orders, `dual-path-partitioned.toml` had 2 in 15,000, and
`partition-8-8.toml` had 4 in 3,000. No order missed its best quote. These were single runs on a loaded machine.

## Expiry

Instruction nodes repeat the auction rule, so it cannot read a clock. The client signs the earliest acceptable expiry instead. Treating a short quote as invalid
would have made each such auction wait for the timeout.

## Lost

One certificate does not show that a quote has lost, since a venue can certify an order twice. Locking a signer to its first outcome would block the usual repair of an omitted quote.
A lock for each losing quote does not, because more responses never make a loser win. It costs five messages to each dealer's gateway for a batch instead of one,
and no signature or sync. A late quote cannot be locked out in the same way, so a signed one is called late only at its expiry.

## Costs

- An order without a trade takes 60% of the quote timeout, is escalated at 40%, and holds its dealers' notes until then.
- `matched` now follows the ledger, so a replay's `matched_ms` is close to its `accepted_ms`.
- A provisional match no longer makes a dealer decline. A dealer that really sells out now causes a refusal and a retry.
- Evidence has one score for each named dealer, also for those that declined.

## The client's notes in a request

A request held the whole signed order, and an input note's origin is the nullifier of an earlier order, so a dealer could link a client's trades. Under rules 2 the
order's digest covers a digest of the inputs, and a dealer gets only that. An unsalted digest would cost no bytes, but a dealer knows the change note of its own last trade
with the client, and could test whether the client still holds it. The salt adds 16 bytes to each submitted trade.
