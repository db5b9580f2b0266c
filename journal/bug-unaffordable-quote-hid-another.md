# An unaffordable quote hid an affordable one

**Found by** an independent model tester of the trading core: a package ended as `no_trade` although a dealer had quoted within its limits and funds.

**Cause.** A package ranks by net cost and is funded gross, and the auction rule stopped if its best quote exceeded the client's notes.

**Fix.** The rule drops unaffordable quotes before it ranks. A single line is unaffected, since its best quote is also its cheapest. It costs nothing.

**Test.** `trade_an_affordable_package_behind_an_unaffordable_one`.
