# One member took all of a gateway's orders, payments or stored failures

- **Found by:** independent model testers of the clients and of payments, and a model that read the code.
- **Symptom:** one member's 140,000 unfunded orders or 12,000 transfers made the gateway refuse another's, and 131,072 failures
  removed another's from its events.
- **Cause:** each limit counted all members together.
- **Fix:** orders and payments have the shares that challenges have. Failures are kept for each member, and past twice the old
  total the member with the most loses its oldest.
- **Cost:** up to twice the memory for each. The encoding of a checkpoint is unchanged.
- **Tests:** `gateway::accept_an_order_while_another_member_has_its_share_open`,
  `gateway::accept_a_payment_while_another_member_has_its_share_in_progress`,
  `gateway::keep_a_members_failure_however_many_orders_of_others_fail`.
