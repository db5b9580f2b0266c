# A short-lived order expired although a dealer had quoted

**Found by** an independent model tester's recorded load: three orders with lifetimes of at most three quote timeouts expired under link faults. Those orders were not traced. A model developer found this cause by reading.

**Cause.** A first attempt that lacked a gateway took two quote timeouts, because the signers started their own wait only after the coordinator's. The shortest lifetime is one quote timeout plus 2 s, so a small further delay was enough.

**Fix.** The client's gateway announces an attempt near its order's deadline. If that attempt is short, all seven members ask its dealers from the start.

**Cost.** An order with a lifetime under two quote timeouts plus 3.5 s sends seven requests to each dealer.

**Not a bug.** A fault that delays an order beyond its lifetime still makes it expire, which is a true reason.

**Test.** `trade_a_short_lived_order_despite_a_slow_link_and_a_dead_gateway`.
