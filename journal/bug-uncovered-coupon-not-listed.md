# A coupon that a correction had moved out of its announcement was neither paid nor listed

**Found by** an independent model tester who reviewed the [previous fix](bug-announced-short-coupon-unpaid.md). An announced period of 8 to 19 January was corrected to 14 January to 2 February.
An announced first period was split, under an earlier issue date. Neither the moved coupon nor the first part was paid, and `distributions` showed no unpaid face for them.

**Cause.** An announcement names only a date, and rules infer which corrected periods it means. They covered neither coupon, and `distributions` listed only covered ones.

**Fix.** For a bond that was corrected and has an announcement, `distributions` lists each recorded coupon that none covers, as `unannounced`. The issuer then announces it by its recorded date.
That always covers it, and is always a new announcement, since an earlier one of that date would have covered it. A payment's nullifier names the coupon and the holder, not the announcement, so each holder is paid once.
The rules for payments are unchanged, and so is the replay of a stored ledger.

**Rejected.**

- Listing such a coupon only while an announcement covers none. The announcement of the split period covers its second part, so the first would disappear again.
- Listing the unannounced coupons of every bond. A program may take a row for an announcement, as the released command's help says. Without a correction, a date means exactly one coupon.
- Refusing the correction. Announcements are encrypted, so operators cannot see them, and a wrong listing must remain correctable.

**Still open.** Such a coupon needs a second announcement. A correction does not state which new period replaces which old one. The same two listings can mean that a first period
started earlier and was split, or that an earlier coupon had been omitted, for which the issuer has no cash. An announcement cannot be undone and creates cash, so a wrong inference is worse than none.
One attempt at a wider rule paid two coupons for one announcement, as the previous entry records. Only the issuer knows which coupon its cash is for.

**Cost.** One more column, and one more field in the issuer's reply, which is not stored. A corrected bond also lists the recorded coupons that its issuer has not yet announced, or has paid outside the ledger.

**Tests.** `list_a_corrected_coupon_that_no_announcement_covers_and_pay_it_once_after_its_own` covers both corrections, and fails without the fix.
On separate processes, each coupon was paid once after two more announcements with a loss of the issuer's and the gateways' disks between them.
`pay_an_announced_coupon_whose_start_and_date_are_moved_without_a_second_announcement` is expected to fail.
