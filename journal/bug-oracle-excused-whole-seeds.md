# The simulator's oracle excused whole seeds

**Found by** a model's audit of the oracle's exemptions.

**Cause.** Two flags of the plan switched off the best-quote check and permitted expiries until healing, whether or not a fault reached
the order. An order with a short lifetime could always expire.

**Fix.** A fault must overlap the order, and affect the links, the gateway concerned or the ledger's quorum. A short lifetime needs a
concurrent fault or a lying node. Seeds 0 to 599 pass.

Later fixes narrowed the excuses for [lossy links and partitions](bug-checker-excused-later-attempts.md), and removed that for [a changed failure](bug-state-lost-with-the-disk.md).

**Cost.** None for the product.

**Test.** `keep_every_promise_under_every_kind_of_fault_and_byzantine_behavior` runs the narrower rules. No test fails without them.
