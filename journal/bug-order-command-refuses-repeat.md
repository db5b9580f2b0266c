# The order commands refused the repeat of a settled order

**Found by.** An independent model tester of the clients and connectors.

**Symptom.** Once its instrument was suspended, repeating `order submit` or `order submit-file` exited with 2, while
REST answered with the trade. A matured bond or a past `settlement_date` did the same.

**Cause.** The commands checked every order against today's market before they asked the gateway.

**Fix.** If that check fails, they ask the gateway which ids it knows, and apply it only to the others. The errors keep
their lines and columns.

**Cost.** An order that is well formed but invalid today is refused only once the gateway has answered. `--dry-run`
still works offline, and treats every order as new.

**Test.** The end of `correct_a_listing_and_keep_the_terms_of_its_past_trades`.
