# A firm could not reach its own moved gateway

**Found by** an independent model tester of the operator's tools. After `move-node`, a firm that had joined after genesis still dialled the old address.

**Cause.** Only `build-genesis` updated `endpoints.json`, and that firm has no plan to run it on.

**Fix.** `move-node` saves the address.

**Cost.** None.

**Test.** `address_a_moved_gateway_at_its_new_address`.
