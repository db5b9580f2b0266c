# Statements merged the deposits of a batch

**Found by** an independent model tester of custody and reports. Three deposits were one credit of 4,350.00 without an id.

**Cause.** A movement was the net change of an asset in one event.

**Fix.** The change is divided among the deposits that the remittance lists, if they add up to it.

**Cost.** Statements of such periods have more rows than before.

**Test.** `show_each_deposit_of_a_batch_with_its_id`.
