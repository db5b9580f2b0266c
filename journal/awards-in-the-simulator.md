# What the simulator found in awards and waivers

## Method

The adversary gained nine lies: three of decision members, five of a dealer and one of a client. In 40% of the seeds the dealers and one client sell out of an asset,
and 15% of the orders get short-lived quotes. The oracle lost two excuses, a dealer's lost disk and a halt beside a lying dealer. A missed quote now also needs
a signed timeout or a waiver. It newly checks that no correct dealer funds two orders with one note.

## Findings

About 1% of the first 2,600 seeds failed. A change to any message changes a seed's schedule, so the numbers name runs of that day.

| Seeds | Cause | Change |
| --- | --- | --- |
| 143, 230, 270 | Eight late matches made a gateway assume an overload for 30 s. A dealer that ignored its awards was then neither waived nor left out, and the order expired. | An overload of the ledger ends 5 s after orders last needed credits. |
| 227 | A dealer deducted its own certified attempt from the holding, and declined the next attempt at that order. | That reservation covers the quote. |
| 936, 1097, 1236, 1275 | The dealer's gateway read the ledger later than the client's, so a quote with a short stated lifetime was not firm, and lost without a trace. | The lifetime starts no earlier than the request's signing time. The wall time bound of rules 3 still enforces it. |
| 1875, 2225 | A lying member awarded every quote. The true award counted as that member's, waited behind its losers, and was reported as ignored. | An award of three members preempts any uncertified hold. Assigning it to its latest awarder failed, since a liar can award last. |
| 2209 | A lying member reported a restarting dealer at once, which was waived before it quoted in time. | No waiver precedes the quote timeout. |
| 1489, 2346, 2877, 3458 | The best dealer's notes waited about 2 s for a ledger whose leaders failed, and a short-lived order waived it. | No awarded dealer is waived while blocks are over 1 s apart. |
| 4968 | A dealer that was wiped in a halt reused notes in flight twice, and was left out of the order. | A refusal for its notes is not attributed to it while blocks are that far apart. |

## Limits

A restarted gateway holds the notes of a logged funding until it expires, even if a lying member had awarded a loser. The true award then waits, and its dealer can be left out (seed 3176).

A wiped gateway can still reuse notes in flight twice after the ledger has resumed, and its dealer is then left out of that order (seed 1733).

A dealer whose winning quote expires twice on its way to the ledger is left out of that order, although lying provers or a halt may be the cause (4 of 1,000 seeds). A client
cannot tell it from a dealer that states a short lifetime on purpose. The simulated dealers therefore state a lifetime only in their first quote for an order.
