# A disclosure verified with an altered price

**Found by** an independent model tester of the offline verifiers. After a bond's coupon was corrected from 3% to 6%, a trade at 100 verified at 98.75.

**Cause.** A receipt commits to quantity and cash. The price follows from the accrued interest, and the verifier accepted that of any version of the terms.

**Fix.** Superseded terms keep the ledger time of their replacement, and the verifier takes those in force at the trade's block. Under ledger rules 1 an attempt outlives an update,
so both versions count for the quote timeout plus 10 s.

Without the auction, a price could still be altered within the rounding of its cash. A commitment to the price in the event would need new ledger rules, but the receipt
already certifies both encrypted memos, and a memo has the price. A disclosure therefore carries the key of its one memo, and the verifier encrypts the disclosed terms again
and compares the result. AES-GCM-SIV does not commit to its key. But the commitments fix the memo's two secrets, so another key would have to reproduce 64 bytes of keystream.
Each attempt and each quote has its own key, so it opens no other trade.

A file of version 1 or 2 has no key, and must still verify. Nothing in it fixes the last digits of a price unless it has the auction, so the verifier states that it has not checked them.
It cannot refuse such a file for an altered price. A real trade at that price has the same commitments, and differs only in the memos' ciphertext, which is pseudorandom without the key. So any rule that refuses
the one also refuses the other. `refuse_an_altered_price_in_a_disclosure_without_a_memo_key` is expected to fail.

**Cost.** The disclosure's format has version 3, and 49 more bytes.

**Tests.** `accept_only_the_price_under_the_terms_at_the_time_of_the_trade`, `refuse_a_price_that_is_altered_within_the_rounding_of_its_cash`,
`report_exact_prices_only_with_a_memo_key_or_an_auction`.
