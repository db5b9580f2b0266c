# A deposit file passed its check, and then applied in part

**Found by** an independent model tester of the operator's tools. Rows 1 and 10,001 together exceeded the supply limit.

**Cause.** Each call of 10,000 rows was checked alone.

**Fix.** A dry run returns each asset's supply and new total, and the client adds the totals of all calls.

**Cost.** None.

**Test.** `refuse_a_deposit_file_whose_calls_together_exceed_the_supply_limit`.
