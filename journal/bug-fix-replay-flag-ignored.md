# FIX ignored a replay request within a session

**Found by.** An independent model tester of the FIX connector.

**Symptom.** A logged-on engine sent a Logon with `141=Y` and `20002=Y`, and got no history.

**Cause.** Only the Logon of a new connection rewound the cursor.

**Fix.** Every accepted Logon does.

**Cost.** None measured.

**Test.** `replay_the_history_for_a_logon_within_a_session` in `crates/member/fix/tests/fix`.
