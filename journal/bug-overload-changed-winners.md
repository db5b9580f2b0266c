# An overload made worse quotes win

**Found by** a model's load runs: one trade in seven missed its best quote at 30,000 orders/s. An independent model tester also showed it by pausing the best dealer's gateway.

**Cause.** An auction closed without a response that was over 3 s late, or whose gateway had used up its budget, even if that gateway was still answering.

**Fix.** While two dealers' gateways answer late, an auction that lacks a response of either is refused as `Busy`. Coordinators and signers each judge by the answers that they receive.

**Failed.** Counting a gateway as late only while it was 1 s overdue and had just sent something left 15 of 61 incomplete auctions in the test. Backups and signers ask later and less often, so they saw no backlog.

**Cost.** Under overload more orders are repeated or expire. Two colluding dealers, or one beside a gateway that is really slow, can [delay the orders that name them](bug-two-late-dealers-stopped-orders.md).
It was tested on virtual time only, and a member that has seen no late answer yet still signs.

**Open: one late gateway.** Until its response arrives, a paused gateway looks like a dead one, and one with a backlog like a modified one that answers all requests
but this. An acknowledgement of the request does not help, since a modified gateway can send it too. A rule that never closes without that response lets one dealer stop every order that names it. A rule that closes after any bounded wait
gives the worse quote for a delay beyond the bound. The same holds for a dealer that uses the wait to quote late: only a budget can limit it.

[Heartbeats](bug-worse-quotes-on-a-slow-machine.md) have since moved that bound to several auctions for a gateway that is running.
For a paused one, `wait_only_once_for_a_silent_gateway` requires a trade within 4.5 s, and the failing test below requires none before 5.5 s. Both pause the same gateway before the order, and differ only in when it resumes, so no rule passes both.

**Tests.** `certify_no_auction_without_its_best_quote_while_two_gateways_have_backlogs` and `certify_every_order_while_one_gateway_has_a_backlog`.
`keep_the_best_quote_if_its_gateway_pauses_beyond_the_longest_extension` is expected to fail.
