# Expected failures that became limits

Three tests expect a failure on data that earlier releases stored. They were once dropped for tests that the product reports what it
cannot know, and now run beside those. No fix exists, since the missing data was never stored.

| Expected failure | What is missing | Successor |
| --- | --- | --- |
| `restore_no_controls_from_a_version_4_backup_that_were_removed_before_the_upgrade` | That release made no copy of the removal. | `report_the_controls_that_a_version_4_backup_brings_back_after_their_removal` |
| `accept_a_sorted_repeat_of_an_order_that_was_stored_with_six_unsorted_dealers` | The stored digest covers the dealers in their first sequence. The gateway tries the permutations of only five. | `name_the_sequence_of_dealers_as_a_cause_of_a_conflict_only_for_more_than_five` |
| `refuse_an_altered_price_in_a_disclosure_without_a_memo_key` | No commitment in a receipt covers the price, and several prices give the same cash. | `show_only_the_price_range_of_a_disclosure_without_a_memo_key` |
