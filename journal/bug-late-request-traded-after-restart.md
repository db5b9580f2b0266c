# A request that was reported as `late` traded after a restart

**Found by** the simulator, whose oracle was then loosened. An independent model tester showed it on real processes.

**Cause.** Answers were only in memory, so a restarted gateway showed its dealer a repeated request again, and signed the second answer. The same held for a decline.

**Fix.** The gateway logs each request that is declined or misses its auction, and declines it after a restart. `late` is returned once that record is synced. The record
is written at the timeout, so most late answers do not wait. The oracle again rejects every trade on a late request.

**Cost.** 73 bytes of log for each decline or timeout, and a shared sync at most every 20 ms. Throughput was not measured.

**A crash after a decline.** At first a decline did not wait for its sync, since the 20 ms between log entries would limit a sequential program to 50 declines a second. Its reply and
its event now wait, and the entry for a reply is written at once. That costs up to one sync for each burst of answers with a decline.

**A lost or older disk.** Refusing every request that may predate the start would lose the best quote in each restart, so the gateway must know whether its log is the latest. It syncs the version of each
[periodic write](bug-failure-copies-showed-their-time.md) to the settlement nodes, and the next write names that version. A log that lacks it is outdated, and its gateway times out those requests
without showing them. That costs a sync a second, and the dealer's part in the auctions that were open at such a start.
An independent model tester started a standby while the primary still answered, so that start now counts from the read of the page.

**A standby that started directly after the crash** still showed a declined request, in one of five runs of an independent model tester. It compared the order's expiry with its own
estimate of ledger time, which starts from a header that can be half a second old, while the client's estimate had run on. The bound, which also decides whether a decline is provisional, now has a margin of 750 ms.
A header is older than that while leaders fail, so each periodic write also carries the latest expiry that its gateway has declined, or may decline before the next. That costs a dealer with an outdated log the auctions of
up to 1.5 s. A plain margin of 3 s was tried first, and lost a best quote in the simulator's seed 17. The tests end with `from_an_old_header`.

That widened a cost of withholding, which an independent model tester saw after a halt: an order with no other quote ended as `quote_timeout`. A venue now also treats a signed timeout within 10 s of its gateway's
reconnection as an outage, so the client's gateway repeats the auction (`trade_an_order_whose_only_dealer_has_just_returned_with_an_empty_disk`). An auction that another dealer won was not repeated, so the gateway now [sends no response](bug-withheld-requests-lost-the-best-quote.md) instead of a timeout.

In a halt without a quorum neither worked: no node stores the bound, and clients' estimates run ahead of the last header. Each write now also has the difference between wall time and ledger time. From it and
[the nodes' clocks](bug-start-in-a-halt-took-an-old-time.md), the next process knows how long the ledger has halted since, also if the halt has ended, and raises the bound by that, up to the 3 s by which estimates may differ.
That repeats up to 3 s more of auctions after a disk loss that follows a halt. The tests start with `sign_no_quote_on_an_empty_disk`.

**Open.** A copy of the disk from the last 2 s before a crash has the version that the nodes know, so it looks like the latest. Closing that needs a write to the nodes before each decline is reported, which either
shows them every decline or delays each by a second.
Treating every new holder of the lease as outdated was built too. It closes this case, but each restart is a new holder: four tests then lost the best quote or the order to an ordinary restart, among them
`keep_the_best_quote_while_its_gateway_restarts`. That is worse, and was dropped.
It was built again once a withheld request got no response, so that its auction is repeated. A default order then keeps its best quote, but one with a lifetime of 4 s traded at a worse price after an ordinary restart
(`show_an_open_request_with_a_short_lifetime_after_an_ordinary_restart`), so it was dropped again.
No design has both properties with an immediate decline. The copy and the nodes' registers are the same as if the gateway had crashed just before the request arrived, and the dealer must be asked in that run.

**A paused gateway.** An answer that a gateway reads after a pause may have been sent in time, or not. Both look the same to it, and the first must
[keep its auction](late-quotes.md). So a dealer that pauses its own gateway gains what a modified one can: up to 3 s, within the venue's budget for late gateways.

**Tests.** In `repeated_requests.rs`: those that start with `sign_no_quote_for`.
`sign_no_quote_for_a_declined_request_on_a_copy_of_the_disk_from_just_before_the_crash` and `refuse_a_quote_that_is_sent_after_the_timeout_to_a_paused_gateway` are expected to fail.
