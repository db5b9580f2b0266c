# Concurrent commands replaced each other's key

**Found by** an independent model tester of the operator's tools. Of 200 parallel first exports with one wrapping key file, 59 could not be decrypted.

**Cause.** Every command that creates a key checked that the file was absent, and then renamed its own over it.

**Fix.** `write_key_file` and the files of an export or import use a rename that fails if the target exists. A command that loses the race for a wrapping or
archiver key reads the winner's.

**Cost.** None.

**Test.** `give_concurrent_commands_the_key_that_the_file_keeps`.
