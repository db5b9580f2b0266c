# A starting gateway omitted limits from its answer

**Found by** an independent model tester of custody. On an empty disk, `GET /v1/controls` lacked the limit of a bond that was listed after genesis. An edit of that answer deleted the limit.

**Cause.** The front end needs an instrument to format its bounds, and dropped each entry whose instrument the market still lacked.

**Fix.** The read fails as `unavailable`. The kill switch must not wait, so its response has `limits: null` then, and also until the gateway has read its copies.

**Cost.** An earlier Python client raises a validation error on that response, although the switch has changed.

**Tests.** `format_no_limits_while_the_market_lacks_one_of_their_instruments`, and `test_trade_no_order_that_precedes_the_kill_switch_at_a_starting_gateway`.
