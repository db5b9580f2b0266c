# No hold could be placed after a takeover in a halt

**Found by** an independent model tester of netting. The kill switch got 200, and holds and credit limits 503.

**Cause.** Their calls waited for the settlement nodes' copies, although a successor has the whole log.

**Fix.** They share the guard of the other controls.

**Cost.** None.

**Test.** `change_credit_and_holds_after_a_takeover_without_the_settlement_nodes`.
