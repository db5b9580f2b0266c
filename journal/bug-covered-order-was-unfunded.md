# A covered order failed as `unfunded`

**Found by** two independent model testers, without a fault.

**Symptom.** With USD 10 million, a buy of 7 waited while the cash went to 14 and then to 8, and failed finally. A transfer got `insufficient_funds` in the same way.

**Cause.** The allocator judged a waiting request against the credits from before its arrival, so that a series of small proceeds could not keep it waiting.

**Fix.** An order or payment is insufficient only if the present holding, without its certified trades, is below its minimum. Its wait is still bounded: it joins the queue once all earlier requests have ended.

**Awards keep a second rule.** My first fix applied the same rule to them. But a dealer that is selling out always has some proceeds, so no small award was refused, and they queued without bound.
An award therefore also gets a shortfall if trades have spent the holding of its arrival and other awards have the later proceeds. What an order holds no longer counts for that.

`simulate_pools` gave these figures for one seeded sellout at 2,500/s, with the timing of one site:

| Rule for awards | Late | p99 in ms | Miss share |
| --- | --- | --- | --- |
| Before, and now | 0.002% | 567 | 0.0995 |
| Only the present holding | 24.9% | 10,985 | 0.060 |
| The same, queuing one uncovered request at a time | 24.3% | 9,298 | 0.064 |
| The same, checking every waiter after each certificate | 24.3% | 9,008 | 0.065 |
| The same, without the margin for small awards | 25.4% | 11,027 | 0.060 |
| The same, never queuing an uncovered award | 22.2% | 9,050 | 0.066 |

The model has no award deadline. On a network those waits end as ignored awards. Its reused proceeds and bursts are unchanged.

**Cost.** Orders that outrun their member's proceeds wait, up to their lifetime, instead of failing early.

**Tests.** `refuse_no_request_that_later_proceeds_keep_covered` replaces a test that required the refusal. The allocator's property test now accepts the refusal of an order only by the present holding. `refuse_no_award_for_later_proceeds_that_an_order_holds` covers awards.
