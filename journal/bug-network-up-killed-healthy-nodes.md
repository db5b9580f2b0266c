# `network up` killed healthy nodes

**Found by** an independent model tester, who created a gateway and restarted its directory before the operators had admitted it.

**How it showed.** `up` waited 300 s for that gateway, failed, and killed the 35 ready nodes, with all 16 settlement nodes.

**Cause.** The launcher detached its processes only once all were ready. It also counted every gateway as current, although one without an
admitted member gets no market update.

**Fix.** The launcher detaches its processes whatever the wait's result, so neither a damaged node nor another firm's late start stops the rest. A gateway
that joined after genesis is a candidate while the updates that the directory's nodes have saved do not name it. In a directory without such updates,
as a new firm's is, it still starts.

**Cost.** After a failed `up`, only `network down` stops the nodes.

**Tests.** `keep_the_other_nodes_running_after_a_failed_start` and `start_a_directory_whose_new_gateway_awaits_its_admission`.

The same tester saw `vireo-settlement network restart` stop a decision node, which it cannot start. It now refuses before it stops any:
`restart_no_node_with_the_settlement_executable_while_another_role_runs`.
