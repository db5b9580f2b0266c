# An order that had yielded its notes lost its funds

**Found by** an independent model tester of the fix for starved payments, which had caused it.

**Symptom.** A client with 1,000,000 in one note sold 600,000 during a venue's outage. A transfer of 800,000 waited, as it should. After a further transfer of 1,000, both applied, and the sale was `unfunded`.

**Cause.** The allocator tied a commitment to a request for notes. An order that gave its notes to the small transfer thus gave up its funds too, and returned as a new request.
Reading the allocator showed the same loss on four more paths:

- A waiting order that was overtaken started again as uncovered.
- An order that was postponed, as by a change of the market, released its request.
- An order from before a restart held its notes with a commitment of 0, so a later transfer of any size was covered, and made it yield.
- A request got a new position when it joined the queue. A later, uncovered transfer then had no commitment before it, joined too, and made the order yield.

**Fix.** An order's commitment lasts from the time that the holding covers it until it fails or trades. Without notes its request is suspended, and the next one joins the queue at once. Its position among commitments is that of its arrival, apart from its position in the queue.
A starved award still takes an order's funds, as it must for two dealers that order from each other.

A second tester showed that an order which had no notes at a takeover still lost its funds, since only notes are logged, and orders resume by their deadlines. The catch-up now commits the funds of such orders in their order of arrival, before any payment is served.

Awards keep the position of their commitment. With that of their arrival, uncovered ones were queued one at a time, and `simulate_pools` raised a sellout's longest wait from 527 to 1,575 ms.

**Cost.** A request that the holding does not cover beside a postponed order now waits for that order, and an award for 1 to 2 s. The model's figures for the four contended workloads are unchanged.

**Tests.** `keep_the_funds_of_an_order_*` in `dealer_funding/shared_holdings.rs`, three tests of the allocator, and its property test, whose orders now yield and return.
