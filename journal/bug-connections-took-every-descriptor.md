# Idle connections took every file descriptor, and a publication then ended the gateway

**Found by** a model review of [the fix for a full disk](bug-full-disk-kept-old-prices.md), and reproduced on separate processes.

**Symptom.** A gateway had a hard limit of 4,096 open files, and 2,100 connections without a token at each of its REST and FIX ports. It ended at the next price publication with "Too many open files".

**Cause.** The limits on connections are fixed, and add up to over 21,000 for a gateway. The systemd unit allows 65,536 files, but nothing kept a descriptor free under a lower limit. A node ends if it cannot write a file.

**Fix.** Every listener of a node closes a new connection whose descriptor is in the last eighth of the limit. The kernel assigns the lowest free number, so those stay free for files and for the node's own connections.

**Rejected.** Refusing to start under a low limit would stop installations that never have so many connections. Repeating the failed write would cover only this file.

**Cost.** One more system call for each accepted connection. Under such a limit, idle connections still keep new ones out until they time out, now from seven eighths of it.

**Remains.** A node's own reconnections also use the reserve. Under a limit of 1,024, an independent model tester saw them take 55 of its 128 descriptors with one venue, and 104 with eight.
More venues under so low a limit could use it up, which was not reproduced.

**Test.** `save_a_publication_while_idle_connections_exceed_the_limit_on_open_files`.
