# Open requests counted as unfilled

**Found by** an independent model tester, without a fault.

**Symptom.** Of 6,000 orders that two funded dealers answered after 8 s, up to 1,468 failed as `no_trade`. The guard against probing also declined a funded quote after four large ones had merely lost.

**Cause.** A request took a token of `max_client_unfilled_requests` when it was shown, and a boundary request counted until it traded.

**Fix.** A request takes its token at its award deadline, unless the dealer has since won one of that client's orders. The time is fixed, so the budget still shows nothing of the answer. A boundary request stops counting once it is lost without an award.

| Option for requests that were open together | Result, by reasoning |
| --- | --- |
| Hold back those past the budget | Their auctions miss the quote timeout, and the dealer is blamed. |
| No debt | A client can flood for half of the time. |
| Unlimited debt | One lost list of 60,000 orders excludes the dealer for 29 minutes. |
| A debt of at most one period | Chosen. |

**Cost.** A burst can exceed the limit, and the dealer then declines for up to a minute. A client and a rival that trade with each other can compare more amounts with the holding, each for a trade of that size.

**Open.** Four boundary requests that are open, or above the holding, still get a covered fifth declined. If open ones did not count, simultaneous orders would show which amounts are awarded. If those above the holding did not, a descending series would find it with one voided match. An honest client sends the same requests.

**Tests.** `dealer_funding/unfilled_requests.rs`. `quote_for_a_covered_request_after_four_just_above_the_holding` is expected to fail.
