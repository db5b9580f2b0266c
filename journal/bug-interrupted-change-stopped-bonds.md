# An interrupted `change submit` stopped bond trading and restarts

**Found by** the documented limits, and reproduced by an independent model tester, which killed the command once the ledger had its change.

**Cause.** The change became final before any node had its plaintext.

**Fix.** Five decision nodes first sync the update, which they accept only with the operators' signatures for the next change. They apply it when they read the
digest on the ledger, and all other nodes fetch it from them.

**Cost.** One more round trip and sync. Decision nodes see a signed update just before it is final, or although another change then takes its number.

**Test.** `submit_no_market_change_before_the_decision_nodes_have_its_update`, `trade_a_bond_after_a_change_whose_submitter_stopped_before_it_was_final`,
`keep_a_staged_update_across_a_restart`.
