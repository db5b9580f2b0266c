# A repeated quote got no exclusive notes once the first request had expired

**Found by** an independent model tester of the trading core. With a quote timeout of 10 s and a dealer that answered after 8.5 s, 2 to 5 of 12 overlapping orders settled at a worse dealer.

A model developer saw the same under overload, on the `full` profile at 2,500 orders/s beside other work, with one dealer best on 90% of orders. The ledger refused 37,588 instructions for a spent note,
and about half of that dealer's repeated quotes were repeated again. After six refusals the client leaves a dealer out, so 66 of 100,000 orders had a wrong winner and 33 did not trade.
The same workload passed on an idle machine. At 3,600 orders/s, an instrumented build showed that most repeated quotes had not asked for exclusive notes.

**Cause.** The collision was a flag on the refused request, which the gateway drops at its expiry. The flag was read only when the dealer answered the next attempt.

**Fix.** The gateway records the collision by order and dealer, for three attempt lifetimes of ledger time.

**Wrong guess.** That splits were too slow or failed in chains. They took 0.7 to 1.4 s under overload, and none of the frequent ones failed.

**Cost.** One small record for each refusal. A client can delay the use of a collision's exclusive notes by that time, instead of by one lifetime.

**Test.** `refuse_no_repeated_quote_of_a_dealer_that_answers_after_the_first_request_has_expired` had three second refusals without the fix.

## Open

A dealer is still left out of an order after six refusals, or after two near its deadline, and a restart of its gateway drops its collisions.
After the fix, the workload above had no wrong winner at 3,000 orders/s, and 1,289 refusals. That run was less overloaded than the first. Nor had it one at 1,200 or 2,500 orders/s with new seeds.

**Failed attempt.** Refusals for spent notes no longer counted towards the six. The honest case then traded at the best quote, but a dealer that names missing notes spoiled all nine attempts of two existing tests,
and could have held the order until it expired. The client's gateway sees the same refusal from both, so any limit can cost a price, and no limit lets a dealer stop an order.

**Rejected, not built.** Logging collisions would not cover a restart before the refusal: no quote is logged, so the new process cannot tell which order a refusal concerns.

`keep_the_best_quote_of_a_dealer_whose_notes_are_refused_six_times_under_overload` and `refuse_no_repeated_quote_of_a_dealer_whose_gateway_restarts_after_the_first_refusal` are expected to fail.
