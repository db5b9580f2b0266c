# A replaced holder id made every replica exit

**Found by** an independent model tester of the replicas. One standby was cut off while the other two crashed together twice. After the cut, each elected replica exited with
"another process is running with this node's key", and no order was ever accepted, although every disk was intact.

**Cause.** The id under which a group holds its lease is only in memory. The pair drew a second id, forgot it, and adopted the first from the standby. The settlement nodes refuse a
replaced id for good, and a restarted replica got the same one from its peers again.

**Fix.** A session that is refused before it has become active draws an id that supersedes the refused one at every replica, so the next session is a restart. The replica still exits if it drew
the refused id itself, or was taking over, as when another process really runs or has run. Storing the id was rejected, since a copied disk would then share the lease.

**Cost.** Such a start takes 8 s longer.

**Tests.** `draw_a_new_holder_id_when_a_replaced_one_returns_from_a_paused_replica`, `supersede_a_refused_holder_with_one_that_has_no_run`.
