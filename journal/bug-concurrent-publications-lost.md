# Concurrent price publications succeeded, and one was lost

**Found by** two independent model testers. One lost 7 of 50 confirmed publications.

**Cause.** Each command read the latest publication, changed it and sent it with a later time, and nodes took any later time.

**Fix.** The command first reserves its time at the decision nodes, as a Paxos proposer does its ballot. A node returns its latest publication, and confirms no earlier time from then
on. A command that is overtaken starts again after a random delay. The signed and stored format is unchanged. Each command has its own transport key, since two connections
with the publisher's key replaced each other.

**Rejected.** A file lock, which does not cover two machines.

**Cost.** None without contention: the reservation replaces the read. It is kept in memory, so a node that restarts between the two steps counts as faulty for them.
Five decision nodes of several venues are no majority, so two commands that reach disjoint sets of nodes still miss each other.

**Test.** `keep_the_prices_of_every_concurrent_publication`.
