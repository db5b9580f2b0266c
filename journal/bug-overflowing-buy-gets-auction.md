# A buy whose cost overflowed got an auction

**Found by** an independent model tester that checked its record against the promises. A buy of GBP 9 × 10^16 reached the dealers, whose quotes were then refused.

**Cause.** The least cash of an order became 0 if it was out of range.

**Fix.** It saturates upwards, so the order is `unfunded` without an auction.

**Test.** `start_no_auction_for_a_buy_whose_least_cost_is_out_of_range`.
