# The manual promised a camt.053 for a period without cash

**Found by** an independent model tester of the reports.

**Symptom.** After a withdrawal of all cash, a later quiet period had no `camt.053.xml`. The manual said that the file is absent only if the account never held cash.

**Cause.** A statement lists the assets that the account holds or moves in its period. No balance or movement was wrong or missing.

**Resolution.** The manual was corrected, and the product was not changed. A statement from a checkpoint must equal one from the whole history, and the released checkpoints hold only unspent notes,
so they cannot name the currencies of the past.

**Cost.** A bank import gets no file for such a period. There is no new test.
