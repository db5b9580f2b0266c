# `network status` and `down` missed a node

**Found by** an independent model tester of the operator's tools. A node started with `--config=FILE` was shown as stopped, and kept running.

**Cause.** Processes were matched on a separate `--config` argument.

**Fix.** Both spellings match.

**Cost.** None.

**Test.** `find_a_node_whose_config_option_is_one_argument`.
