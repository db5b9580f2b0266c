# Commands ignored the address file

**Found by** an independent model tester of the operator's tools. With one node moved and five down, commands failed although the ledger settled.

**Cause.** They took a node's address from its change or from `endpoints.json`, while nodes prefer the address file.

**Fix.** The address file overrides the address of every other firm's node.

**Cost.** None.

**Test.** `read_the_configured_data_directory_and_the_address_file`.
