# `lost+found` stopped a node

**Found by** an independent model tester. With `data/registers` on an ext4 volume of its own, a settlement node exited with "Is a directory".

**Cause.** The store read every entry of the directory before it looked at the name.

**Fix.** It opens only names that begin with a key. Of the other listings, a replica's `raft` tried to delete `lost+found`, which only root may open, and `ceremony add-replicas` took
it for a replica's data. Both now skip it. lsm-tree panics at a directory among its tables, and cannot be told to skip one, so opening a tree first fails with that entry's path.
Logs, packs, archives and backups already selected their own names.

**Cost.** None.

**Tests.** The register store's test of damaged files, `list_no_lost_and_found_directory` and `name_a_foreign_entry_among_the_tables`.
