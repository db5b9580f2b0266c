# What a losing dealer receives

## Problem

A dealer that quoted at any price could tell whether a rival had won, in 28 of 28 orders on a real network. After a match `lost` followed
the last answer, and without one it came at 60% of the quote timeout. A test of two histories showed a second channel. An order without a winner was
escalated at 40%, so six more members sent its request to each dealer, also to one that had declined. The rejected options were reasoned through, not built.

## The time of `lost`

An early `lost` is worth having, because it frees the dealer's notes.

| Option | Result |
| --- | --- |
| Sign an auction without a winner at its last answer, after a lookup of a dummy note, and hold only the client's result | The best quote cannot be told `lost` while the client's notes may still arrive from a split. A client without funds would name its own dealer, which quotes at the limit: an early `lost` shows that the other dealer holds enough and is cheaper. That reopens the oracle of [note checks](note-checks.md). |
| The same with a lookup of the real notes | Sound against members, but settlement nodes would see each unfilled order's account and asset. |
| Tell only the quotes outside the limit early | The time shows the limit. |
| Report 200 ms after an auction without a winner would have closed | Chosen. The margin covers the batch interval and two verifications. |

The proposal carries the delay, since a signer does not know when the auction opened. A coordinator that misstates it could also just tell the dealer.
Each signer rounds the time up to 50 ms (200 ms since [rounds](rounds.md)) and sorts the quotes. One message for each batch would have shown which orders closed together.

## Escalation

| Option | Result |
| --- | --- |
| Always escalate after the no-match result is due | A coordinator's crash would cost each open auction 400 ms more. |
| The coordinator relays the responses, so that the members ask nobody | Each must be verified by itself, which exhausts the coordinator's quota at 2,000 responses a second. |
| The coordinator tells the members which auctions are complete | A client could detect that state with further escalations, and so tell a decline from a quote that waits for notes. |
| The gateway probes the coordinator, and postpones the escalation if it answers | Chosen. A modified gateway could already send that message, so the client learns nothing new. |

A dealer could still answer just after 60%. A match then ended before the escalation, and an auction without a winner did not. Such an auction now closes at the timeout in both cases.

## Costs

These follow from the constants at a quote timeout of 1 s. None has been measured under load.

- A losing quote holds its notes until 800 to 1,000 ms after the auction opened, instead of until its batch is signed.
- A match whose last answer comes after 600 ms closes at 1,010 ms.
- If a coordinator answers the probe and then fails or omits a dealer, the takeover starts 400 ms later, and a dealer has 200 ms instead of 600 ms to answer the other members.
- A losing quote stays open to an order's second venue until it is reported. A test then traded the second-best quote of a refused order after 700 ms,
  so a gateway now declines a venue that first asks after 600 ms instead of 1 s.
- An order without a trade is no longer escalated, which saves six requests and responses for each dealer.

Not tried: a dealer's gateway could reuse a quote's notes once a notice of a match is overdue. That needs no report, at the risk of a refused trade.
