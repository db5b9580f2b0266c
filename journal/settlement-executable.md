# An executable for settlement firms, and isolation between nodes

**Problem.** The settlement crate depended on no plaintext crate, but the only executable linked all of them, a claim forger and a flood generator.

| option | why not |
| --- | --- |
| Cargo features on the existing crates | A workspace build unifies features, so the tested executable would differ from the shipped one. |
| An executable with only `node` | The firm would still need the large one for its keys, the genesis file and backups. |
| **Separate crates** (chosen) | `genesis`, `deployment` and `commands` hold what both executables do. |

Descriptors and `endpoints.json` name members, encryption keys and tokens, so those types moved to `identity`. The small executable cannot
propose or submit a change, archive or audit: those commands share crates with market updates and disclosures, and none needs a node's machine.

**Test networks.** A flag in the genesis file would bind every firm, but would change released network ids. The guard reads `is_test_network` from the
plan beside the genesis file instead. It prevents accidents only, since a firm that holds a node's key can run any code with it.

**Not dumpable.** With `PR_SET_DUMPABLE=0`, an ordinary user can no longer read two things that the launcher used. `/proc/PID/cwd` resolved a relative
`--config`, so the launcher now also looks up the holder of each data directory's lock in `/proc/locks`. The exit code in `/proc/PID/stat` reads as 0, which would have
turned a failed key generation into a success, so it now uses `waitid`. A process is dumpable between its `exec` and that call, and a sibling of the same user
can force a restart, so the unit also gives each instance a user namespace.

**Trusted peers.** One known peer could queue 2,000 unhandled messages ahead of all others, and one without an address got a new 64 MiB quota with each
connection. A scheduler between the sockets and the node would be exactly fair, but adds a hop to every message. Each peer instead has 256 slots of 16 KiB in the common
queue, which costs one more uncontended semaphore. The effect on throughput was not measured.
