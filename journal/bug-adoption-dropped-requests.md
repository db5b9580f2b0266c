# During `adopt-rules`, bond orders missed the best dealer

**Found by** an independent model tester of the operator's tools. With a short restart, one order in seven traded at a worse price.

**Cause.** A gateway that had read the adoption held back every bond request without a date bound for good. Other dealers had already quoted, and the venue matched them.

**Fix.** It accepts such a request if it expires before the first record time, which follows the adoption by the longest lifetime of an order under rules 1.

**Cost.** None.

**Test.** `keep_the_best_quote_if_its_request_arrives_after_the_adoption` in `rule_adoption.rs`.
