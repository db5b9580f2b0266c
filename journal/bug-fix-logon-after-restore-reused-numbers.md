# A Logon after a restore got numbers that the member had seen

The manual required `ResetSeqNumFlag=Y` after `backup restore`, and nothing enforced it. A restore now marks each session in the log, and the gateway answers any other Logon with a Logout that names the flag.
A session that the backup lacks is refused unless it starts at 1.

Skipping the gateway's numbers far ahead would need no action from the member, but any distance is a guess, and the engine would be asked to resend every order since the backup.

**Test.** `refuse_a_logon_after_a_restore_until_one_resets_the_numbers`.
