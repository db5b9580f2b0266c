# A failed venue held a dealer's only note

**Found by** an independent model tester. With one venue's instruction nodes killed, the best dealer lost orders at a healthy venue.

**Cause.** A certified trade held its notes until its quote expired, which is longer than an auction waits.

**Fix.** An award that three members of another venue have sent takes those notes, once the trade's venue has settled nothing for the gateway in 2 s on both clocks.
A halt stops ledger time, and a venue that is only overloaded keeps settling.

**Failed first.** Ledger time alone. It jumps when a gateway catches up, so two seeds reused the notes of a trade that had just been certified:
`keep_the_notes_of_a_new_certified_trade_when_the_gateway_catches_up_with_the_ledger`.

An independent model tester then found that a stall of 2.8 s made an order with a lifetime of 5 s expire, whose notes another award had taken. A trade now keeps its notes
if its attempt ends with its order, or accepts a price: `keep_the_notes_of_a_slow_certified_trade_whose_order_has_no_time_for_a_repeat`.

**Remains.** The stalled trade still counts as sold, so the dealer declines what only that amount would cover. Quoting it again would refuse one of two trades whenever the venue is only slow, and was not built.

**Cost.** Such an award waits up to 2.6 s. If the stalled trade arrives after all, one of the two is refused and repeated.

**Test.** `keep_the_best_quote_of_a_dealer_whose_only_note_a_failed_venue_holds`.
