# An export beside a running archiver lacked proofs that the archive had

**Found by** an independent model tester of the operators' tools, who paused `history export --archive` for 8 s in place of a large archive. Eight heights lacked their proofs, so the file's audit was incomplete.

**Cause.** The export fixed the archive's height at its start, and asked the nodes for the later heights only after the copy. The archiver had acknowledged those meanwhile, and the nodes had pruned them.

**Fix.** If the nodes lack a height's proofs, the export opens the archive again and continues from it. Nodes prune only what is synced there, so an archive that still lacks that height is not opened again.

**Cost.** One more scan of the archive's files in that case, which was not timed.

**Test.** `restore_every_role_and_audit_a_pruned_network` ends with such an export, and failed without the fix.
