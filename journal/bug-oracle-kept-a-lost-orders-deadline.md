# The simulator's oracle held a resubmitted order to its first deadline

**Found by** simulation seed 204254, which reported a trade after its order's deadline.

**Trace.** The client's gateway returned on a disk from before the order, and the client submitted it again. The gateway accepted it as new at ledger time 8,014 ms, with 3,610 ms to live, and it traded at 8,206 ms.
That the first acceptance vanished is a known issue of the product (`report_an_open_order_after_the_loss_of_its_disk`).

**Cause.** The oracle lets a deadline move after a disk loss, but only took the new one from a status. This order was accepted between two blocks and traded in the next, so no status showed one.

**Fix.** If such an order is open without a deadline, the oracle takes the latest one that it would have accepted, until a status shows the new one. A model that checked the change required that last part.
The oracle cannot tell which orders a disk lacked, so one that it kept gets that bound too if a status omits its deadline.

**Cost.** None for the product. **Test.** `vireo simulate --seeds 204254`.
