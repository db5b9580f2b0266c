# Controls and final failures were lost with a gateway's disk

- **Found by:** a model that read the documented limits, and independent model testers that reproduced them on real processes.
- **Symptom:** on an empty or older disk, a dealer traded 1,000,000 despite its confirmed kill switch and a `max_quantity` of 10. A final `no_trade`
  became `expired`, or settled when its id was sent again. On an intact disk the id was free again after 1,048,576 later orders.
- **Cause:** both were only in the gateway's log, and the index of finished orders dropped old failures.

## Options

| Option | Result |
| --- | --- |
| An encrypted record on the ledger | Needs a new ledger rule, which a stored network must adopt first. It stays in every block and archive for ever, and names the account. Not built. |
| Turn the kill switch on at every start with an empty disk | An older disk looks like the latest one. Not built. |
| Encrypted registers at the settlement nodes, outside the ledger | Chosen. |

## Fix

Each gateway has 1,041 versioned registers at every settlement node: one for the controls, and a ring of pages for failures with their deltas. It writes to 11 nodes and
reads 11, which share a correct one. It applies no ledger update, and so signs nothing, before it has read them and written its latest page again.
That write replaces any that reached only a few nodes. It also starts the process's [epoch](bug-failback-undid-a-standbys-controls.md), from which all its versions count. The running gateway copies registers to nodes that
lack them. A failure that leaves the index keeps its reason and fingerprint in the entry that an old trade has.

A reply about controls waits for the quorum for at most 2 s, since the kill switch must work in a halt. The log records which settings are not replicated.
If a later disk's copy exists too, their order is unknown, and the gateway turns the kill switch on unless they agree.

## Cost

- A start needs one more read and one synced write at 11 nodes. A final failure waits for the next
  [periodic write](bug-failure-copies-showed-their-time.md). A trade costs nothing.
- A settlement node sees when a gateway's controls change, and when a page of about 160 failures fills. It sees no member, id, reason or amount.
- A node keeps up to 33 MiB for each gateway, in memory too. An old failure takes 32 bytes of a gateway's checkpoint for ever.
- There is a new channel, and the log has two new records.

## Not fixed

- **A change of controls while no quorum is reachable,** followed by the loss of the disk. No fix exists: the kill switch must be confirmed when nothing
  but that disk can store it. Take two runs in which a gateway is cut off from every node and then loses its disk, one with such a call and one without. The new process has the same empty disk and reads the same copies in both,
  so it either trades in both or stops in both. Stopping would turn the kill switch on after every loss of a disk, since an outage looks like a disconnection, and would still miss a copy of the disk from before the call.
  `gateway::keep_a_kill_switch_whose_disk_is_lost_during_a_disconnection` is expected to fail.
- **An open order.** It would have to be at 11 nodes before its acknowledgement, and only the periodic write can carry it without showing them each order. A prototype did that, and the order
  outlived its disk. But an acknowledgement took up to 1 s, which is longer than most auctions, and never came without a quorum. An order took about 140 bytes, so 2,500 orders/s at one gateway would
  overwrite every final failure within a minute. It broke 17 other gateway tests, and was dropped. Nothing wrong trades, and the member can send the order again.
  A second prototype left the ring alone. It put only the orders and cancellations that had not ended by the next write into the free space of the deltas, and held each reply until the copy or the order's end. The order
  outlived its disk, and the nodes saw nothing new. But of 1,000 orders at paused venues it acknowledged 4 a second, and none after the 64th. It also failed 16 other gateway tests, and was dropped.
  No tuning removes that limit. A node sees the bytes that it gets, so hiding a rate of orders means always sending at that rate. At 140 bytes an order and 2,500 a second, that is 45 Mbit/s from every idle gateway to 16 nodes.
  Writes that follow the load show the nodes the orders that never trade.
  Two more designs were considered and not built. A front end cannot report an order that its core has lost, since its own state is on the same disk. A copy that no reply waits for still
  loses the orders of the last second, which is where most open orders are, and all but the six or so that a delta holds.
  `gateway::report_an_open_order_after_the_loss_of_its_disk` is expected to fail.
- **The reasons of failures beyond the ring** are on one disk, although [their orders cannot trade](bug-overwritten-failure-traded.md) until the gateway has had 11 million. A failed order costs its member nothing, so nodes that kept all of them would give each gateway unbounded storage, and any bound
  only moves the loss. `gateway::keep_a_failure_that_is_older_than_the_ring_of_pages_after_the_loss_of_its_disk` is expected to fail.

## Later corrections

- Failures from before the upgrade had no copy. A gateway now queues its whole log of failures at each start until a page records that they were all written
  (`gateway::keep_a_failure_without_a_copy_after_the_loss_of_its_disk`). The same member's new failures wait behind them.
- An empty standby that started first made that record for a log that it did not have, as a model that read the code suspected. The log itself now records that its failures have copies
  (`gateway::copy_the_failures_of_a_version_3_log_although_an_empty_standby_has_started_first`). A ring that is already full gets no backfill, which would replace later failures.
- All members' failures shared one queue, so one member's backlog kept another's failure provisional. Each member now has its own, and they take turns
  (`gateway::finish_a_members_failure_during_the_backlog_of_another`).
- A copy was skipped if its tag was below those of the disk, so an independent model tester traded a failed order after restoring a backup of release 0.1. A copy now also applies if the disk has
  no outcome for its order (`gateway::restore_a_copied_failure_whose_tag_is_below_those_of_a_version_4_checkpoint`).
- A gateway asked an idle node for an old page that another node had lost only at its next list of versions, up to 30 s later. An independent model tester wiped the nodes in turn,
  and lost 320 of 400 failures. Each list and each periodic write now wakes the idle nodes
  (`gateway::copy_old_pages_at_once_to_a_node_that_loses_them_after_the_gateway_has_started`).
- A copy never replaces an outcome that the disk has, which an
  independent model tester showed it did at first (`gateway::keep_a_known_failure_that_an_older_disk_has_failed_again`).
- A gateway expired its open orders after any 8 s without a write in which over five nodes lost their copies, so after every slow recovery of the committee: 13 of 400 orders settled.
  Running that test alone only hid it. Another process reports no final failure for a lease of *ledger* time after its start, and a halt stops that time, so the gap is now measured on it
  (`gateway::continue_the_orders_of_a_long_halt_in_which_ten_nodes_have_lost_their_disks`). A gateway that misses more of a running ledger cannot tell that from a standby's lost failures.

## Tests

`gateway/tests/gateway/lost_disks.rs`. The simulator's oracle no longer accepts another reason for a final failure after the loss of a disk, nor a
signature under a kill switch that a quorum has. Its lying settlement nodes store no register.
