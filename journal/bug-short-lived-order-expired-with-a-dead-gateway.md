# A short-lived order expired although a dealer had quoted

**Found by** an independent model tester's recorded load: three orders with lifetimes of at most three quote timeouts expired under link faults. Those orders were not traced. A model developer found this cause by reading.

**Cause.** A first attempt that lacked a gateway took two quote timeouts, because the signers started their own wait only after the coordinator's. The shortest lifetime is one quote timeout plus 2 s, so a small further delay was enough.

**Fix.** The client's gateway announces an attempt near its order's deadline. If that attempt is short, all seven members ask its dealers from the start.

**Failed at first.** An attempt counted as short only with under one quote timeout plus 0.5 s to spare. Another independent model tester then saw 16 to 36 of 100 orders of 6 s expire, with a quote timeout of 2 s, beside a gateway that
was cut off from the ledger: its heartbeats ended the silence that used to start the signers' wait early. With that gateway killed, 9 to 16 expired, which was not traced. The bound is now two quote timeouts plus 0.5 s, and all 100 traded in one run of each.

**Cost.** An order with a lifetime under two quote timeouts plus 3.5 s sends seven requests to each dealer.

**Not a bug.** A fault that delays an order beyond its lifetime still makes it expire, which is a true reason.

**Tests.** `trade_a_short_lived_order_despite_a_slow_link_and_a_dead_gateway` and `leave_a_short_lived_order_its_time_for_settlement_despite_a_running_gateway_that_never_responds`.
