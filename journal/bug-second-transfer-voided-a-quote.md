# A second transfer still voided a sent quote

**Found by** an independent model tester, on the fix that makes a dealer's payments wait for its open quotes.

**Cause.** A waiting transfer is compared only with the quotes from before its arrival, since later quotes count it as paid. A second transfer overtook it and ignored its amount, so the two together took what a quote between them needed.

**Fix.** A payment counts every earlier waiting one as paid.

**Test.** `keep_a_quote_fundable_that_was_sent_between_two_transfers`.
