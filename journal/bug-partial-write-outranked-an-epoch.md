# A write that reached only five nodes hid a later final failure

**Found by** a model that read the versions of the gateways' copies, and reproduced it in a simulation. It was not shown on real processes.

**Symptom.** A gateway started in a halt, and its first write reached five settlement nodes. The next process could not reach those, and reported a final failure. After the loss of its disk, that failure was unknown.

**Cause.** An epoch follows both the ledger time and the versions that a process has read. In a halt only the second advances, so the unread write could have the higher version, and a later reader took its page.

**Fix.** Once ledger time is 1 s past its catch-up, a process writes its page again under a second epoch. That time is after every header that an earlier process can have had. The write adds no failure, so it loses nothing if it too reaches only a few nodes.
No failure of an order that could have traded is final that early, since it waits for a whole lease after the start.

**Rejected.** Waiting for a new block before the first write would keep a gateway that starts in a halt from catching up. An epoch from the nodes' clocks would stay ahead for good after a step of those clocks.

**Cost.** One more whole page at each start, of at most 32 KiB for each node. It takes the turn of one periodic write.

**Test.** `keep_a_failure_although_five_unreachable_nodes_have_the_first_write_of_an_earlier_process`.
