# An honest dealer was excluded for its collisions

**Found by** independent model testers of replays and of the trading core. At 1,200 orders/s, 750 of 108,491 orders traded at a worse quote once the best dealer
had sold out of a few assets. One client's simultaneous orders, and small orders on one note, did the same.

**Cause.** Quotes share notes, so that an unfilled amount shows in nothing. The client's gateway counted each resulting refusal against the dealer. A repeated quote
could collide again, and a pool reused a lease after 400 ms although it could have split a free note.

**Fix.** A repeated quote gets a new note of exactly its amount, which no other quote can select. Only the refusal of such a quote counts. A quote also waits for
the outcome of its order's earlier match, because the client's gateway may read the refusal first. A pool splits free notes before it reuses leased ones.

**Rejected or failed.**
- Asking the ledger why a note is missing (not built). An honest split spends shared notes too, and a modified gateway can imitate that.
- Reserving existing notes: earlier quotes may be signed on them.
- Splitting a single note at its first lease (built). Nine existing tests failed, two of them of privacy.

**Cost.** A split for each asset of a repeated quote, whose time was not measured. A modified gateway could fail the first match of every order without
being excluded, which [a later fix](bug-unfunded-first-quotes-unpenalized.md) limits. A dealer whose notes never exist is excluded after 4 refusals instead of 5.

**Open.** Two overlapping orders on a single note still collide, which costs one auction and not the price. `refuse_no_quote_of_two_small_orders_on_a_single_note` is expected to fail.

**Tests.** In `spoiled_attempts/penalties.rs`: `keep_asking_a_dealer_that_can_fill_only_one_of_two_simultaneous_orders`,
`refuse_no_repeated_quote_while_overlapping_orders_buy_a_whole_holding` and `split_a_free_note_instead_of_reusing_the_lease_of_an_open_auction`.
