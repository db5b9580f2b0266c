# A backup of `47127f6` brought back controls that were removed before the upgrade

**Found by** an independent model tester of the operator's tools.

**Symptom.** A backup had a kill switch and a limit. The members removed both, the network was upgraded, and the backup was restored. Both applied again.

**Cause.** A gateway whose members all had default controls wrote no copy of them, so nothing outranked the backup.

**Fix.** A gateway whose log has entries of an earlier release writes its controls at its start, whatever they are.

**Rejected.** Writing them at every first start would let an empty standby replace the kill switch of a disk that has yet to be upgraded.

**Cost.** One write of 2 KiB. The earlier releases stored no version of the controls, so the first of their disks that starts after the upgrade counts as the latest. That already held for one with other than default controls.

**Tests.** `restore_no_controls_from_a_version_4_backup_that_were_removed_before_the_upgrade`, `keep_the_kill_switch_of_a_version_4_log_although_an_empty_standby_has_started_first`.
