# Users and scopes

## Problem

One token had every right of its member. In a trial, a FIX password transferred USD 5 billion over REST while the kill switch was on, and
then turned the switch off. Removing its hash from `members.json` took a restart, left the native key valid, and was undone by a standby
with an older file. Nothing recorded who had paid.

## Where a call is checked

The core owns the table of users, and publishes it to the front ends as it does the market. `Scopes::require` is the only check.

| Option | Result |
| --- | --- |
| Every call carries its user to the core | Rejected. FIX submits a stored order again after a restart or a gap in the events. The core would refuse that copy once its user is deleted, and FIX would report as rejected an order that can still trade. |
| Only the front ends check | Rejected. The audit log needs the user in the core, and a request can wait in a queue past a revocation. |
| The front ends check everything, and the core checks audited calls again (`Call::ForUser`) | Chosen. An order's encoding is unchanged. |

A route cannot be added without a scope, since the router is built from one list of scope and route, which also fills the OpenAPI
document. The matches on `Call` and on `MessageType` have no default arm.

A created user's native key derives from its token, so one revocation covers both. The call carries the token and not the public key:
an admin could otherwise register another member's key, and reset that member's event stream by deleting it. Such a key gets events only
from its first call on, so users that only use REST add no work to an event.

## Where the users are kept

| Option | Result |
| --- | --- |
| A register of their own, like credit | Rejected. A disk that has missed only a revocation would have the current version of the controls, and adopt nothing. A revoked token could turn its kill switch off for good. |
| The register of the controls | Chosen. Every change of a user raises its version, so such a disk adopts the controls too. An earlier release's value reads as an empty table. The cost is that users take up to 384 of its 512 KiB. |

A change of controls that precedes the first read is checked again against the copied users. If it fails, it gets the number 0, like
one from the log, and the existing rule takes the copy and stops trading. No author needs to be logged, since a crash gives it that number too.
Refusing all such changes would be simpler, but the released gateway takes them during a halt.

FIX accepts orders in the same period. A disk that finds a missed loss of `trade` treats it as a missed use of the kill switch, which
already ends held and restored orders durably. That also cancels other users' orders of that period. Holding every Logon instead would
remove cancellations over FIX during a halt.

A user that both this disk and a later one have changed keeps only what both allow. Intersecting whole members, as credit does, would
delete every user that was created after a backup with one uncopied change.

## Audit log

A payment starts only once its entry is committed. Otherwise a crash between the two leaves an applied payment without an author. That
adds one commit to a transfer or a withdrawal. The entries are rows of the history table, and have no copy at the settlement nodes.

## Measurements

Both are from the test profile, on 32 cores that other work had saturated.

| What | Result |
| --- | --- |
| The core's whole check of a call, with 256 users, as the least mean of 30 loops | 55 ns |
| REST's check and its watch for a revocation, likewise | 382 ns, of which the token's hash, which it already took, is 113 ns |
| From sending `DELETE` to the end of a WebSocket, a long poll and a FIX connection, in 20 trials on a `1x1x1` sandbox | Medians of 3.0, 2.7 and 4.1 ms, and at most 10.4 ms |
| The response to that `DELETE`, which waits for the copy | Median 11.5 ms, at most 35 ms |

A trade takes milliseconds of CPU, so no comparison of whole runs could show the check, and none was made.

## What remains

- Before the first read on an older disk, a revoked token can cancel orders and turn the kill switch on.
- All users of a member share one FIX session. One that can only read still confirms its reports, and can reset its numbers.
- A repeated creation cannot return the token again, since only its hash is stored.
