# One process for each key

## Problem

A copy of a gateway with another `data_directory` and port caught up and served beside the original. The only guard was a lock on
the data directory.

## Options

| Option | Why not |
| --- | --- |
| Dial the node's own published address at the start | It misses a copy that started first, and one whose address file was edited for a failover. |
| Let the newest connection replace the older, as the transport does | Both processes dial again, so they take turns. |
| A lease on the ledger | It costs a block entry for each renewal, for ever, and names the gateway. |
| A lease on the node's existing connections | A copy has the same transport key, so its dial closes the holder's connection and would release the lease. |

Only the chosen design was built: each settlement node keeps the lease in memory, for a connection with a random key. The token is
a keyed hash of that node's key, so no signature is verified on the router's thread and a lying node learns nothing that another accepts.
Six refusals include a correct node's. They pause the process at once, and stop it when they outlast a whole lease.

A crash closes the connections, so a restart does not wait. A frozen or unplugged machine holds its lease for 6 s. A process that reaches
no quorum runs, because its kill switch must work during a halt. The lease is therefore a guard against an operator's mistake, and no
promise depends on it: nullifiers and deadlines still do that work.
