# An older disk on a host with a fast clock could start a finally failed FIX order

**Found by.** A model that read the code while it fixed the opposite skew. It was not reproduced on real processes.

**Symptom.** A disk holds an acknowledged order in its FIX log but not in the core's. The order fails finally after its
lease, and the disk returns within the next 8 s. If the host is ahead, the order starts again.

**Cause.** The acceptor allowed a restart for the longest lease plus 3 s, and left the exact check to the core, which
compares the host's time of receipt with the ledger's clock.

**Fix.** The acceptor applies the order's own lease, on the clock that dated it.

**Cost.** None.

**Test.** `start_no_order_from_an_old_disk_once_its_failure_can_be_final` in `crates/member/fix/tests/fix`.
