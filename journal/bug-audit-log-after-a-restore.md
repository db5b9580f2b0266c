# After a restore, the audit log looked complete and showed a refused payment as applied

**Found by** an independent model tester, who restored a backup from between a refused payment and another user's payment with the same id.

**How it showed.** The second user's entries were gone without a `restore` entry, and the refused entry had that user's receipt.

**Cause.** Only a difference in the users appended `restore`. The receipt went to the latest entry with its id, whatever its terms.

**Fix.** `restore` follows each sign of an older disk: the marker of `backup restore`, a later copy of the controls or of credit, and a sent payment that no entry
requests. Each applied payment is compared with its entry, and one with other terms gives that entry no receipt. A restart applies recent payments again, so a payment
that precedes the latest `restore` appends none.

**Cost.** Two reads of the table for each sent payment, and one more record in gateway log 7. A rebuilt wallet whose payments precede the audit log also gets a `restore`.

**Limits.** A lost request with exactly the refused one's terms cannot be told from it. A disk that was rolled back without `backup restore`, and lost only venue
lists or refused payments, shows no sign.

**Tests.** `mark_lost_audit_entries_once_and_give_a_refused_payment_no_receipt` and `mark_the_audit_log_once_after_the_restore_of_a_backup`.
