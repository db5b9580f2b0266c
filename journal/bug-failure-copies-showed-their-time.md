# Settlement nodes saw when an order failed

- **Found by:** the simulator's comparison of a settlement node's views.
- **Symptom:** a node could tell a history with an unfilled order from one without.
- **Cause:** a gateway wrote its [page of failures](bug-state-lost-with-the-disk.md) when one became final, in a size that grew with their count.
- **Fix:** it writes the latest page, padded to 16 KiB, at each whole second of its own clock. Controls go ahead of pages, so a slow node does not delay the kill switch.
  A node alternates between two files for each register and overwrites them in place, which takes one data sync instead of a new file, a rename and two syncs. Small values [now share one file](bug-register-writes-delayed-trades.md).
- **Cost:** up to 256 KiB/s from each gateway, even an idle one. With the `full` profile's 56 gateways, each node does 56 syncs and writes up to 0.9 MB a second. A failure is final up to 1 s later.
- **A regression:** an independent model tester put a dealer's gateway on a 1 Mbit/s uplink, which the writes saturated, and its best quote lost 4 of 6 auctions. The first page now has 1 KiB until about ten failures
  outgrow it, which a node sees once, and a write waits longer before it is repeated. A gateway past that count still needed 2.1 Mbit/s.
- **Its fix:** the periodic write is now a delta of 1 KiB to the next of 16 further registers, with the failures that this register has taken since the page was last written whole. The register follows from the
  version alone, so it shows nothing. The page is written only when it or a delta is full. A single such register would show every 13th failure, and a periodic write of the page would still fill a
  slow uplink for 2 s each time. `gateway::send_little_from_an_idle_gateway_with_twenty_failures` and `gateway::restore_the_failures_of_pages_and_deltas_on_any_disk` test it.
- **What remains visible:** a second in which more failures become final than a delta has room for, which is about 13 if it is empty. No fixed rate below the rate of failures can hide that without delaying them.
  A full page is followed at once by the next register, so a node can count other failures in steps of at most about 160. A strictly fixed rate would limit a gateway to 160 final
  failures a second. Moving to the next register at every write would overwrite a failure after 17 minutes.
- **Test:** `simulator::hide_amounts_losing_dealers_and_unfilled_orders_from_a_settlement_node`.
