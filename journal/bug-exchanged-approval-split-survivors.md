# A lying survivor with an operator's key split the survivors

**Found by** a model review of the recovery. The liar replaced one approval by its own, removed the earlier signatures and passed the file on. The next survivor executed another block, for good.

**Cause.** The block commits to the list of approvals, which nobody signs, and a survivor could not tell an unsigned file from a stripped one.

**Fix.** Survivors sign in order of index, and each executes only a block that all earlier ones have signed. Every correct survivor so executes the block of the first correct one.
`sign` takes `--absent`, as `sign-offline` does, and discards headers that only absent nodes have signed.

| Option | Why not |
| --- | --- |
| Operators also sign the list of approvers | A liar among them can make a second valid signature of its own. |
| A survivor undoes the block for an equal change | It would have signed two headers of one height. |
| A round of endorsements before the execution | The file visits each firm twice, and a split merely moves to that round. |
| A block without the approvals | It changes released ledger rules. |

**Cost.** The order is fixed, though the file already went from one signer to the next. A silent survivor must be declared absent before the later ones sign.

**Tests.** `join_survivors_after_a_lying_operator_has_replaced_an_approval` and `join_survivors_after_the_first_has_signed_a_false_header_and_is_declared_absent`.
