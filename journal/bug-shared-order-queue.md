# One member's order file locked out the others at its gateway

**Found by** an independent model tester of the limits. After a halt of 10 s with a file of 130,000 orders, none of another member's 15 orders traded.

**Cause.** All members' orders waited for credits in one first-in, first-out queue, and the refusal compared its total length.

**Fix.** Members take turns. A full queue still accepts the order of a member that has less than an equal share of its limit.

**Cost.** The queue can exceed its limit by the shares of the members that joined it last. If more members wait than the limit has entries, a further one is refused as before.
The queue of a [saturated dealer](../docs/concepts/auctions.md) is still shared.

**Test.** `accept_and_start_an_order_beside_another_members_backlog_from_an_outage`.
