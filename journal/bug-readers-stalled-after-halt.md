# Readers stayed behind the ledger after a halt

**Found by** an independent model tester of the core. All settlement nodes paused for 15 s, and 11 resumed. Gateways then stayed up to 12 s behind, and venue nodes 27 s.

**Cause.** The [fix for slow links](bug-no-catch-up-on-a-slow-link.md) took the pause for latency, and doubled it into the timeout. The next request to a node that was still paused waited that long.

**Fix.** A latency counts only if its request was sent after a late response had arrived. A slow link delays those requests too, and a halt that has ended does not.

**Rejected.** A cap on the timeout brings back the link on which one block never arrives in time. Shortening outstanding requests after a fast response does not help a reader whose only requests went to paused nodes.

**Cost.** On a slow link the timeout rises one response later.

**Test.** `keep_the_timeout_when_a_halt_ends`. `raise_the_timeout_only_while_six_nodes_answer_late` now has that first response, and the same assertions.
