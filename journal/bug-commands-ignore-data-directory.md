# Commands ignored a relocated `data_directory`

**Found by** an independent model tester of the operator's tools. Later listings were shown 100 times too large, or refused.

**Cause.** Commands looked for a node's market updates at the default path.

**Fix.** The layout reads the path from the node's configuration.

**Cost.** A command reads each local configuration file once more.

**Test.** `read_the_configured_data_directory_and_the_address_file`.
