# The statement of an ended date changed after the time zone moved west

**Found by** an independent model tester, who fetched one date's statement before and after `change-calendar`.

**How it showed.** It covered the heights (0, 37], and later (0, 68]. A daily job never got the blocks in between.

**Cause.** Blocks after the change had the ended date again, and the binary search assumes that dates do not decrease.

**Fix.** A block's date in a report is at least that of each earlier change of the time zone. The drop copy had this rule for itself, and now shares it with both
statement paths. Refusing such a change would have left stored ones wrong. FIX's TradeDate still follows the present zone, in which an order names it.

**Cost.** The date of the change lasts longer. A date that such a change has already reopened returns to its first statement.

**Limit.** The committee's clock can also step back across midnight. A header does not carry the highest earlier wall time, so only a scan of all blocks could find that.
Any one block can end a date, and a step with its correction leaves no trace in the headers around it, so no search that skips blocks is stable. Accepting only every nth block as the end
would delay each statement by n blocks, and still read all of those. `keep_the_blocks_of_an_ended_date_after_the_clocks_step_back_across_midnight` is expected to fail.

**Test.** `return_to_no_ended_day_after_a_change_of_the_time_zone`.
