# `export-keys` omitted a renewed key share

**Found by** an independent model tester of the operator's tools. After a renewal, an export and an import, an instruction node had only its superseded share and never became ready.

**Cause.** A renewal is written to `key_share_file.N`. Only the node knew that naming, and the export read the configured path alone.

**Fix.** The node and the export share `list_renewal_labels`. The same list keeps renewed shares out of a data backup, where they would have been in plaintext if
`key_share_file` lay in the data directory. The first share may be absent once it is superseded.

**Cost.** None. The file format gains only field names.

**Test.** `export_every_renewed_key_share_and_keep_it_out_of_the_data_backup`.
