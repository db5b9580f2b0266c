# The simulator's oracle excused whole seeds

**Found by** a model's audit of the oracle's exemptions.

**Cause.** Two flags of the plan switched off the best-quote check and permitted expiries until healing, whether or not a fault reached
the order. An order with a short lifetime could always expire.

**Fix.** A fault must overlap the order, and affect the links, the gateway concerned or the ledger's quorum. A short lifetime needs a
concurrent fault or a lying node. Seeds 0 to 599 pass.

Later fixes narrowed the excuses for [lossy links and partitions](bug-checker-excused-later-attempts.md), and removed that for [a changed failure](bug-state-lost-with-the-disk.md).

**What was still looser than the first oracle.** A log of every excuse in about 1,600 seeds showed that no order with the default lifetime expired, and that one missed its best quote only
if the deciding attempt took over 4 s, or a lossy link had caused a signed timeout. The rules now follow that.

| Finding | Was excused by | Is excused by |
| --- | --- | --- |
| An order with the default lifetime expires | A possible halt of any length, or any restart of its gateway | An older disk of its gateway, or a single outage beyond the promised quote timeout plus 3 s |
| A short-lived order expires | Any fault, or any faulty node, even one that tells no lie | A fault within its lifetime, or a lie that delays, of a node that it uses. One lying coordinator or prover can use up a lifetime of 3 s, and the first oracle had no such orders. |
| A better quote is missed | Any fault of that dealer's gateway. The times and timeouts of all attempts counted. | That fault only if the deciding attempt outlasted the quote timeout. Only that attempt's time and timeout count. |
| A repeated order conflicts with its own terms | Any forged trade and a lost disk | Only a forged trade without the memo's salt. The terms are then on no disk and on the ledger only as commitments, so no gateway can compare them. |

The first version summed a gateway's outages, which an independent model reviewer found too loose.

**One new excuse.** In seed 82814, a halt kept a wiped gateway from catching up for 2 s after its restart. The oracle counted the recovery from the restart, so it missed that the fault
reached a short-lived order 1.1 s after the halt. That is [an open limit](bug-withheld-requests-lost-the-best-quote.md). Such a halt now counts as the gateway's fault, for short lifetimes only.

**One excuse that returned.** In seed 86153 a halt of 12 s and six refused matches of a lying dealer used up the default lifetime, which is computed for that dealer alone. A halt of over the quote timeout plus 3 s again excuses an expiry,
but only of an order that names the lying dealer and had over two attempts.

**Cost.** None for the product.

**Test.** `keep_every_promise_under_every_kind_of_fault_and_byzantine_behavior` runs the narrower rules. No test fails without them.
