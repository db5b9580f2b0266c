# A price publication removed a market update from the directory

**Found by** a model developer, by reading the code.

**Symptom.** `market publish-prices` overlapped `change submit` in one directory, and `market-updates.json` then lacked the change's update. The nodes kept it.

**Cause.** Each command saved the market that it had loaded at its start, with only its own additions.

**Fix.** Every command that saves the file locks `market.json`, applies what the file holds by then, and writes the result.

**Cost.** Such commands in one directory now save the file in turn, and each reads it once more. Not timed.

**Test.** `keep_a_market_update_that_is_saved_during_a_publication`.
