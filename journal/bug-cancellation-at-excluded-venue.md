# A cancellation at an excluded venue counted against its client

**Found by** a model review of the code. A simulation reproduced it.

**Symptom.** A client removed a venue from its list while its order was in an auction there, and cancelled the order. The venue matched it, the ledger refused the match, and the dealer counted that.

**Cause.** The revocation was announced only to the coordinator that the venue's link knew. The link has none for an order that it has dropped or is moving to another member.

**Fix.** Without a known coordinator, the announcement goes to all seven members of each venue that has not ended the attempt. It holds only the attempt's digest.

**Cost.** Seven small messages in that case. Any of those members can then delay the revocation by 1.5 s, as a coordinator could.

**Test.** `refuse_no_match_of_a_client_that_cancels_at_a_venue_that_it_has_just_excluded`.
