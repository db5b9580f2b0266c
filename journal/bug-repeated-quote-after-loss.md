# A repeated quote was `sent` after its `lost` event

**Found by** an independent model tester of the clients.

**Cause.** The reply to a repeat was the first answer's state in every stage but the matched and expired ones. `sent` means that the quote can trade.

**Fix.** A lost quote replies `lost`.

**Test.** `answer_a_repeated_quote_with_its_reported_loss`.
