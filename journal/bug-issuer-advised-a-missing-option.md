# The issuer's commands advised an option that they lacked

**Found by** an independent model tester of the operators' tools. `issuer deposit --file` and `issuer supply --custody` refused an unknown column
with the advice to use `--ignore-column`, and then refused that option.

**Cause.** They opened their tables with the default options.

**Fix.** Both take the option. The same tester found that `backup restore` called a gateway's controls as old as the backup, which its copies have outdated.

**Cost.** None.

**Test.** `accept_the_advised_option_to_ignore_a_column`.
