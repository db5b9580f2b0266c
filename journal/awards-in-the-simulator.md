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
| 3176 | A restarted gateway held the notes of a loser that a lying member had awarded, so the true award waited. | A waiting award preempts a restored hold. |
| 500030, 500078 | The best quote's stated lifetime ended twice, behind a late rival and lying provers or in a halt, and its dealer was left out. | See below. |

## Quotes that expire twice

The simulated dealers at first stated a lifetime only in their first quote for an order, which hid this. With one in every quote, 2 of 400 seeds failed.

Two failed matches left a dealer out once the order lacked the time for three attempts. With the default lifetime of four attempts, that was after the first.
The reserve is now two attempts, so a third failure still leaves one whole attempt for a rival. If a quote has expired while blocks were late, or a halt has interrupted an attempt with
an excused failure, the reserve is one attempt. Six failures, or two attributable ones, still leave the dealer out at any time.

That holds beside one attributable failure too, which a correct dealer gets for a second response after a lost disk (seed 900554), and got for an award in a halt's first 3 s (900529 and 901789).
A dishonest dealer gains no time from this, since it could cause excused failures only. In seed 902230 an order expires instead: after a halt of 13 s its client
assumes an overload, so a dealer that misfunds its awards stays in it, and the rivals' quotes end before the last attempt's waiver.

Keeping the reserve of three attempts for a dealer with one attributable failure did not fix seed 500030. Three members had each reported the expiry as
coordinators, which looks like an ignored award. Never counting an expiry in a ledger's delay was not built: on a ledger that stays slow, a short-lived best quote would make the order expire.

## Limits

A wiped gateway can still reuse notes in flight twice while blocks are timely, and its dealer is then left out of that order (seed 1733). A client cannot tell it from a dealer that spends its notes on purpose.

A dealer whose quotes keep expiring until the order has only its reserve left loses to a worse quote.
