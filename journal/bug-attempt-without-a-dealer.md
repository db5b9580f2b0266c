# After a suspension, an order's attempts named no dealer

**Found by** an independent model tester of the operator's tools, by reading. The suspected panic did not occur in a gateway test, but a tradable order failed as `refused`.

**Cause.** An order named two dealers. One had used up its attempts, and the other was then suspended. The order was still valid, since
one dealer was not suspended, but its next attempts named no dealer, which a venue finds invalid.

**Fix.** An attempt without a dealer takes the path of an order that its remaining dealers cannot fill: it asks the left-out dealer once
more, or fails.

**Cost.** None.

**Test.** `ask_a_left_out_dealer_once_more_if_the_other_dealer_is_suspended`.
