# A gateway can quote one quote timeout late in every auction

**Found by** a model developer who measured [the waiting budget](bug-hung-dealer-used-its-gateways-budget.md) on virtual time, with a quote timeout of 1 s and one order a second.

**Symptom.** A gateway that was always 2.8 s late won nothing from the second 100 s on. One that was always 1 s late won every auction for 500 s.

**Causes.** Each decision node has its own budget, and late auctions make the client's gateway change its leader, so the first denial came only after 220 s. Once the coordinator has denied an extension, each signer still asks the missing dealer and waits a quote timeout of its own. It relays an answer from that time, which no budget limits.

**Open.** A signer cannot skip that wait on the coordinator's word, or a lying coordinator could omit the best quote. So the signers must ask from the start, and spend their own budgets.

**Failed attempts.** Three builds did that, unless another gateway had had a backlog in the last minute. The test below still failed with each. The last two columns are for a correct gateway that is 1 s late for 3 minutes, at 10 to 20 orders/s.

| The signers ask from the start | Late wins in auctions 251 to 300, at one a second | Copies of each request, from 20 s on | Best quotes lost, of 2,000 |
| --- | --- | --- | --- |
| Never, as now | Not run | 4 to 8 | 0 |
| Once the leader's budget is used up | 50 | Not run | Not run |
| Once it has spent a seventh of a budget alone | 50 | 8 to 18 | 37 |
| Once it has spent 3 s | At most 10 | 13 to 20 | 857, and all of the last 800 |

Only the last limits the modified gateway. It also multiplies the requests of a correct gateway that has a backlog, and then takes every trade from it, so it was dropped.
A venue receives the same messages from both, so any rule that stops one gives the other's clients worse prices.

**Cost.** None, since nothing changed.

**Test.** `refuse_the_quote_of_a_gateway_that_is_always_one_quote_timeout_late` is expected to fail.
