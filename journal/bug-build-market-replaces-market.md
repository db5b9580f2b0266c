# `build-market` replaced the market of a running network

**Found by** an independent model tester of the operator's tools. After `add-member`, the rebuilt file already had the new member, so its admission was void
on the nodes that read it.

**Cause.** The command wrote its file unconditionally, unlike `build-genesis`.

**Fix.** It refuses to replace a file with another market.

**Cost.** To correct an input before the first start, the firm deletes the file.

**Test.** `keep_address_overrides_and_the_market_when_the_ceremony_is_repeated`.
