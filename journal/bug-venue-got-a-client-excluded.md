# A venue's delays made a dealer decline a correct client

**Found by** an independent model tester, as a lead, and by the measurement in [Suspicion](suspicion.md).

**Cause.** A dealer's gateway excluded each decision node whose funded awards did not trade, and the client once three were excluded. It also counted each match that the client had revoked on a running ledger.
A failed venue causes both for a correct client, whose orders then took worse quotes.

**Fix.** At most two nodes of a venue are excluded for one client, so five still get responses. A refusal counts only within 1.5 s of the match, before any correct gateway revokes it.

**Cost.** A client that colludes with a venue's slow leader can void matches without being excluded.

**Tests.** `keep_quoting_to_a_client_whose_awards_have_failed_at_every_member_of_a_venue`, `exclude_at_most_two_members_of_a_venue_and_never_their_client` and `keep_quoting_to_a_client_that_cancels_every_slow_match`.
