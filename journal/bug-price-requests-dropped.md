# Price requests within the limits went unanswered

**Found by** an independent model tester of the trading core. Of 600 requests to 40 dealers, up to 79% of the entries were `unanswered`, and so were another member's.

**Cause.** A gateway sent one message for each dealer without a limit, and a relay dropped those past 2,000 a second. They also spent the budget for that gateway's
orders and quotes. A dealer's gateway had one budget of declines for all its dealers.

**Fix.** A relay has a separate budget for price messages, with a burst of 10,000. A client's gateway admits a request only if its messages fit into three quarters
of that, and gives one member half. Otherwise it answers 429. It also sends a member's next request only while few enough answers are awaited, and starts the quote timeout then.

**Failed.** The budgets alone. On an overloaded machine, over half of the admitted entries were still `unanswered`. With 1,000 awaited answers instead of 500,
one run in three still had 2%.

**Cost.** A member can name 3,750 dealers at once, and 750 a second after that. A request behind a burst can return later than one quote timeout after its call.

That budget still [dropped the answers to several gateways](bug-price-answers-shared-one-budget.md).

**Tests.** `answer_or_refuse_each_request_of_a_burst_to_many_dealers` and `answer_each_request_of_a_burst_that_takes_a_slow_gateway_several_quote_timeouts` in `price_requests.rs`.
