# A gateway that started in a halt took the last header's time as the present

**Found by** an independent model tester of the core, on real processes.

**Symptom.** A FIX order that a starting gateway held during a halt traded over 20 s after its ExpireTime. An order that such a gateway accepted expired at its next restart, a second into its lifetime.
If the first new block came before the submission, a held order instead expired up to 58 minutes early.

**Cause.** The gateway's Unix time was that of the latest header plus the time since its arrival, and a new process sees an old header arrive now. The early expiry came from the lease: an order older than that
never started, because a front end's log may be an older copy.

**Fix.** Each settlement node states its clock when it lists a gateway's registers, which 11 must do before the gateway catches up. The sixth latest is a time that a correct node has reached.
If the first header is over 1 s older, that time counts until a recent header arrives, or [for 17 headers](bug-reconnection-in-a-halt-took-an-old-time.md). Restored orders and the FIX front end use the same estimate. The lease of an order that this process has received
and still holds starts at its submission, and its lifetime still counts from its receipt.

**Rejected.** The host's clock would expire every FIX order on a host that is ahead. Waiting for a new block would make a gateway unavailable for the whole halt. Using the nodes' clocks always would keep
a time from before a step of all clocks until the next list, 30 s later.

**Cost.** Eight bytes in each list. An order that such a gateway accepts shows its deadline only after the next block.

**Tests.** `gateway::trade_an_order_that_was_held_in_a_halt_only_within_its_lifetime` and `gateway::continue_an_order_of_a_gateway_that_has_restarted_twice_in_a_long_halt`.
