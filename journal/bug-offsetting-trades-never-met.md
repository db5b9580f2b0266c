# Offsetting obligations of one pair never met in a set

**Found by** an independent model tester of netting. Two dealers had bought the same bond from each other, or a client had switched bonds. Neither party had a shortfall, and nothing settled.

**Cause.** A set held one role and one bond, and each set's debit is escrowed alone.

**Fix.** A pair's turns follow from its first open obligation, so a set holds both roles. After a release, a tenderer merges its groups with one counterparty if it can then fund more
obligations. A quarter of the passes keep the groups, since one missing bond voids a merged set.

**Cost.** A switch that needs the merge settles a few passes later than a funded one.

**Test.** `settle_opposite_purchases_of_two_dealers_that_hold_nothing`, `settle_a_switch_for_which_neither_party_has_the_gross_cash`.
