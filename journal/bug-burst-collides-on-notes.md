# The first quotes of a tight burst collide on notes

**Found by** a model audit of loosened tests. A test of a burst once required no refused instruction, and then allowed every first attempt to be refused.

**Cause.** A quote names its notes when it is signed, and the amounts of other open quotes must not affect them, or a client could measure a holding with unfilled orders.

**No fix keeps both.** Take three simultaneous requests for half of a holding each. Any two can be filled together, so without collisions their notes must be pairwise
disjoint. Each set depends only on its own amount, and totals at least half of the holding. Three such sets do not exist. Waiting for each earlier auction instead
lets two unfilled orders use up the quote timeout. Naming the notes after the match gives every dealer a last look.

**Cost.** A collision costs one more auction and not the price, because the repeated quote has [exclusive notes](bug-honest-dealer-excluded.md).

**Test.** `refuse_no_instruction_of_a_burst_on_single_notes` in `orders.rs` has the original assertion, and is expected to fail.
