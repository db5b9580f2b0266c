# A second recovery from the same backups repeated the history id

**Found by** an independent model tester of the ledger. After two recoveries with `--accept-loss` from one set of backups, a gateway stayed ready and showed
a discarded payment of USD 5 million. Once it was emptied, a cursor from the first recovery's history silently skipped a new payment.

**Cause.** The recovery's block was a function of its parent and the approvals, whose signatures are deterministic. Readers also compared only the changes of one number, which were equal.

**Fix.** The first survivor draws a nonce for a recovery that accepts a loss. It takes the place of the block's view, which nothing reads in a block from outside consensus, so the header and the
history id differ. Two changes of one number are rivals if their headers differ. A node refuses a file that has its signature on a block that its disk lacks, so the first recovery cannot be replayed.
A node that knows a lossy recovery only from the `changes.json` beside its genesis file now saves it, since step 7 replaces that file.

| Option | Why not |
| --- | --- |
| A nonce in the change | The change is part of released ledger rules, and a halted ledger cannot adopt new ones. |
| A nonce from `propose` | Signing the approved file again after a second restore repeats it. |
| A nonce that `seal` stores | A copy of a sealed disk repeats it, and seals need a new version too. |
| The clock as the block's time | A lying first signer could put the ledger's time far ahead. |

No operator signs the nonce, so it relies on the [order of the signers](bug-exchanged-approval-split-survivors.md). A signer that repeats its step reads the nonce from its block log.

**Cost.** Recovery files have version 2. Version 1 reads as nonce 0, which is the block that it had. Two recoveries share a nonce with probability 2^-32.

**Tests.** `start_another_history_in_a_second_recovery_from_the_same_backups`, `keep_the_nonce_when_the_signers_repeat_their_step_with_the_approved_file` and `verify_the_signed_recovery_file_of_b0d8e7dc`.
