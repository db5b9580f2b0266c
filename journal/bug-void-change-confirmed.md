# `change submit` confirmed a change that had no effect

**Found by** an independent model tester of custody and reports. A scheduled roll fell between the check and the block in 7 of 16 timed submissions.

**Cause.** Nodes pass over an update that no longer applies, and the command checked it only beforehand.

**Fix.** The market keeps the reason for each void update. The command delivers the update, and then fails with that reason, also when it is repeated.

**Cost.** None.

**Test.** `report_a_final_change_that_has_no_effect`.
