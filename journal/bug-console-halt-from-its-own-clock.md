# The console judged a halt by its own clock

**Found by** an independent model tester of the console, by reading. It was not shown on processes.

**Cause.** A block's age was the console's clock minus the block's timestamp. A clock that was ahead showed a running ledger as halted, and one that was behind hid a halt.

**Fix.** Once a session has seen three headers, the age counts on the monotonic clock from the latest one's arrival. Before that, the clock can only raise it.

**Limit.** The charts still compare the two clocks.

**Cost.** Not measured. It makes no further request.

**Test.** `measure_the_age_of_a_block_whatever_the_offset_of_the_clock`.
