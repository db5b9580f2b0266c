# `export-keys` failed if `keys/` held a TLS key

**Found by** an independent model tester of the operators' tools, by reading, and reproduced in a test.

**Cause.** The command read every `*.key` file in that directory as a command key, and a PEM file is none.

**Fix.** It skips PEM files. Skipping every unreadable file was rejected, since the export would then omit a damaged command key without an error.

**Cost.** Each such file is read twice.

**Test.** `export_a_command_key_beside_a_pem_file_but_not_beside_a_damaged_key` failed without the fix.
