# A proposal to cancel was a free option of its recipient

**Found by** an independent model tester of netting. The recipient held the obligation, and accepted a day after the due date.

**Cause.** A held obligation did not count as due. Only the recipient could release a proposal, so a modified one needed no hold.

**Fix.** A proposal keeps its 24 hours only while the obligation is scheduled. The ledger lets the proposer release it too, since it has no escrow, and both gateways apply one rule.

**Cost.** It changes ledger rules 4.

**Test.** `end_a_proposal_on_the_due_date_although_its_recipient_holds_the_obligation_or_is_absent`, `refuse_the_acceptance_of_a_proposal_that_its_proposer_has_released`.
