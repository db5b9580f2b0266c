# A repeated decision with another reference reported success

**Found by** a model review of the code, and reproduced by an independent model tester. The member kept the first reference.

**Cause.** A repeat was compared only by its payee and amounts.

**Fix.** The decision and its reference are compared too, and the error names the recorded reference.

**Cost.** None.

**Test.** `refuse_to_repeat_a_decision_with_another_reference`.
