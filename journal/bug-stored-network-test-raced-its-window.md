# The stored-network test raced its challenge window

**Found by** a model developer's test run on a loaded machine, which left no log. Another ran the tests of both stored networks 64 times at a load average of 83 to 262, four of them on one core, without a failure.
Load slows the ledger's time together with the commands.

**Cause.** The test ran seven commands between seeing a claim as pending and the ledger's receipt of its challenge, and the stored window is 5 s. With the test process paused for 1 s at a time, the challenge came too late,
and `open_the_stored_network_and_continue_trading` failed. The product was right. Whether the first failure had this cause is unknown.

**Fix.** The change is proposed and signed before the order, so two commands remain. Every assertion and the window are unchanged. A stall of 5 s in the test alone still fails it, and a longer window would need another fixture.

**Cost.** None for the product.

**Test.** `open_the_stored_network_and_continue_trading` passed one run with the same pauses.
