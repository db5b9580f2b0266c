# A disclosure could present padding as losing quotes

**Found by** an independent model tester of the offline verifiers. A trade with one quote verified as one whose price two competitors had matched.

**Cause.** A decision has a padding score for each dealer without a tradable quote. It committed to the winning price, under a blinding that the client can derive.

**Fix.** Refusing a quote whose blinding is the padding's is not enough: nothing certifies the salt, so a client that converts every padding score can state another salt.
Padding now commits to the worst score that an opening can hold, which no package reaches, and a single line only at the extreme price. A disclosure never lists a rival at that value.

**Stored decisions.** Those that commit `47127f6` certified are padded with the same commitment as a real tie, and a decision has no version. No verifier can refuse the one and accept the other, so it
must certify neither. A venue now commits to a tie under a hash of the quote's blinding, as it does for every rival of a package. Padding has no such preimage. The verifier reports a tie without one as `unverified`.
That also affects the real ties of stored decisions. A venue computes the rivals' commitments of an auction with a tie, which it otherwise takes from the quotes.

**Cost.** None on the trading path. Opening a stored decision computes its commitments up to three times.

**Test.** `refuse_padding_that_is_presented_as_losing_quotes`, `open_a_stored_decision_that_is_padded_with_the_winning_price`,
`certify_no_invented_tie_in_a_stored_decision_under_another_salt`, `certify_real_ties`.
