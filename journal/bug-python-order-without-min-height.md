# The Python client sent orders without `min_height`, and could repeat an oversized page for ever

**Found by** an independent model tester of the clients, from the code. Both were shown against a scripted server only.

**Cause.** Only reads carried the height, so a lagging gateway could judge an order under an older market. Every page had 1,000 items, and that many large packages with their quotes exceed a member's 64 MiB.

**Fix.** A new order carries the height. Each `overloaded` halves the page.

**Cost.** An order waits for a lagging gateway. Directly after a settled trade, an independent model tester measured 60 to 120 ms for a submission instead of 10 to 20 ms, in one run of 12 orders on a loaded machine. After an overload, a list continues with smaller pages.

**Tests.** `test_submit_an_order_with_the_tracked_min_height` and `test_halve_a_page_that_exceeds_the_memory_of_the_gateway`.
