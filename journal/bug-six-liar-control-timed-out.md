# The control with six liars failed under load

**Found by** a test run on a loaded machine. Its log was not kept, and 25 runs at a load average of 85 to 165 did not repeat the failure. They took 3 to 78 s, of a
timeout of 120 s, with a long tail.

**Cause.** The test had a race. With six liars each group of five needs all its members, so a fork happens only if all ten correct nodes form their own notarization
before the other group's arrives. In a traced run of 50 s and 109 views, a node got the other's first in 22 views. Nothing bounded the number of tries. No node was at fault.

**Fix.** In this control only, relays delay the consensus links between correct nodes by 200 ms, which the protocol must tolerate and an attacker can cause. The seed, the lies,
the timeout and the expected report are unchanged. At a load average of 140 to 160, 15 of 15 runs forked in 10 to 20 s.

**Failed.** Sending the deciding votes last, from one link, still left runs of 38 and 40 s among four.

**Test.** `detect_the_fork_that_six_liars_cause`.

**The stored-network test** also failed once under load, without a log. It passed four of four runs at that load, so its cause is unknown.
