# An instruction leader whose batches expired kept its term

**Found by** two simulator seeds. Quotes of 2 to 4 s expired behind a leader with bad proofs for over 10 s, until the order went on without the best dealer.

**Cause.** Each batch expired before the leader's timeout, and an expired batch closed without a penalty.

**Fix.** A provable batch that expires after 1 s of the term, on both clocks, penalizes the leader. The next batch then replaces it.

**Cost.** A correct leader that takes over 1 s for a short-lived quote is passed over for a minute, if another member has no penalty.

**Test.** `take_over_from_a_leader_whose_batches_expire_before_its_timeout`.
