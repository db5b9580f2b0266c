# A restored gateway's FIX sessions missed reports

**Found by** an independent model tester of the FIX connector.

**Symptom.** After `backup restore` and a Logon with `141=Y`, as the manual asked, a pending fill never got its Confirmation. No gap showed that.

**Cause.** The backup left out the FIX log, so that no sequence number would be used twice. That also dropped each session's position in its account's events, and the next Logon counted as the first.

**Fix.** The backup holds the FIX log. The acceptor has since been made safe on an older disk: it repeats the reports whose numbers it may have reused, and starts a logged order only within its lease.
The log is copied after the gateway's own, so it has every order that the gateway's log has.

**Failed attempt.** With the log alone, an order that reached it during the backup and was then cancelled traded after a restore within its lease, as an independent model tester showed.
The restore now makes each open order in the FIX log stale. Another tester found that the repeated fills lacked `97=Y`, so it also marks each session as replaying.

**Failures.** A tester of the operator's tools found that `150=6` and `150=4` of an order that was open at the backup were repeated without `97=Y`. They now have it
(`mark_the_failure_of_an_order_from_a_backup_as_a_possible_resend`). Such a copy has the order's ClOrdID, and can have the reason `refused`, since a cancellation after the backup was lost with the disk.
Nothing else holds that ClOrdID, and a new ExecID would be booked as a second event, so `repeat_the_id_of_a_cancellation_that_followed_the_backup` is expected to fail.

**Sessions that the backup lacks.** One whose first Logon followed the backup looked like a new one, as a third tester showed. The restore now logs the backup's time, and every session without a cursor starts there, as a replay.
The record belongs to no member, so that the restore needs no members file and also covers a member that was admitted after the backup.

**Open.** An empty disk has no such time, and the ledger does not know of Logons. Starting every unknown session at zero would send each new one its member's whole history, so the engine, which alone knows that it
had a session, asks for that with `20002=Y`. `report_the_fills_of_a_session_after_the_loss_of_its_disk` is expected to fail.

**Cost.** A backup grows by the FIX log. Fills and Confirmations since the backup are sent again, under their original ids. Backups of earlier releases still need `20002=Y` for the trades that were then pending.
A member's true first Logon cannot be told from a lost one, so after a restore it too gets the trades since the backup, with `97=Y`, however late it comes.

**Tests.** `copy_the_fix_log_of_a_gateway_after_its_own_log`, `start_no_order_from_the_log_of_a_backup`, `report_the_fills_of_a_session_whose_first_logon_followed_the_backup` and `mark_the_fills_since_a_backup_as_possible_resends`.
