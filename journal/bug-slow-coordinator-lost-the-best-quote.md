# One slow coordinator cost the best quote

**Found by** an independent model tester. With 0.8 s of delay between a coordinator and its peers, 10 of 10 orders took the worse quote.

**Cause.** After 1 s without a certificate, another award took the dealer's only note. Each repeat lost the note again, and two refusals left the dealer out.
If backups repeated the award instead, the dealer did not answer, and was waived.

**Fix.** An order that has lost its notes gets a note of exactly its amount, so other awards use the rest. A funding whose notes are spent is sent again, and the ledger's refusal starts the repeat.

**Rejected.** Keeping the notes until the funding cannot trade: one lying coordinator could then lock a holding for 7 s at a time.

**Cost.** One split and one refused instruction for such an order.

**Tests.** `fund_the_repeat_of_an_order_that_has_lost_its_notes_with_exact_ones` and `keep_the_best_quote_of_a_dealer_whose_note_another_order_takes_from_an_isolated_coordinator` each fail without their half of the fix.
`keep_the_best_quote_of_a_dealer_whose_note_other_orders_take_from_a_slow_coordinator` passes with [the client's rule](suspicion.md) alone. It had switched the client's venue list for its competing orders,
which dropped its own orders from the slow venue. A second version sent them from the rival, and tested nothing, since a dealer's change of venues waits for its quotes. Another client now sends them.
