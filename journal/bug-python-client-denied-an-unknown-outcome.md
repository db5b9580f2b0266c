# The Python client reported "no effect" after an unanswered attempt

**Found by** an independent model tester of the clients, by reading. A unit test reproduced it.

**Symptom.** An order's first attempt gets no answer, and its repeats reach a gateway that is behind `min_height` until the retry timeout. The client raised `height_not_reached`, which means that the request had no effect.

**Cause.** Only a last `overloaded` was replaced by `unavailable`. Orders have since gained `min_height`.

**Fix.** Both codes are. **Cost.** None.

**Test.** `test_report_an_unknown_outcome_although_the_last_attempt_had_no_effect`.
