# A proof under a replaced scheme stayed valid for ever

**Found by** the model review in `cryptography-review.md`. A network that had changed its scheme was sound only if both schemes were.

**Cause.** A submission names the revision of the rules under which it was proved, and nothing limited that revision's age.

**Fix.** From 60 s plus one response window after the replacement, a settlement node neither stores such a submission nor votes for it, whoever announces it.

**Rejected.** A rule of execution would need a third version of the rules, since stored history must replay to the same result. `vireo audit` therefore does not check this.

**Cost.** A scan of the changes for each submission with a proof.

**Test.** `refuse_a_proof_under_a_replaced_scheme_after_every_window_has_passed`. It was not shown on processes, since no unmodified program makes such a proof.
