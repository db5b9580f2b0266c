# Lying coordinators hid that a late dealer made the other quotes expire

**Found by** simulator seeds 7200983 and 9400076. Each waiver came after the timely quotes had expired, and the order expired.

**Cause.** Two attempts with expired responses make the waiver immediate, but only the coordinator's outcome counted. The liars answered `Incomplete`.

**Fix.** An attempt also counts once three members have reported an expired response.

**Test.** `keep_a_short_lived_best_quote_beside_a_late_rival_whose_coordinators_hide_its_expiry`.
