# An interrupted restore left a node that started with part of its data

**Found by** an independent model tester of the operator's tools. The restore also could not be repeated.

**Cause.** Entries were renamed one by one, on the assumption that any subset is valid.

**Fix.** A marker file exists during the renames. A node refuses to start beside it, and a repeated restore replaces the partial data.

**Cost.** Three more syncs for each restore.

**Test.** `start_no_node_on_an_interrupted_restore_and_let_it_be_repeated`.
