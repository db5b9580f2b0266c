# A stalled disk of the active replica stopped its gateway

**Found by** an independent model tester of the replicas, who froze that replica's file system. The followers committed 64 MiB, and then every order and the kill switch hung, without a takeover.

**Cause.** Heartbeats need no disk, so the leader kept its quorum while it waited for its own applier.

**Fix.** A leader that has synced none of its entries in ten checks, which take 5 s, passes the session if both peers vote and have just synced new ones. It appends empty entries to find that out, since its session may be waiting too.
A disk that stalls under all three, or a pause of the leader, therefore causes no takeover: a session outlasted a stall of all three logs' syncs for 25 s, and for 10 s with checks that take 1.5 s.

**Cost.** None without a stall. With only two voters, the gateway waits for the disk, since an election needs it.

**Test.** `pass_the_session_on_from_a_leader_whose_disk_has_stalled`.
