# A starting gateway traded outside the published collar

**Found by** an independent model tester of the operator's tools.

**Symptom.** A gateway started from a backup 2.5 s before the decision nodes. With every node ready, a buy without a limit settled at 1.10011, although the published collar ended at 1.0605.

**Cause.** A node asked for the latest publication once at its start, and then every 10 s. That request has no answer if nothing is newer, so nothing could wait for it.

**Fix.** A gateway asks all decision nodes for the time of their publication every 500 ms, and fetches a later one. It starts no attempt until five nodes of one venue have reported
none later than its own. If five of that venue have stored a publication, one of the two quorums' common nodes is correct. The check is repeated when the publisher changes.

**Rejected.** Delaying readiness would stop payments, reads and challenges during an outage of the venues. Asking every node for the publication itself could transfer 84 MB.

**Cost.** One round trip before a process's first attempt. Until then, `/v1/instruments` and the validation of a new order still use the earlier prices.

**Still open.** A publication is confirmed by any five decision nodes, so a whole venue can lack it, and answer first. A running gateway that misses a publication also finds it only at its next poll.

**Failed attempt.** Requiring five nodes of every venue held that order back. But a gateway that started during one venue's outage then sent no order, even with a limit of its own: it expired in
`trade_after_a_start_with_a_price_publisher_while_a_venue_is_down`. No rule among the venues avoids both. A gateway cannot tell a venue that is down from one that is cut off with a later publication, so either it or the publisher would have to wait for every venue.
A timeout would only make the case rarer. A fix needs the publication's time at the settlement nodes, which was not built.

**Tests.** `sign_no_outdated_collar_after_a_start_that_missed_the_publication`. `sign_no_outdated_collar_after_a_start_beside_a_venue_that_missed_the_publication` is expected to fail.
