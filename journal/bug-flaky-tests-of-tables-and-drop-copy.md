# Two tests failed now and then under load

**Found by** a run of the whole suite at a load average of 100 to 200. Neither showed a fault of the product.

**`find_damage_to_any_table_without_a_change_of_the_files`** requires more than two tables before it damages each. No checkpoint starts while one is running, so their number depended on the disk's speed,
and the last one sometimes merged each tree into one table. The test now closes the store after each of two checkpoints.

**`refuse_an_unlisted_key_and_omit_no_trade_whose_terms_are_lost`** wipes five decision nodes, and expects the terms to be lost. It restarted each before it killed the next. On a slow machine the first
[fetched the terms again](bug-drop-copy-lost-terms.md) from the later ones, and the feed rightly had them. All five now stop first.

**Cost.** None. No assertion changed.
