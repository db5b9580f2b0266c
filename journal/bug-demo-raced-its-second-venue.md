# The demo's double submission could wait for ever

**Found by** the test of the demo, which failed once while the machine was short of memory. Twenty-four further runs passed.

**Cause, from reading.** The scene waits until the ledger refuses the second venue's instruction. A dealer that has read an order's trade now funds no other award of it, so a venue that falls one block behind sends none.

**Fix.** The scene pauses the instruction nodes for 1 s, in which both venues decide. A venue that is slower than that still misses.

**Test.** `pass_every_check_and_leave_nothing_behind`.
