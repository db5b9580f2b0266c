# `build-genesis` deleted address overrides

**Found by** an independent model tester of the operator's tools. A restarted gateway then could not reach a node that had joined and moved.

**Cause.** The address file was written from the plan's descriptors alone.

**Fix.** Entries of other nodes are kept.

**Cost.** None.

**Test.** `keep_address_overrides_and_the_market_when_the_ceremony_is_repeated`.
