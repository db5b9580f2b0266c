# A store without `live/current` exited once before it rebuilt its tables

**Found by** a model. It was a known issue without a test.

**Cause.** Without that file, lsm-tree creates a new tree in the same directory. The first checkpoint of the replay then failed,
because the file of its table still existed. The next start deleted those files as orphans. Without `permanent/current`, every start
failed until the operator deleted the tables.

**Fix.** If either tree lacks the file, the store empties both, and the log rebuilds them as it does deleted tables. A node that
started from a snapshot has no such log, and still needs a restore or an empty disk.

**Cost.** Two lookups at each start.

**Test.** `rebuild_the_tables_at_the_first_start_without_a_current_version_file`.
