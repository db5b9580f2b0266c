# A lost list cost its client a dealer for a minute

**Found by** an independent model tester of the fix for open requests, without a fault.

**Symptom.** After a dealer had lost a list of 4,400 orders, the client's next 53 orders, at one a second, paid a worse price. Separately, 20 of 40 simultaneous price requests were declined under a limit of 20, although none had ended.

**Cause.** Requests that ended together left a debt of up to one period, which later refills paid first. Price requests still took their token on arrival.

**Fix.** The budget has no debt. A request that ends without a token exempts the others that are open, and for a minute the pair's requests then count on arrival. A match ends that at once. A price request counts when the dealer's gateway forgets it, which is not before its price ends.

| Option after an overrun | Result, by reasoning |
| --- | --- |
| No debt, and nothing else | Open requests are unlimited, so a client can flood for half of the time. |
| Keep counting the rest of the list as it ends | It takes each refilled token, so later orders are declined for as long as the list took to arrive. |
| Count on arrival for a minute | Chosen. A client under the limit's rate is declined only until the first token returns, which is 30 ms by default. |

**Cost.** A second burst within that minute gets only the refilled tokens, unless the dealer wins one of them first. A flooding client gets the limit's rate besides its one burst a minute. A client can keep 1,024 price requests open whatever the limit.

**Tests.** `quote_for_a_client_that_is_under_the_limits_rate_after_one_lost_list`, `show_a_dealer_requests_only_at_the_limits_rate_after_a_lost_list` and `count_no_open_price_request_as_unfilled`.
