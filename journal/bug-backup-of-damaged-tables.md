# A backup of damaged tables was created and verified

**Found by** an independent model tester of the reports, from the code. A developer reproduced it with one flipped bit.

**Cause.** `create` checked the logs' checksums, but signed the digest of whatever a table file held. The damage showed only when the restored node read that block.

**Fix.** `create` and `verify` compare each listed table with the checksum in its tree's version file. Opening a tree deletes its unlisted files, so they open a temporary directory of links.
`restore` still accepts such a backup, since it may be the only one, and the log rebuilds deleted tables.

**Cost.** The copy of the tables is read once more, and the command needs a temporary directory. Not timed.

**Tests.** `refuse_to_back_up_a_damaged_table` and `find_damage_to_any_table_without_a_change_of_the_files`.
