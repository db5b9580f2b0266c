# `build-genesis` refused every network of release 0.1

**Found by** an independent model tester of the upgrade. The documented move of a node failed, and left the address file unchanged.

**Cause.** The network id covers the genesis version, which the plan does not state. The command always built the latest version, and so took the stored file for another network's.

**Fix.** It builds the version of the stored genesis file, if there is one. Every other difference is still refused.

**Cost.** None.

**Test.** `build_the_genesis_file_of_the_stored_network_again`.
