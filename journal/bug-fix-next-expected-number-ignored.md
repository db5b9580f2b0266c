# FIX ignored a Logon's NextExpectedMsgSeqNum

**Found by.** An independent model tester of the FIX connector, from the code. A developer reproduced it against the model gateway.

**Symptom.** A Logon with tag 789 below the gateway's next number got none of the missed reports. An engine that relies on the tag sends no ResendRequest.

**Cause.** The tag was accepted as informational.

**Fix.** It starts a resend from that number up to and including the Logon. A higher number is not refused, since an older disk of the gateway causes one.

**Cost.** An engine that also sends a ResendRequest gets each copy twice, with `43=Y`.

**Test.** `resend_from_the_next_expected_number_of_a_logon` in `crates/member/fix/tests/fix`.
