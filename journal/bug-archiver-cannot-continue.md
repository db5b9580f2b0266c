# An archiver that was killed early could not continue

**Found by** an independent model tester of the operator's tools. The same command answered that its own directory was not an archive.

**Cause.** An archive was created only in a directory without any entry, and the kill left a temporary file.

**Fix.** Temporary files and `lost+found` do not count as content.

**Cost.** None.

**Test.** `create_an_archive_beside_a_temporary_file_but_not_beside_other_data`.
