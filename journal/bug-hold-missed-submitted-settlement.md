# A confirmed hold missed a submitted settlement

**Found by** an independent model tester of netting. The ledger halted just after the holder's gateway had submitted the settlement. The hold got 200, and the obligation settled after the halt.

**Cause.** The reply ignored submissions in progress, which last 10 s of ledger time.

**Fix.** The holds apply, and the call fails as a conflict while a held obligation is in such a settlement. For 13 s after a start, each open set of a counterparty counts as one.
Refusing the whole call would have let a stream of settlements delay a hold on a counterparty.

A test of the core showed that a successor which had not caught up, as in a halt, still confirmed the hold if its cache of events lacked the sets. The log therefore has each settlement's obligations
before its submission, until it ends. Refusing every hold before the catch-up would have undone [that fix](bug-no-hold-after-takeover.md).

**Cost.** A caller must repeat such a request. A settlement waits for one commit, and logs 64 bytes for each obligation.

**Test.** `confirm_no_hold_while_the_settlement_of_its_obligation_can_still_apply`, `confirm_no_hold_while_a_settlement_of_the_previous_process_can_still_apply`,
`confirm_no_hold_of_a_submitted_settlement_after_a_takeover_in_a_halt`.
