# A waiting `order submit` traded a cancelled order

**Found by** an independent model tester of recorded client traffic. An order with a lifetime of 5 s was cancelled over REST. Its gateway lost its disk, and the order then traded.

**Cause.** The command used the native client's resubmission of open orders, which knows neither a cancellation by another caller nor the original deadline.

**Fix.** The command submits once, and reports an unknown outcome if the gateway loses the order. The user decides whether to repeat it.

**Cost.** A command no longer continues by itself across a lost disk.

**Test.** `submit_no_order_again_that_the_gateway_has_lost`.
