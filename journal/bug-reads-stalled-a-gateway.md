# One member's reads stalled its gateway

**Found by** an independent model tester of the clients. A member with 10,000 open netted trades polled `GET /v1/funding` on 2,000 connections, within its limit.
Twelve of another member's 20 kill switches got 503 after 15 s, and none of a third one's 20 orders traded.

**Cause.** Each read scanned all of the member's obligations for 5 ms on the core's thread, and calls ran in their order of arrival. The front end repeats each open call every 3 s, which multiplied the backlog.

**Fix.** Each call whose cost grows with a member's state, or that returns a page, passes through a queue. The core times it, and gives such calls a quarter of its thread, after 5 ms that they may spend at once.
The member that has used the least time goes next. A copy of a queued call adds nothing, and a call without a copy for 7 s is dropped. Every other call runs on arrival.

| Option | Why not |
| --- | --- |
| Four permits for each member in the REST server | The core would still spend all of its time on them, and the native API and FIX have no permits. |
| Running totals for the funding | It fixes one call of 13. |
| No repeats on the local link | That link drops replies when its queue is full, and a read that waits for its `min_height` expires without one. |

**Cost.** Such reads get at most a quarter of the rate that an otherwise idle core could give them. One scan is not interrupted, so it still delays other calls by its own duration.

**Tests.** `serve_an_order_and_a_kill_switch_ahead_of_a_backlog_of_scans`, and those of `gateway/scans.rs`.
