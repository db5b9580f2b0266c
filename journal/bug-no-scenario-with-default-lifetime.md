# No scenario used the default order lifetime

**Found by** a model's audit of loosened tests.

**Cause.** Every replayed order asked for one hour, while members get 30 s, so no scenario could lose an order to its deadline.

**Fix.** The four `scenarios/default-lifetime-*.toml` set `use_default_lifetime`. In one run each, all passed both checkers. The three with
killed nodes each settled 6,000 of 6,000 orders. The 8-8 partition halts the ledger for longer than the lifetime, and 1,519 of its 3,000 orders did not trade.

**Cost.** None for the product.

**Test.** `scenarios/run.sh scenarios/default-lifetime-*.toml`. The test suite does not run them.
