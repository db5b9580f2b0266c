# An issuer's standby listened before it had the lease

**Symptom.** `pay_each_deposit_refund_and_coupon_once_across_a_takeover` failed in one of two runs. The standby had exited, and the resumed issuer ran on.

**Cause.** The standby opened its listener once the lease was free, and requested the lease only afterwards. A paused issuer that resumed in between renewed it first,
so the standby was refused for 8 s and exited, which left no standby. If the two split the 16 grants, each is refused by more than five nodes, and both exit.

| Option | Result |
| --- | --- |
| The test waits longer before it resumes the issuer | Hides both outcomes |
| The loser returns to standing by from inside the running node | Callers reach a process without the lease meanwhile, and a split still stops the holder |
| The standby acquires the lease before it starts, and drops its connections after a failed attempt (chosen) | Two more round trips in a takeover. A split ends at once, in favour of the earlier holder. |

The standby keeps those connections for one lease duration. Otherwise the lease would be free while the node starts, and a second standby could replace it.

**Test.** `start_a_standby_only_with_a_quorum_after_a_rival_has_split_the_lease`.
