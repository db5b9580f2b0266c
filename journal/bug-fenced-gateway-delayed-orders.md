# A dealer's gateway that is cut off from the ledger delays every order that names it

**Found by** an independent model tester of [the heartbeats](bug-worse-quotes-on-a-slow-machine.md), which had caused it.

**Symptom.** With one dealer's gateway cut off from the settlement nodes, orders took 15 to 17 s for as long as that lasted.

**Cause.** A gateway without its lease can send no response, but its heartbeats had a channel of their own and still left. Each auction was therefore repeated for it.

**Failed attempt, undone.** It sent none while it lacked the lease, so venues treated it as dead. In the same script, orders took up to 5.7 s at first and then 2.2 to 2.5 s, with a quote timeout of 2 s.
But another independent model tester cut off the best dealer's gateway for 11 s, and 21 of 30 orders traded at a worse price, against none before. For four of them the dealer had quoted in time and was told `sent`.
Stopping the heartbeats later only moves that loss to the end of a longer outage, since a gateway cannot know when its lease will return. A worse price is worse than a delay, so the delay stays.

**Price requests.** For the 4 to 6 s before it loses the lease, such a gateway has no blocks. It declined a request whose deadline was over 3 s beyond its stalled estimate of ledger time, and now adds the local time since its last block.
A price's lifetime still counts from the estimate, which shortened it by up to 2.8 s in that script. The gateway cannot tell its outage from a halt, and unlike [a quote](bug-stalled-estimate-shortened-quote.md) a price has no bound on wall time, so a later start would prolong it beyond the dealer's lifetime after each halt.

**Open: a gateway that sends heartbeats and no response.** No rule removes that delay. Take one run in which that gateway never responds, and one in which it is correct, has the best quote, and its response is 10 s late.
Every other process sees the same messages for those 10 s. So a rule that trades sooner in the first run trades at a worse price in the second, which `keep_the_best_quote_of_a_running_gateway_that_is_later_than_the_longest_extension` forbids.
The budget of 60 s bounds the delay. The same argument holds for [two late dealers](bug-two-late-dealers-stopped-orders.md).

**Partly fixed: a lying leader can feign an overload.** It answered polls at once, so that it stayed leader, and raised the delay of its other acknowledgements along with the gateway's timeout. Orders that name such a gateway then expired, and no other order was affected.
A correct leader that is short of CPU for its rounds, while the other members idle, shows the gateway slow acknowledgements of one member too. Ignoring those would let the auctions of a starved machine close without late gateways again, so the median answer to a poll, which two members cannot move, is not enough.
But a correct leader queues polls behind rounds. So a missing response is now excused only if, within the same 30 s, a poll also waited 100 ms for the leader or for the median answer. With a delay of 450 ms the order
trades in 16 of 16 seeds; without the rule, seed 7 fails. Failed matches and unfunded awards are excused as before, since a slow leader alone can cause them. No real overload was run with this rule.
A leader that also delays a poll still feigns an overload for 30 s, but is replaced and suspended.

**Cost.** None was measured. A gateway without blocks now shows its dealer price requests that it used to decline.

**Tests.** In `late_quotes.rs`: `keep_the_best_quote_of_a_gateway_that_lacks_its_lease_for_two_auctions`, which the failed attempt breaks, and `decline_no_price_request_at_a_gateway_that_is_cut_off_from_the_ledger`.
`trade_in_the_first_auction_beside_a_running_gateway_that_never_responds`, `trade_in_the_first_auction_beside_a_gateway_that_never_regains_its_lease` and `trade_beside_a_gateway_that_never_responds_although_one_leader_also_delays_a_poll` are expected to fail.
