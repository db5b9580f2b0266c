# `export-keys` failed if `keys/` held a TLS key

**Found by** an independent model tester of the operators' tools, by reading, and reproduced in a test.

**Cause.** The command read every `*.key` file in that directory as a command key, and a PEM file is none. A later model review found that a DER file still failed, as invalid UTF-8.

**Fix.** It skips PEM files, and those that rustls takes for a private key in DER. Skipping every unreadable file was rejected, since the export would then omit a damaged command key without an error.

**Cost.** Each such file is read twice.

**Tests.** `export_a_command_key_beside_a_pem_file_but_not_beside_a_damaged_key` and `export_a_command_key_beside_a_der_file_but_not_beside_a_key_with_a_flipped_bit` failed without the fix.
