# A gateway that reconnected in a halt took the last header's time as the present

**Found by** a model that read the fix of [the same bug at a start](bug-start-in-a-halt-took-an-old-time.md), and reproduced it on real processes.

**Symptom.** A gateway was cut off, the ledger halted, and the gateway reconnected 36 s later. An order that it then accepted expired at its next restart, 1.9 s into a lifetime of 34 s.
In a simulation, an order that a front end had held for longer than its lifetime traded.

**Cause.** A header that an audit confirmed could set the gateway's Unix time back by any amount, so that it follows a step of all clocks. The last block before a halt is such a header if the gateway reads it late.

**Fix.** A header that is over 1 s old at its arrival leaves the clock running, for up to 17 such headers in a row. It counts at once if its timestamp is below the previous one, which only a step of the clocks causes,
or if the recent intervals between blocks explain its age. A start in a halt now ends by the same rule.

**Failed attempt.** Without the second exception, a slow committee's headers were all old, so the gateway measured no delay and started attempts that could not execute in time
(`start_no_attempt_that_a_slow_committee_cannot_execute_within_the_lifetime`).

**A regression.** An independent model tester stepped all clocks back by 5 s during a longer halt, pause or disconnection. The gateway's time then stayed ahead for 12 to 14 s, in which it rejected FIX orders with a near ExpireTime.
An order from that time also outlived its lifetime after a restart. The first old header now makes the gateway ask for the nodes' clocks, and it counts as soon as they are within 1 s of it.

**Failed attempt.** A header first counted at once if the host's clock was within 1 s of it. That missed a step of the nodes' clocks alone. Another independent model tester then set a host's clock 20 s behind,
so that it matched an old header, and the first symptom returned. It also did in 2 of 5 runs after a forward step of all clocks, because the comparison used the nodes' clocks from before that step. It now waits for a quorum's new ones.

**Open.** An independent model tester of these fixes showed two more cases on real processes. No fix was built for either, and each has a test that is expected to fail.

- **A step back after a start in a halt** (5 of 5 runs). The gateway asks for the nodes' clocks only at the first old header, so it misses a later step. An order with a lifetime of 10 s traded after 16 s, across a second restart.
  `47127f6` passes this case. The host's clock covered it until that rule was removed. Asking again at each old header is untested. `follow_a_step_back_of_all_clocks_after_a_start_in_a_halt` shows the early expiry.
- **A forward step during the disconnection** (2 of 2, also on `47127f6`). The gateway's own estimate lacks the step, so the header does not look old
  (`take_no_old_header_as_the_present_after_a_forward_step_during_a_disconnection`).

**Cost.** One more list of the registers from each node for each series of old headers.

**Tests.** `continue_an_order_of_a_gateway_that_has_reconnected_in_a_long_halt_and_restarts`, `trade_no_order_after_its_lifetime_at_a_gateway_that_has_reconnected_in_a_long_halt`,
`follow_old_headers_only_after_a_step_back_or_a_series_of_them`, `take_no_old_header_as_the_present_although_a_slow_host_clock_matches_it`,
`follow_a_step_back_during_a_halt_once_the_nodes_have_stated_their_clocks`.
