# FIX refused a valid acceptance of a terms amount

**Found by.** An independent model tester of the FIX connector.

**Symptom.** The acceptance of 1.102 for USD 15,000,000 got `150=8`.

**Cause.** The QuoteID hashed the dealer's signed reciprocal, which may be rounded up, while the acceptance's rate
always parses to the one rounded down.

**Fix.** The QuoteID hashes the price that the displayed rate parses to.

**Cost.** None measured.

**Test.** `accept_a_terms_price_that_its_dealer_signs_rounded_up` in `crates/member/fix/tests/fix`.
