# FIX forgot a dealer's live price

**Found by.** An independent model tester of the FIX connector.

**Symptom.** A price that lasted 35 s got no QuoteResponse, and its copy was reported as not sent before it traded.

**Cause.** Requests were kept for the quote timeout plus 20 s, but a price lasts up to 60 s.

**Fix.** Price requests have their own queue, and are kept 60 s longer.

**Cost.** None measured.

**Test.** `report_the_expiry_of_a_price_with_the_longest_lifetime` in `crates/member/fix/tests/fix`.
