# A taken consensus port ended a node with a panic

**Found by** a run of the whole suite, in which [another program held a test's port](bug-random-test-port-was-taken.md). The panic named no address.

**Cause.** The consensus library binds its listener in a task of its own, and expects success.

**Fix.** The node binds that listener first and hands it to the library, so no other process can take the port in between. A failure names `consensus_listen_address` and its value.

**Cost.** None.

**Test.** `name_the_consensus_address_that_another_listener_holds`.
