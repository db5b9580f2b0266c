# One member's order file locked out the others at its gateway

**Found by** an independent model tester of the limits. After a halt of 10 s with a file of 130,000 orders, none of another member's 15 orders traded.

**Cause.** All members' orders waited for credits in one first-in, first-out queue, and for a late dealer in another. Each refusal compared the total length.

**Fix.** Members take turns in both. A full queue still accepts the order of a member that has less than an equal share of its limit.

**Cost.** The queue can exceed its limit by the shares of the members that joined it last. If more members wait than the limit has entries, a further one is refused as before.

**What failed.** A first version left the dealers' queues shared, and let every repeated order precede all new ones. Seven of the 15 orders still got 429 for 20 s.

**Tests.** `accept_and_start_an_order_beside_another_members_backlog_from_an_outage` and `accept_and_release_an_order_beside_another_members_backlog_at_a_saturated_dealer`.
