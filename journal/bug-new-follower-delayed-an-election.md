# A follower of a new group delayed the next election

**Found by** one failure of `replace_a_killed_leader_before_the_election_timeout` on a loaded machine: no replica led 13 s after the kill, with a lease of 8 s.

**Cause.** A replica that starts beside two running peers starts no election for three leases, since only they have the cache. It decided that anew each time that it asked them while
it caught up. In 4 of 12 starts of a new group, the last follower so took its peers for running ones. If only it had the last entry, nobody could win before openraft's own timer.

**Fix.** Only the peers' first answers count. Peers that recover later have no older cache.

**Test.** `replace_a_killed_leader_before_the_election_timeout_if_one_follower_has_the_last_entry`. With that cut, 7 of 24 runs failed before the fix, and none of 24 after it.
