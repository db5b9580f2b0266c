# A gateway could not open a checkpoint of `47127f6`

**Found by** an independent model tester of the upgrade, by reading.

**Symptom.** A gateway whose log or backup held a checkpoint, as each does after 20,000 changes, exited with "a log entry is malformed".

**Cause.** The checkpoint had gained a last field, the dealers' answers, while the log's version stayed 4. The stored network of the
format tests is too small to hold a checkpoint.

**Fix.** The log has version 5, and a checkpoint of version 4 is read as one without answers. In the declarations that changed since
`47127f6`, no other stored type has a new layout under its old version.

**Cost.** One copy of the old checkpoint at each start until the next checkpoint.

**Test.** `recover_the_failures_of_a_version_4_checkpoint`.
