# A dealer's matched book never settled after an outage

**Found by** an independent model tester of netting. Its gateway returned after a minute, and nothing had settled 180 s later.

**Cause.** Each client tendered it one set until one settled, but it could afford only several together. Each expiry also lengthened the back-off.

**Fix.** A tender or a release of the counterparty ends its absence too, and an expiry adds no back-off.

**Cost.** A counterparty that alternates releases and expiries keeps more of a tenderer's funds in escrow.

**Test.** `settle_the_matched_book_of_a_dealer_that_returns_after_its_sets_have_expired`.
