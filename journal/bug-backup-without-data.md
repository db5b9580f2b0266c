# A backup of an unmounted volume succeeded

**Found by** an independent model tester working from public bug reports. `create`, `verify` and `restore` exited with 0 for a backup of no files, and the restored kill switch was off.

**Cause.** `create` signed whatever it found.

**Fix.** Every role creates a log at its first start, so a manifest without a segment of that log is neither written nor accepted.

**Cost.** A node that has never run cannot be backed up. It has no data.

**Test.** `refuse_a_data_directory_without_a_log`.
