# A revoked token removed a valid user's limits or kill switch

**Found by** an independent model tester, who restored a backup during a halt of the ledger.

**How it showed.** The owner set a limit, and a token that the backup had not revoked cleared it. After the halt there was no limit, and an order of
1,000 settled. A kill switch was lost in the same way if the gateway restarted in between.

**Cause.** The revert did not restore the previous value. It let the copy win, which lacked the owner's change. Its list of unverified changes was only in memory.

**Fix.** Until the copy of the users is read, the log has each setting's earlier value and each author's latest one. A setting then returns to the latest
value that the adopted users allow, with that change's own number and time, as if the revoked call had not happened. Any user's "on" stays.
A venue list was not reverted at all. It has no copy, so it now gets 503 until that read, like credit.

| Option | Why not |
| --- | --- |
| Refuse all but "on" until the read | A member could not tighten its limits in a halt |
| Turn the kill switch on at each revert | It still loses the owner's limits, and needs the same log record |

**Cost.** Two new records in gateway log 7. A venue list cannot change on a gateway that has started during a halt.

**Tests.** `keep_a_valid_users_controls_that_a_revoked_user_has_replaced_on_an_older_disk` and `refuse_a_venue_list_until_the_users_are_verified`.
