# Raising `auction_byte_budget` deleted losing quotes

**Found by** an independent model tester of the operator's tools. The archive was far below its new budget.

**Cause.** The budget was enforced as a count of segments, whose size follows the budget. Older, smaller segments counted as large ones.

**Fix.** The budget is compared with the sizes of the full segments.

**Cost.** One `stat` for each segment and sync. The open segment, 1/64 of the budget, is not counted.

**Test.** `delete_no_segment_below_a_raised_budget`.
