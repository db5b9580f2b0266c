# One wrong clock dated all later prices a year ahead

**Found by** an independent model tester, who ran `market publish-prices` once with a clock that was a year ahead.

**How it showed.** The next publication, from a correct clock, was dated 365 days ahead, so the alert on the age of prices could not fire.

**Cause.** The command's clock gave the time that both orders and dates publications.

**Fix.** The command takes the wall time of the ledger's latest certified block, which it already read. Only without a quorum does it use its own clock, since prices must
be publishable in a halt. A bound in the nodes would cover that too, but the core that holds the market has no wall clock, and a halted ledger's time would refuse correct publications.

**Cost.** None. A time that is already ahead stays until another publisher is appointed.

**Test.** `date_prices_by_the_ledger_although_the_publishers_clock_is_a_year_ahead`.
