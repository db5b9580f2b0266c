# A statement could not be written into a link or the working directory

**Found by** an independent model tester, with `--output .` and with a symbolic link to an empty directory.

**How it showed.** "Device or resource busy" and "Not a directory".

**Cause.** A staging directory was renamed over the path.

**Fix.** An existing empty directory is filled from a staging directory inside it, which also suits a mount point. It keeps its mode, so the files get 0600.
Resolving the link would not have helped the other two cases.

**Cost.** Filling is not atomic. A crash leaves `incomplete-*` in the directory, which is removed last. A new directory still appears whole.

**Test.** `fill_an_empty_directory_behind_a_link_and_refuse_it_afterwards`.
