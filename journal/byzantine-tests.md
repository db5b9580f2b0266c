# Real consensus against lying members

## Problem

The simulator models Simplex and the store, and never runs `HoldBack`. The real ones had met crashes and false clocks, but no
equivocation or censorship.

## Options

Only the last was built.

| option | assessment |
| --- | --- |
| A feature in the node that makes it lie | Cargo unifies features in a workspace build, so the lies could reach the executable. |
| Twins: two real nodes for each lying key | 21 nodes on 2 cores. A twin fetches every announced dispute, so censorship needs a proxy too. A twin cannot time a vote or aim at a restarting node. |
| Test code that holds the lying keys and speaks both wire protocols | Chosen. It controls each message to each node, and sees every vote and header signature of the correct ones. It must follow changes of the wire format and of leader election. |

## Results

Measured at opt-level 1 on 32 cores with a load average of 140 to 190, so the durations are not timing results.

| test | seeds | result | duration | on 2 cores |
| --- | --- | --- | --- | --- |
| five liars, restarts | 1 to 15 | no violation | 20 to 35 s | 31 and 36 s |
| four liars, lost disks | 1 to 10 | no violation | 27 to 34 s | 28 and 34 s |
| six liars | 1 to 3 | correct nodes sign two headers, at heights 2 to 28 | 13 to 22 s | 3 and 14 s |

A run has 50 to 66 views, of which 8 to 14 have split votes, and 3 to 6 restarts.

| deliberate fault in the node | reported as | seeds that report it |
| --- | --- | --- |
| a proposal needs 12 holders | a timely challenge has no effect | 1 and 2, of 2 |
| no check of timestamps | a vote for an invalid block | 1, not 2 |
| the journal is deleted at each start, and no hold-back | two votes in one view | 1, not 2 |
| no hold-back (four liars) | two votes in one view | 2 and 3, not 1 |
| no check for repeated submissions | not reported | not 1 |

The default seeds, 1 for five liars and 2 for four, are those that reported these faults. The last fault is probably hidden by a second
check: a node drops a certified submission, and does not vote for a block whose submissions it lacks.

## What failed

- The build without hold-back first passed. Most disks were lost under correct leaders, whose views have only one block to vote for.
  They are now lost under a lying leader. The restart must still finish before that view times out.
- The final read of bonds failed on 2 cores. The test asked with `min_height` 0 and no wait, which a node rightly refuses while it has an
  executed block without a certificate. It now names the height that it holds, as a client does.

## Seen in the code, and not changed

- A dispute needs 11 holders. While a correct node is down, five liars can therefore censor it and still finalize blocks. That is six
  faults, so the test with five liars restarts nodes only when no dispute is open. The test with four has no such restriction.
- A node that has just started does not know which peers lie about their height. Each liar that ignores its request for blocks costs 1.5 s.

## Evidence of a halt

Three tests slept for 3 s and asserted that nothing had happened, which also holds if the nodes never ran. A halted node's view does not
advance, so no metric shows its timeouts. `HaltObserver` listens with a stopped node's key instead. It waits for seven nullify votes in
one view from each voter, and for 16 requests for vote reports from each abstaining node after that node has caught up. Each count spans
3 s of the node's own timers. The build without hold-back fails both tests of abstention.
