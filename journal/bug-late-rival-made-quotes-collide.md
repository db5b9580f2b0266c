# One late rival got the best dealer excluded

**Found by** a model developer's simulation of a gateway that responds 5 s late, at four orders a second.

**Cause.** A venue extends an auction by up to 3 s, but a lease ends at the quote timeout, and exclusive notes were released 1.5 s later. The next lease then took the same
note, because a pool always offered its notes in one order. First and repeated quotes were refused, and the latter count against the dealer.

**Fix.** Exclusive notes stay reserved through the longest extension. Leases continue from the latest leased note, so a released one is offered last.

**Rejected.** Keeping a lease until its quote has an outcome, since a decline has none and the difference would show the holding. Leases of 3 s more for every
answer would need four times as many notes.

**Cost.** In the pool model, one seeded run each, the refusals among 150,000 orders at 2,500/s went from 65 to 67, and at 10,000/s from 831 to 864 of 200,000.
A pool with few notes still repeats most extended auctions once.

**Tests.** In `late_quotes.rs`: `refuse_no_repeated_quote_while_a_late_rival_extends_the_auctions` and `lease_no_note_of_an_extended_auction_while_others_are_free`.

**A wrong test.** `refuse_no_quote_directly_after_a_refused_one_while_auctions_are_repeated_for_a_late_rival` forbade refusals in two attempts of one order, and held for 4 of 24 seeds. In the others, an auction had been repeated
between the two refusals, or a backup had certified an attempt that the client's gateway had already replaced. Neither quote has exclusive notes, and the gateway counted no repeated refusal in any seed.
The test now forbids the refusal of an attempt that was sent after that of the one before it. It passed 32 seeds, runs three, and fails in those without exclusive notes.
