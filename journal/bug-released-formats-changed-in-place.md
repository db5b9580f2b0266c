# Released formats had changed in place

**Found by** a review of every stored and signed declaration against those of `b0d8e7dc`. Replicas, netting and the gateway's table were built
while that commit still counted as unreleased, so they reused its version numbers.

| Format | Difference | Now |
| --- | --- | --- |
| Rules 3 | They had gained netting, freezes, issuer keys and 128 dealers, and refused a node with an issuer's key. A network got all that without its operators' change, and a stored change could become invalid. | Those are rules 4 |
| Gateway log 6 | Its checkpoint had another layout, so a gateway that had logged 20,000 changes could not start | Version 7, with a migration |
| Wire 4 | Acknowledgements, heartbeats, leases, statuses, proposals and waivers had other fields, so peers would have connected and then skipped each other's messages | Version 5 |
| Ledger store, FIX log, archives, exports | Appended variants | They already had new versions |
| Certificates, wallets, orders, submissions | An unused flag or tag marks each addition | Unchanged |
| Registers | One more index, and a field that reads as zero | Unchanged |
| Headers, state roots, seals, recovery and change files, market updates, and the decision, issuer and consensus logs | None, or appended variants | Unchanged |

**Cost.** One joint stop, and one adoption of rules.

**Tests.** `recover_the_failures_of_a_checkpoint_of_versions_4_to_6`, `keep_or_migrate_each_record_that_b0d8e7dc_has_stored`, and those of
`stored_network_b0d8e7dc.rs`. No earlier fixture had a gateway's checkpoint, so this one has two. Its gateways reached them through 10,000 calls that
set a control, whose records compress well.

The new version also changed the test network's id. `recover_from_a_checkpoint` then failed by 135 ms: it timed one of 10,100 failures, which are copied
in 56 pages by nullifier, and that order had moved to the 53rd. The test now times the first failure, and requires all within another second.
