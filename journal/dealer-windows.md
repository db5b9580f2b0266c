# A window of auctions for each late dealer

## Problem

On [four sites](where-the-time-goes.md), a dealer's gateway that fell 4 s behind never recovered, and 5% of the orders took a worse quote. Its requests waited in one queue until their auctions had ended, and each
was repeated at once. [Admission](admission.md) did not see that, since it watches matches, and an auction that ended incomplete even earned a credit.

## Design

One overdue report starts a window for that dealer at the client's gateway. The window moves to what the dealer completes in T + 0.5 s, plus 64, so no think time within T limits the rate. Further orders wait
at the gateway, where they cost nothing. They are refused only once that queue has stopped shrinking, so an outage refuses none. A dealer that keeps completing auctions counts as overloaded: it is not waived,
and its late awards are no failed matches. One that completes nothing for T + 10 s loses its window, so that auctions can waive it. A dealer's gateway also drops a request whose attempt has under 1 s left.

**Wrong at first: a stalled dealer's window grew from 64 after its return.** On four sites it then took 0.75 s to release the orders that had waited for a takeover. At the dealer's first completion it now
becomes twice what the dealer completed in its last period before the stall, unless that has lasted over about 3.5 s. That was not measured on four sites.

**Failed: that window from the start of the stall.** After a pause of 5 s at 75% of the capacity, the gateway spent 4 s on auctions that then ended, and 771 of 4,050 orders were refused.
A larger window also made a recovery look like saturation, since a gateway answers requests and awards in alternating bursts. A review now counts the open auctions too, and compares with the last two.

## The second loop

With the window alone, auctions at a saturated dealer take about 1.9 s, so some are always overdue and go to a backup. Now and then a backup certified an auction just after its coordinator, which
suspended a correct leader. All its overdue orders then moved, which doubled the dealer's queue. The old leader finished them first, that counted against the new one, and the orders moved again.

The figures are from the fixture of `saturated_dealer.rs`: a gateway that handles 150 trades a second is offered 300 for 30 s, on two seeds. About 4,600 trades are possible.

| With the window, and | trades | suspensions | kept |
| --- | --- | --- | --- |
| nothing else | 2,056 (295 at a worse quote), 2,292 | 20, 30 | |
| no suspension for the match of a member that had the order earlier | 4,032, 3,905 | 4, 8 | yes |
| orders stay up to 2 s longer with a suspended leader that still reports matches | 4,621, 4,612 | 16, 23 | yes |
| both | 4,621, 4,612 | 16, 23 | |
| both, and four won races offset a lost one | 4,618, 4,609 | 1, 3 | no: it gains no trade, and lets a liar withhold a fifth of its orders |

The second rule makes a wrong suspension cheap. Its cost is that a lying leader which keeps reporting matches holds its open orders for 2 s more, once in each term.
A coordinator also proposes the auctions that a backup runs in a batch of their own, since signers refuse a whole batch for one auction that is already certified.

With all of it, a gateway at 75% of its capacity that pauses for 5 s has no backlog 17 s later, and no order is refused or takes a worse quote.

**A wrong lead.** That pause first seemed to end in 820 suspensions. The fixture's venue had collateral for 1,000 claims, and its stand-in for the provers does not fall back to proofs.

## On real processes

On `small` at 1,000/s for 25 s, the busiest dealer's active replica ran for 4% of the time from second 3 to 28. Refused orders were dropped. Each row is one run on a busy machine, so it is no timing result.

| | settled | refused | worse quote | no trade | p50 and p99, s |
| --- | --- | --- | --- | --- | --- |
| Before | 23,757 | 1,194 | 106 | 49 | 15.9, 30.4 |
| With the windows | 9,952 | 15,048 | 0 | 0 | 8.6, 21.5 |

The accepted orders still wait long: a dealer is saturated only at the third review, and the queue that has grown by then is kept.
