# A row that was commented out traded again

**Found by** an independent model tester of the clients.

**Symptom.** A user changed a row that had traded to `# ORD-1,...`, and submitted the file again. `# ORD-1` was a new id, and traded.

**Cause.** Only a column's name could be marked with `#`. In a row it was ordinary text.

**Fix.** Every table refuses a row that starts with `#` or `//`. Skipping it would silently drop an order whose id is `#12`.

**Failed attempt.** The rule also made `--orders` refuse a blotter with such an id, as an independent model tester showed. That reader only labels trades, and is now exempt.

**Cost.** Such an id now needs quotes in the first column. A test that accepted it there without them was changed.

**Tests.** `refuse_a_row_that_may_be_commented_out` and `read_an_id_that_starts_with_a_hash_from_a_blotter`.
