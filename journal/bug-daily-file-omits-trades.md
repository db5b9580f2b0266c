# Daily drop-copy files omitted trades

**Found by** an independent model tester of leads, with clocks that ran ahead across midnight, and one of the operator's tools, with a change of the time zone.
Each export succeeded, and some trades were in no day's file.

**Cause.** The export took a day as one range of heights, which it found by a binary search on the blocks' dates. Those dates are not monotonic after a clock correction.
They were also computed in the market's current time zone, so a change moved the boundaries of days that had been exported.

**Fix.** The range is found on ledger time, which never steps back, with two days of margin. Each trade in it is selected by its own date, in the zone that was in force at
its block. A directory that lacks a market update cannot know that zone, and is refused.

A second tester then showed that a zone further west reopened a day that had ended. The date now stays at least that of the change's block.

**Rejected.** A search whose probes do not depend on the ledger's height gives each trade one file, but one probe that meets a wrong clock empties every later file.
A scan from the first block is exact, but grows with the age of the network.

**Cost.** An export lists the records of up to five days instead of one; it reads terms for only its own. This was not timed.

**Tests.** `export_each_trade_under_its_own_date_after_a_clock_correction`, `keep_the_date_of_a_block_when_the_time_zone_changes`, `return_to_no_ended_day_after_a_change_of_the_time_zone`.
