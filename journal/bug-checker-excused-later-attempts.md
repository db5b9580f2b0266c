# `vireo check` excused later attempts, slow quotes and false duplicates

**Found by** a model's audit of the checker's exemptions.

**Cause and fix.** Each row passed the check, and is now a violation. [The rules](../docs/contributing/README.md#the-history-checker) list what is still excused.

| History | Why it passed | Test |
| --- | --- | --- |
| A better quote loses in a later attempt, or after a slow answer | Only the first half of a quote timeout after the submission counted | `catch_a_better_quote_only_if_it_was_in_time` |
| An early quote is called `late` before the venue's wait can have ended | The product's own word was trusted | The same |
| A better dealer loses, or is not asked, after one refusal | Any refusal excused that dealer for the whole order, even a duplicate behind the worse trade | `repeated_auctions` |
| A dealer trades without a quote, or after `declined` | A missing quote was taken for an unfinished call | `catch_a_trade_without_a_quote_of_its_dealer`, `catch_a_trade_on_a_quote_that_was_reported_as_declined` |
| A collar is broken, or a tradable order fails, after any market change | One change disabled both rules for the whole run | `market_changes` |
| An order that has no earlier trade fails as `duplicate` | That reason was not read as a failure | `catch_a_duplicate_without_an_earlier_trade` |
| A final failure changes after a wipe | The gateway kept failures only on its disk | `catch_a_final_failure_that_changes_after_a_wipe_of_its_gateway` |
| A false claim settles although both gateways recovered early in its window | An outage at any moment of the window counted | `catch_a_settled_false_claim_if_the_gateways_recovered_early_in_its_window` |
| A member's seed is missing | It was a remark, which also disabled the check of deposits | `catch_a_missing_seed` |

The new rules found no violation in nine small fault scenarios of `f7809f2`, with 3,000 to 15,000 orders in all but one.

**The simulator's oracle** excused every order that overlapped a lossy network or a partition. A lossy network now excuses a missed quote only if the
dealer's gateway signed a timeout, or the order outlasted the venue's wait. A partition needs an order that outlasted the quote timeout. The first version lacked the signed
timeout, and wrongly failed a seed in which the link between a dealer's program and its gateway lost the answer. No test fails without these rules.

**Cost.** None for the product. The time of a check was not measured.
