# A statement showed holdings 100 times too large, or omitted them

**Found by** an independent model tester of custody and reports. The member's gateway was down while the assets were listed, so its directory lacked the update. The exit status was 0.

**Cause.** An unknown asset was formatted without decimals, and left out of the ISO 20022 files.

**Fix.** Formatting an unknown asset is an error in every command, and 503 over REST. A REST payment event has a null amount instead, so that it cannot block the feed.
A report from a directory that lacks an update also fails if a counterparty or a price is unknown.

**Rejected.** Refusing every directory that lacks an update: one manual roll would then end all reports while the gateway is down.

**Cost.** Such a statement needs the update.

**Test.** `refuse_a_statement_with_an_asset_that_the_market_does_not_list`.
