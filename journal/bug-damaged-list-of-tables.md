# Damage to the list of a store's tables went unnoticed

**Found by** an independent model tester of the reports, by reading. In a test, the store then opened with a flipped bit in that list.

**Cause.** lsm-tree records a checksum of its version file and never verifies it. It deletes each table that the file omits, and
the store checks only the newest one. A node could so forget old nullifiers.

**Fix.** The store verifies the checksum before it opens either tree, and refuses to start otherwise.

**Cost.** Each start reads two small files, which was not timed.

**Test.** `refuse_a_damaged_list_of_tables_and_delete_none` flips a bit in every byte.
