# A backup copied a key through a symbolic link

**Found by** an independent model tester of the operator's tools. The data backup is not encrypted, and held the node's key.

**Cause.** Key files were excluded by their canonical paths, but compared with paths as the copy met them, below a link.

**Fix.** Both sides are canonical.

**Cost.** One path resolution for each file.

**Test.** `copy_no_key_file_through_a_link`.
