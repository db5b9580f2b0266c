# A gateway that was short of CPU time released no notes

**Found by** a review, and shown by an independent model tester.

**Symptom.** With 50 ms of CPU time in each 300 ms, an award waited 9 s for the notes of its dealer's own order, instead of 2 s.

**Cause.** A late check of the holds was skipped, so that the gateway would first read the reports in its sockets. Every check was late.

**Fix.** A late check judges the holds at the time of the previous check, whose reports the gateway has since read.

**Cost.** None.

**Test.** `release_uncertified_notes_although_every_check_of_the_holds_is_late`.
