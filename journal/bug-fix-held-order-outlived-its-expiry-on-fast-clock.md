# A held FIX order traded after its ExpireTime on a host whose clock was ahead

**Found by** a model review, as a suspicion. A model developer reproduced it on real processes.

**Symptom.** The clocks of the gateway and the engine were 40 s ahead of the ledger's. An order with an ExpireTime 15 s away waited for a catch-up, and traded after 29 s.

**Cause.** The acceptor dates an order by the later of the two clocks, and the core measured its age on the ledger's alone. The first 40 s of the wait thus did not count.

**Fix.** The core measures the age on the later clock too. The host's alone would fail for [a clock that is behind](bug-fix-orders-expire-on-slow-clock.md).

**Cost.** A forward step of the host's clock counts against the orders that are held at that moment.

**Test.** `count_the_wait_of_a_held_order_on_a_host_whose_clock_is_ahead`.
