# Other clients' requests made a funded dealer decline

**Found by** an independent model tester of the trading core. Twelve unfilled orders a second made the best dealer decline a package of 41 assets as `reserved`.

**Cause.** A quote's 1,024 inputs were divided equally among its assets, so cash in 256 notes got 24. Only a pool with under 8 open leases merged.

**Fix.** An asset gets the inputs that the others do not need. A busy pool with more notes than a quote can spend merges those that its next leases do not need.
Neither changes a note because of a requested amount.

**Cost.** Merges in busy pools of over 512 notes, for which no lease waits. Throughput was not measured.

**Open.** A pool whose open leases need over 1,024 notes cannot sell its whole holding in one quote. Merging for that quote would let an unfilled amount change the
notes, which is the [leak](privacy-review.md) that leases close. Fewer notes than leases would make every quote collide. Neither was built.

No pool has all three properties. If 2,000 open quotes for small amounts can all trade, they name 2,000 disjoint sets of notes with a positive amount. If the notes depend on no unfilled amount, the pool has the same
notes when another request asks for the whole holding, whose quote would need them all. An instruction has at most 1,024 inputs.

**Tests.** In `crates/member/wallet/tests/leases.rs`: `give_one_asset_of_a_package_the_inputs_that_the_others_do_not_need` and `merge_the_surplus_notes_of_a_busy_pool`.
`sell_a_whole_holding_while_thousands_of_leases_are_open` is expected to fail.
