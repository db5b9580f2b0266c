# A hung dealer program used up the waiting budget of its gateway's other dealers

**Found by** an independent model tester, as a suspicion. A model developer reproduced it on virtual time.

**Symptom.** After 100 s in which one dealer's responses were missing, a worse quote won although another dealer of the same gateway was only 2.5 s late.

**Cause.** A venue kept one budget of 60 s for each pair of gateways. A gateway signs a timeout only after a round trip to the dealer's program, so a program that stalls again and again spends it.

**Fix.** The budget is for each dealer and client's gateway.

**Failed first.** An independent model reviewer saw that this alone let a modified gateway with five dealers quote late all the time. A wait that ends in a quote or decline now also counts against one budget of the gateway.
A hung program gives neither.

**Cost.** Two programs that keep stalling for under 3 s and then answer use up that shared budget, since a venue cannot tell them from a gateway that quotes late on purpose. One such program did not, in 200 s on virtual time.

**Tests.** `wait_for_the_best_quote_after_another_dealer_of_its_gateway_has_used_up_its_budget` and `stop_waiting_for_a_gateway_whose_dealers_take_turns_at_answering_late`.
