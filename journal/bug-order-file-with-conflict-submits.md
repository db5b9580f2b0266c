# An order file with a conflicting id submitted its other orders

**Found by** an independent model tester of the members' clients. One row was `not_accepted`, and the other settled.

**Cause.** The check before a submission passed every known id without comparing its terms.

**Fix.** The check and the submission look up the original in one function. A gateway that has rebuilt a trade from the ledger without its fingerprint needed [a second fix](bug-check-passed-a-conflict-on-an-empty-disk.md).

**Cost.** None.

**Test.** `report_a_conflict_when_an_order_is_only_checked`.
