# A REST dealer lost requests whose auctions were open

**Found by** an independent model tester of the limits, without a fault.

**Symptom.** Of 100 packages of 128 lines to 40 dealers, a dealer that resumed from its cursor after 8 s got 26 or 51, and no error. The other orders failed as `quote_timeout`.

**Cause.** The REST front end retained 131,072 lines for all members, and evicted the oldest event whatever its deadline.

**Fix.** Eviction stops at a request whose deadline has not passed.

**Cost.** Beyond that limit, the front end holds the events of up to one quote timeout. The core holds those requests for longer.

**Test.** `evict_no_request_before_its_deadline`.
