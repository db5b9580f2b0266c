# A restored gateway's FIX sessions missed reports

**Found by** an independent model tester of the FIX connector.

**Symptom.** After `backup restore` and a Logon with `141=Y`, as the manual asked, a pending fill never got its Confirmation. No gap showed that.

**Cause.** The backup left out the FIX log, so that no sequence number would be used twice. That also dropped each session's position in its account's events, and the next Logon counted as the first.

**Fix.** The backup holds the FIX log. The acceptor has since been made safe on an older disk: it repeats the reports whose numbers it may have reused, and starts a logged order only within its lease.
The log is copied after the gateway's own, so it has every order that the gateway's log has.

**Cost.** A backup grows by the FIX log. Fills and Confirmations since the backup are sent again, under their original ids. Backups of earlier releases still need `20002=Y`.

**Test.** `copy_the_fix_log_of_a_gateway_after_its_own_log`.
