# One wrong clock dated all later prices a year ahead

**Found by** an independent model tester, who ran `market publish-prices` once with a clock that was a year ahead.

**How it showed.** The next publication, from a correct clock, was dated 365 days ahead, so the alert on the age of prices could not fire.

**Cause.** The command's clock gave the time that both orders and dates publications.

**Fix.** The command takes the wall time of the ledger's latest certified block, which it already read. Without a quorum it first kept its own clock, which left the bug in a halt. It now takes
the latest certified block that any node reports, and fails if none does: a second model tester showed that such prices were dated 1970. A bound in the nodes was rejected: the core that holds the market has no wall clock, and a halted ledger's time would refuse correct publications.

**Cost.** Prices that are published in a halt are dated at its start, and one settlement node must answer. A time that is already ahead stays until another publisher is appointed.

**Test.** `date_prices_by_the_ledger_although_the_publishers_clock_is_a_year_ahead`.
