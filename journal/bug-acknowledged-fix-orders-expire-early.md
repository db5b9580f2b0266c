# Acknowledged FIX orders expire early (open)

**Found by** an independent model tester. Orders got `150=0`, and then expired without an auction although their lifetimes had not ended. None traded after its failure.

| Trigger | Repeats | Cause |
| --- | --- | --- |
| All disks stall for 13 s | 20 of 20 orders, and none in a stall of 7 s | The acceptor submits an order after its sync, and `Lifetime::start` charges that age to the lease. |
| A takeover by a replica whose clock is 15 s ahead | 39 of 120, and 0 of 60 with correct clocks | `is_within_lease` compares the successor's clock with the time of receipt from its predecessor's. |

Both checks keep an old disk from [trading a finally failed order](order-deadlines.md), so they err towards expiry. No option below was built.

| Option | Objection |
| --- | --- |
| Charge no age to a `SubmitOrder` | A delayed copy of that call could start an order that the acceptor has since rejected. |
| Count a checked order as held | The acceptor also checks duplicates that it never submits, so this needs a new call and a release on every path. |
| Skip the acceptor's check in a takeover | The core's check remains, but takes a time of receipt from a host that was ahead as recent. |
| Store the time of receipt on the clock of the replicated log | The likely fix of the second case. It changes the FIX log's format. |

**Tests.** The expected failures `trade_a_fix_order_whose_sync_outlasts_its_lease` and `start_an_acknowledged_order_after_a_takeover_by_a_replica_whose_clock_is_ahead`.
