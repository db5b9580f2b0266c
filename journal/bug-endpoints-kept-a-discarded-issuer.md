# `endpoints.json` kept an issuer node that a recovery had discarded

**Found by** an independent model tester. After a recovery with `--accept-loss` had discarded a `replace-issuer-key`, the file kept the new node's URL and token, also after `change list`.

**Cause.** `save_changes` rewrote the file only if the configuration had a replaced issuer key, and the recovered one had none.

**Fix.** It also rewrites the file after such a recovery. Other networks still skip the rewrite, which reads the issuer's secret.

**Test.** `refuse_exactly_the_positions_that_a_recovery_has_discarded` alters the issuer's URL, and checks that `change list` restores it.
