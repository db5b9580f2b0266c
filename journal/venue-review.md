# Review of rounds, late quotes and sealed batches

The question was whether two lying members, one dealer or one client can get a worse quote certified, hold a free option, cost an honest bond, or stop a venue.

## Fixed

A test on virtual time reproduced each of these before its fix.

| Fault | Cause | Fix |
| --- | --- | --- |
| One coordinator got all six other members to sign an auction without its best quote. | A signer holds an incomplete proposal until its own wait ends, and that wait was part of the book's entry. A `Watch` of no dealer started the entry's 8 s of retention early. A second one added the entry again after its expiry, with a wait that had already ended. It needs an order that outlives the retention, as in a halt, or an eviction. | Each review asks every omitted dealer that the entry has not asked. |
| One leader stopped a venue, by reporting each true match and withholding its batch. | Only a backup's different trade suspended a leader. Polls recover four orders at a time, so a busy gateway's other orders expired, and their next attempts went to the same leader. | A matched attempt that expires suspends its coordinator. |
| Members signed any number of copies of one trade. | Nothing bounded the copies in a proposal, or in several before the first certificate. Each takes room in the witness stores and in the instruction backlog, which drops its oldest batches. | A member signs at most eight copies of an order's trade for each coordinator. |

Suspending a leader as soon as a match is overdue was rejected without a run. A slow ledger would then scatter the gateways over the members, and multiply the batches during an overload.

## Open

These were found by reading, and not reproduced.

- A leader that delays each batch to just before its attempts expire is not suspended. Polls recover only four orders of a gateway every 400 ms, so the others take about 6 s.
  Meanwhile it can choose to drop a trade, at the price of a suspension. A remedy is for signers to send the manifest to the instruction quorum unasked, which costs messages for every batch.
- A dealer's modified gateway can extend an auction by 3 s, and a lying leader can delay it as long. A rival's quote with a shorter lifetime then expires after it has won, which counts
  against the rival. After two such attempts the order can go on without it. Not counting those expiries would let a late dealer spoil every attempt. The default lifetime outlasts the extension.
- A signed decline names no venue. For an order with two paths, a liar at one venue can obtain the decline that a gateway gives to an untrusted or late venue, and a lying coordinator at the other can use it.
- A gateway decides whether a request accepts a price before it verifies the terms. If the dealer's program is absent or the client has no unfilled requests left, a coordinator that alters the terms gets a signed decline of a firm price.

## No fault found

- A claim needs a correct instruction member's share, which it gives only with the certified manifest and for the same evidence weight. The seal covers the openings, and three correct decision members have synced them.
- Two members that raise and lower their votes can restart the term at two correct members at most. A third correct vote makes the change permanent.
- A gateway signs a timeout only a quote timeout after it has shown the verified request to the dealer, whoever asked first.
