# A modified submitter could withhold a market update, which stopped bond trading

**Found by** an independent model audit of the tests' history: two tests had changed from a bond to FX to avoid it.

**Cause.** Only `change submit` stored the update at the decision nodes first. The ledger took the change from anyone.

**Fix.** A decision node signs the change once it has synced the update. A settlement node stores a market change only with five such signatures of one venue, whoever
announces or proposes it, so no correct node votes for another. That is a rule of admission: stored history has bare changes, and must replay.

**Rejected.** Trading bonds while an update is missing, as the two tests first did, cannot be safe: a node without the plaintext cannot tell a suspension from a roll that
records a coupon, and trading through such a roll paid coupons to the wrong party (`custodian.md`). Putting the encrypted update on the ledger would let every former holder
of the market read all later updates.

**Cost.** A new kind of submission. A market change needs one venue with a decision quorum, and no longer any five decision nodes.

**Tests.** `trade_a_bond_while_a_modified_submitter_withholds_an_update` now runs on real processes, since the mock committee has no admission.
`prohibit_a_market_change_unless_a_decision_quorum_has_staged_it` and `store_a_prohibited_submission_only_for_a_finalized_block` cover forged signatures and lying nodes.
