# The control with six liars failed under load

**Found by** a model developer's test run on a loaded machine. Its log was not kept, and 25 runs at a load average of 85 to 165 did not repeat the failure. They took 3 to 78 s, of a
timeout of 120 s, with a long tail.

**Cause.** The test had a race. With six liars each group of five needs all its members, so a fork happens only if all ten correct nodes form their own notarization
before the other group's arrives. In a traced run of 50 s and 109 views, a node got the other's first in 22 views. Nothing bounded the number of tries. No node was at fault.

With delayed links a second cause showed, in 3 of 25 runs. The liars had one group finalize a correct leader's block and the other nullify its view. The next leader skipped
that block, and the liars had its chain finalized too. That is a fork, but the nodes then stop executing, so they sign no second header and the test waits in vain.
Which of the two caused the first failure is unknown.

**Fix.** In this control only, relays delay the consensus links between correct nodes by 200 ms, which an attacker can cause, and the liars support no block that skips a notarized one.
The seed, the timeout and the expected report are unchanged. At a load average of 60 to 100, 60 of 60 runs forked, in about 15 s each.

**Failed.**

- Sending the deciding votes last, from one link, still left runs of 38 and 40 s among four.
- Supporting every vote under a correct leader made the nodes skip the liars' views, in 4 of 4 runs.
- Recognizing a notarized view only by its certificate was too late in 4 of 42 runs. The liars now also count its votes.

**Cost.** None for the product.

**Test.** `detect_the_fork_that_six_liars_cause`.

**The stored-network test** also [failed once under load](bug-stored-network-test-raced-its-window.md).
