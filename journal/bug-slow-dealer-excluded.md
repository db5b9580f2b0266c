# A dealer that answered late within the quote timeout was excluded

**Found by** an independent model tester of the engine. A dealer that answered after 900 of 1,000 ms was left out after 6 to 11 bursts.

**Cause.** A repeated quote stopped waiting for its exclusive notes at the quote timeout, although their split starts only at the dealer's answer. It then went out on
shared notes, which its own split could spend, and that refusal counted against the dealer.

**Fix.** It waits for up to 1.5 s beyond the quote timeout, within the venue's extension. It stops earlier only if its splits have not started one quote timeout after the
answer. A quote that leaves without exclusive notes withdraws its request for them.

**Cost.** Such an auction closes later.

**Remains.** If a split takes longer than that wait, the quote can still be refused and count against its dealer.
Declining instead would cost the client the best quote, which now trades in the next attempt. Not counting the refusal would let a modified gateway fail matches for free, by withholding its split. Neither was built.

**Failed attempt.** The quote kept waiting, without a response, for as long as its split had started, so that the venue would repeat the auction. The test below then passed, and so did the others of late quotes and spoiled attempts.
But a slow ledger delays the trade as much as the split, so a quote on the split's outputs usually trades. On virtual time with every submission 3 to 4 s late, all 12 orders traded at the best quote without that change.
With it, three expired, one traded at a worse quote, and nine had a second refusal. When the venue's wait ends, a gateway cannot know whether its split will precede the trade, so it keeps sending the quote.

`refuse_no_repeated_quote_of_a_dealer_whose_split_takes_seconds` is expected to fail.

**Test.** `refuse_no_repeated_quote_of_a_dealer_that_answers_just_before_the_quote_timeout` in `spoiled_attempts/penalties.rs`.
