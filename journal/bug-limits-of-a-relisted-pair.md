# A pair's limits did not follow its new listing

**Found by** an independent model tester, who took the upgrade step for a pair whose id spells its currencies in reverse.

**How it showed.** A dealer with a `max_quantity` of 5,000 traded 9,000 under the new id.

**Cause.** Limits are stored by instrument id, and the same terms now had two ids.

**Fix.** A pair without an entry of its own takes that of its inverted listing, for quotes and for orders. The terms are equal, so quantities and prices keep their units.

**Test.** `apply_the_limits_of_an_inverted_pair_to_its_new_listing`.
