# A backup of `47127f6` brought back controls that were removed before the upgrade (open)

**Found by** an independent model tester of the operator's tools.

**Symptom.** A backup had a kill switch and a limit. The members removed both, the network was upgraded, and the backup was restored. Both applied again.

**Cause.** A gateway whose members all had default controls wrote no copy of them, so nothing outranked the backup.

**Failed attempt.** A gateway whose log had entries of an earlier release wrote its controls at its start, whatever they were. That fixed the case on real processes. But an independent model tester then started an older disk of `47127f6` first,
and its defaults silently turned off the kill switch of the latest disk. That fails open, while this bug mostly fails closed, so it was undone. Writing at every first start would do the same for an empty standby.

**Why it stays open.** The earlier releases stored neither a version nor a time of the controls. A disk with default controls followed by one with a kill switch is therefore the same input whether the second is a backup or the latest disk.

**Cost.** None, since nothing changed.

**Tests.** `restore_no_controls_from_a_version_4_backup_that_were_removed_before_the_upgrade` is expected to fail. `keep_the_kill_switch_of_a_version_4_log_although_an_empty_standby_has_started_first` covers the empty standby.
