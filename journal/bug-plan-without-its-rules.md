# One plan gave two network ids

**Found by** an independent model tester, who built an earlier release's genesis file again from its plan and descriptors.

**How it showed.** `build-genesis` succeeded in an existing directory and in a new one, with different network ids.

**Cause.** The id covers the version of the rules, which came from a stored `genesis.json` or else from the executable.

**Fix.** `plan.toml` states `rules_version`. Without it, the command takes the stored file's version, and refuses where there is none. An option
would have let each firm pass another value. Every other field of the genesis file is a required key of the plan or of a descriptor.

**Cost.** An upgrade step for stored plans.

**Test.** `build_the_genesis_file_of_the_stored_network_again`.
