# A garbled frame ended a FIX session

**Found by.** A model's review of the known limits.

**Symptom.** A wrong BodyLength, or bytes between two frames, caused a Logout.

**Cause.** Only a wrong checksum or field syntax counted as garbled.

**Fix.** The acceptor skips to the next frame, whose number reveals the gap. Another FIX version or a BodyLength above
the limit still ends the session.

**Cost.** None measured.

**Test.** `continue_at_the_next_frame_after_garbled_framing` in `crates/member/fix/tests/fix`.
