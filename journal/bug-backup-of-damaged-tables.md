# A backup of damaged tables was created and verified

**Found by** an independent model tester of the reports, from the code. A developer reproduced it with one flipped bit.

**Cause.** `create` checked the logs' checksums, but signed the digest of whatever a table file held. The damage showed only when the restored node read that block.

**Fix.** `create` and `verify` compare each listed table with the checksum in its tree's version file. Opening a tree deletes its unlisted files, so they read that file themselves.
`restore` still accepts such a backup, since it may be the only one, and the log rebuilds deleted tables.

**Failed attempt.** Opening a temporary directory of links instead. An independent model tester showed that both commands then failed without a usable `TMPDIR`, and called intact tables damaged.
`restore_every_role_and_audit_a_pruned_network` verifies a backup without one.

**Cost.** The copy of the tables is read once more; not timed. The store depends on the layout of lsm-tree's version file.

**Tests.** `refuse_to_back_up_a_damaged_table` and `find_damage_to_any_table_without_a_change_of_the_files`.
