# A price that was given before its stated deadline was late

**Found by** an independent model tester of the clients, with one paused decision node.

**Symptom.** A dealer answered 0.35 s before its event's `deadline`. It got `late` or `sent`, and the client got `unanswered`.

**Cause.** The event's deadline is one quote timeout after the event. The client's gateway counted from its first relay, and each failed relay takes a quarter of that time.

**Fix.** The dealer's gateway judges lateness from the event, and confirms a delayed or repeated request that has no answer yet with the time that remains. The client's gateway waits that long, for at most a second quote timeout.
A modified dealer could use that wait to let its rivals' prices expire, so it ends while each of those is valid for 1 s more.

**Failed attempt.** Confirming every request doubled the messages of a burst, and a slow client's gateway then missed answers.

**Rejected.** Stating the client's deadline to the dealer would leave it a quarter of the timeout, on a clock that the two gateways only estimate. Three relays at once would show each request to three nodes,
and cover no other delay.

**Cost.** One more signed message for each such request, in a budget of its own at the relay. A silent dealer delays the reply by 0.2 s more. A rival's short lifetime can still end the extra wait.

**Tests.** `show_a_price_from_the_end_of_the_dealers_quote_timeout_although_relays_have_delayed_its_request` and `wait_at_most_two_quote_timeouts_for_a_dealer_that_claims_more_time`.

**Second fix.** With two failed relays, a rival's lifetime of 2 s still lost the price, because the wait beyond the first quote timeout ended with 1 s left of that rival's price. But the same relays had delayed the rival.
Each price now allows a wait until one quote timeout after the request left for the relay that returned it. It is then no older than after a wait without faults. `show_a_delayed_price_although_a_rivals_price_is_short_lived` fails without that.

**Open.** If relays delay the request to one dealer only, the rival's price is older. The client's gateway sees the same messages as from a modified dealer that confirms late and never answers, and it has one reply.
A reply that waits lets that dealer expire every short-lived rival, and one that does not wait lacks the price. `show_a_price_whose_request_alone_was_delayed_although_a_rivals_price_is_short_lived` is expected to fail.

**Refuted, by reading: `Pending` messages exhaust a relay's budget.** A relay gets each request once, and a dealer's gateway confirms it once to each relay. The relay allows 10,000 of them in 5 s for each pair of gateways, apart from the answers, and a client's gateway names at most 7,500 dealers in that time.
