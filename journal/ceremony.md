# The ceremony

**Problem.** One launcher generated every key. Firms must create a network without sharing a secret, and be able to
tell that nobody has replaced a key on the way.

**What a descriptor says.** Two options:

| option | why, or why not |
| --- | --- |
| a descriptor names its seat (venue and index) and its network | Genesis needs no other input. But a stray file in the directory takes a seat or a bond, the parameters still need a home, and a replacement node needs another kind of descriptor. |
| a descriptor names only a key, a role and addresses; a plan lists the names in each seat (chosen) | The plan is agreed before any key exists, and is the complete list. The same descriptors serve later changes. |

**Authenticity.** A signature by the described key proves possession, which stops a firm from listing another's key. It
does not tie the key to a firm. Certificates or a second set of long-term keys would only move that question. Instead
each firm builds from its own copy of its own descriptors, and the firms compare the network id: if all agree, every
seat has its owner's key. That needs a deterministic build, so the order is the plan's, members are sorted by id, and the
asset salt is an input (`market.toml`) and not drawn during the build.

**Group keys.** The launcher used to read each member's standard output. Now each member signs the group key together
with the ordered list of its quorum, and genesis needs seven equal attestations. One honest member then suffices to stop
a key that was not generated with it.

**One layout.** A firm's directory is a network's directory that holds only its own `nodes/` and `keys/`. Every member,
issuer and `network` command therefore works in it unchanged, and the launcher is a loop over the same library calls.

**What failed.** The first test with one loopback address for each firm never became ready: the consensus library
compared a peer's source address with its published one. A firm behind a NAT would have met the same. The key
authenticates a peer, so that check is off.
