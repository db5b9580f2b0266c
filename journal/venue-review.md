# Review of rounds, late quotes and sealed batches

The question was whether two lying members, one dealer or one client can get a worse quote certified, hold a free option, cost an honest bond, or stop a venue.

## Fixed

A test on virtual time reproduced each of these before its fix.

| Fault | Cause | Fix |
| --- | --- | --- |
| One coordinator got all six other members to sign an auction without its best quote. | A signer holds an incomplete proposal until its own wait ends, and that wait was part of the book's entry. A `Watch` of no dealer started the entry's 8 s of retention early. A second one added the entry again after its expiry, with a wait that had already ended. It needs an order that outlives the retention, as in a halt, or an eviction. | Each review asks every omitted dealer that the entry has not asked. |
| One leader stopped a venue, by reporting each true match and withholding its batch. | Only a backup's different trade suspended a leader. Polls recover four orders at a time, so a busy gateway's other orders expired, and their next attempts went to the same leader. | A matched attempt that expires suspends its coordinator. |
| Members signed any number of copies of one trade. | Nothing bounded the copies in a proposal, or in several before the first certificate. Each takes room in the witness stores and in the instruction backlog, which drops its oldest batches. | A member signs at most eight copies of an order's trade for each coordinator. |
| A dealer that responded after 3 s won against a better quote that lasted 2.5 s. | The better quote expired after each win, and two expiries left its dealer out. Not counting them would let a late dealer spoil every attempt. | The attempt after a dealer's first expiry is too short for an extension. |
| One leader did the same to a quote that lasted 2 s, by delaying its proposal and withholding its batch. | The report of the expired quote ended the attempt before its own expiry could suspend the leader. | That report suspends the coordinator, if the match was reported in time. A later match may be a dealer's doing. |
| A decline for an unlisted venue hid the best quote at the order's other venue. | A decline named no venue. | A decline that is not the dealer's answer to every venue is a `VenueDecline`, whose signature covers the venue. |
| A coordinator that altered a request's terms got a signed decline of a firm price. | Admission read the terms before they were verified. | A request that is not admitted is declined only if its terms have the signed digest. |

Suspending a leader as soon as a match is overdue was rejected without a run. A slow ledger would then scatter the gateways over the members, and multiply the batches during an overload.

## Open

These were found by reading, and not reproduced.

- A leader that delays each batch to just before its attempts expire is not suspended. Polls recover only four orders of a gateway every 400 ms, so the others take about 6 s.
  Meanwhile it can choose to drop a trade, at the price of a suspension. A remedy is for signers to send the manifest to the instruction quorum unasked, which costs messages for every batch.
  A gateway cannot tell this leader from a slow ledger by its own timing, so no suspension was added.
- A late rival can still hold the repeated auction for two quote timeouts plus 0.1 s, because the signers start their own timeout after the coordinator's. A quote near the least lifetime
  expires again, as does a longer one under two lying leaders in a row. A least lifetime of the quote timeout plus 4 s would close the first case, but would refuse values that the released API accepts.
  Asking the signers to watch from the start would too, but multiplies the requests of late attempts during an overload. Neither was run.
- The default lifetime of an order does not include the short attempt. A dealer that spoils two attempts, with lying leaders that also outlast the short one and a clean one, leaves the last attempt 3 s instead of 7.5 s.

## No fault found

- A claim needs a correct instruction member's share, which it gives only with the certified manifest and for the same evidence weight. The seal covers the openings, and three correct decision members have synced them.
- Two members that raise and lower their votes can restart the term at two correct members at most. A third correct vote makes the change permanent.
- A gateway signs a timeout only a quote timeout after it has shown the verified request to the dealer, whoever asked first.
