# Versions of the ledger's rules

**Problem.** Three faults needed the ledger itself to change: it refused negative accrued interest, a key with one zero note
could create notes and accounts without limit, and a reader of headers could test guesses against the state root. A new proof
scheme was also planned. A stored network must keep its id and history, and should migrate once.

| option | result |
| --- | --- |
| Rules by height | Validation is stateless and precedes ordering, so a node cannot know the height at which a submission executes. |
| Accept a proof that is valid under any rules so far | A node that lacks the change would call invalid what its peers call valid, and every bad proof would be verified twice. |
| A second variant of each submission with a proof | Every match on a submission doubles. |
| **A submission names the change that adopted its rules** | Chosen. It is the mechanism of key revisions. Revision 0 keeps the released bytes. |

Execution reads the version from the state tree, so a node that restores a snapshot needs no configuration for it.

## Negative accrued interest

| option | result |
| --- | --- |
| Fold it into the price | The limit and the dealer's signature are on the clean price, and the rounding differs. |
| Add 2^63 to accrued interest and to cash | One more range for each line, of seven a trade. |
| A flag on the batch | It tells settlement nodes that a bond in the batch is ex-dividend. |
| **Prove the range of the principal instead** | Chosen. Cash and principal in range bound their difference. It costs one value a batch, and no scheme changes. |

## Payment budgets

The ledger cannot see that a note is zero. A limit on outputs alone only multiplies the payments. Allowing only deposits to open
accounts is simplest, but it would refuse a first transfer to a new member. A budget in each node's mempool needs no rule, but every
fresh key would get one. So the budget is ledger state, and an account that a transfer opened cannot open another.
