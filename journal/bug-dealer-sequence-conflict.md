# A repeated order conflicted if it listed its dealers in another sequence

**Found by** an independent model tester of the members' clients. The command line sorts dealers and REST does not, so a settled order was `not_accepted` through the other.

**Cause.** The fingerprint covered the list as given.

**Fix.** It covers the sorted set. A stored fingerprint of an unsorted list matches a repeat with that same list, or with any sequence of up to five dealers, all of which are tried. The fingerprint is a hash and the ledger has no other copy of the list, so a longer one cannot be recovered in bounded time.

**Still open,** and without a general fix. Trying more sequences only moves the limit: 12 dealers have 479 million. From 21 dealers on they outnumber the fingerprint's 2^63 values, so even an
unbounded search would accept other terms. Comparing the repeat with its trade instead would accept other limits or dealers for every order with over five dealers, since a fingerprint has no version.
The conflict is also the answer that `47127f6` gave, and the original list still matches. `accept_a_sorted_repeat_of_an_order_that_was_stored_with_six_unsorted_dealers` is expected to fail.

**Cost.** One more copy of an order for each fingerprint; not measured alone.

**Test.** `accept_a_repeat_that_lists_its_dealers_in_another_sequence`, `accept_a_repeat_of_an_order_that_was_stored_with_unsorted_dealers`.
