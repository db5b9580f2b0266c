# A paused decision node charged a gateway again for each answer

**Found by** an independent model tester, as a suspicion that one answer is charged twice. A model developer reproduced a related fault in a unit test, and not on real processes.

**Symptom.** A node that read 100 answers together, 9 s after their quote timeout, charged their gateway's budget of 60 s for over 500 s. It then denied that correct gateway every extension until the debt was refilled.

**Cause.** The node remembers the steps that it has charged for 3 s, so that overlapping waits count once. It charged every step since the quote timeout, and so the older ones again for each answer.
One answer is not charged twice: once it is stored, its dealer is no longer awaited.

**Fix.** An answer is charged for the last 3 s at most, which is the longest extension.

**Cost.** None.

**Test.** `charge_the_answers_that_a_paused_member_reads_together_once`.
