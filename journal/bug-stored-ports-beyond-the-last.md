# A stored test network's ports could end beyond 65535

**Found by** an independent model tester. About one in 47 test networks of `b0d8e7dc` failed every `network up` after the upgrade.

**Cause.** Replicas made the block of ports larger. The check of a stored block added with saturation, so it bound port 65535 repeatedly and succeeded.

**Fix.** Such a block is not available, so the network moves, as it does if a port is taken.

**A hazard beside it, from reading.** A stored block is no longer aligned with new ones. Between its reservation and its nodes' start, another network can take the
overlapping block. That fails one start with a clear error. The tests of stored networks run beside others, so they now make each network move first.

**Tests.** `reserve_no_block_that_ends_beyond_the_last_port`, and each test that starts a stored network.
