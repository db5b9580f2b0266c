# An atomic write replaced a symbolic link

**Found by** an independent model tester. `members.json` was a link to a volume that is backed up. `ceremony add-member` replaced the link, so that volume lacked the new seed.

**Cause.** Every replacement renamed a new file over the path, which also discarded the owner and mode.

**Fix.** The one function behind all such writes replaces the link's target, and copies the owner, group and mode. A link without a target is an error, since its volume may only be unmounted.
A secret never gets a mode beyond 0600. A process that may not give a file away keeps it, as before, so that a node is not stopped by a shared file of another user.

**Cost.** The target's directory must be writable.

**Tests.** `replace_the_target_of_a_link_and_refuse_a_link_without_one`, `keep_the_owner_and_mode_of_a_replaced_file_unless_that_exposes_a_secret`.
