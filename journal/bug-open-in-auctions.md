# A worse quote wins if the best dealer's gateway is over 3 s late

An independent model tester showed it on real processes. The test `keep_the_best_quote_if_its_gateway_pauses_beyond_the_longest_extension` is expected to fail.

Until a response arrives, the venue's view of a slow gateway equals that of a dead one.
Any rule that closes the auction despite a dead gateway therefore closes it despite a sufficiently slow one, and a rule that does not lets one dealer stop the order.
This does not cover delays that overload causes, which were not examined.
