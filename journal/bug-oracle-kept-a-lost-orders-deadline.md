# The simulator's oracle held a resubmitted order to its first deadline

**Found by** simulation seed 204254, which reported a trade after its order's deadline.

**Trace.** The client's gateway returned on a disk from before the order, and the client submitted it again. The gateway accepted it as new at ledger time 8,014 ms, with 3,610 ms to live, and it traded at 8,206 ms.
That the first acceptance vanished is a known issue of the product (`report_an_open_order_after_the_loss_of_its_disk`).

**Cause.** The oracle lets a deadline move after a disk loss, but only took the new one from a status. This order was accepted between two blocks and traded in the next, so no status showed one.

**Fix.** If such an order is open without a deadline, the oracle takes the latest one that it would have accepted, until a status shows the new one. A model that checked the change required that last part.

**Narrowed.** An independent model audit found that any earlier loss of a gateway's disk still excused all its orders. The deadline of one that was accepted after the loss could move any number of times, and
an order that showed its first deadline again kept the estimate. Each loss now allows one new deadline, only to orders that had shown one, and any shown deadline ends the estimate.

**Failed attempt.** The first form of that rule failed seeds 251, 325, 366, 418 and 483. In each, a status of the crashed process arrived up to 30 ms after the loss, and used up the new deadline. A status within 120 ms of a loss now fixes none.

**Cost.** None for the product.

**Tests.** `allow_one_lifetime_to_an_order_that_is_open_again_after_a_disk_loss`, `enforce_the_first_deadline_that_is_shown_after_a_disk_loss`,
`allow_a_new_deadline_after_a_delayed_status_of_the_crashed_process` and `enforce_a_deadline_despite_an_earlier_disk_loss_or_that_of_another_gateway`.
