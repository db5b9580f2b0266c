# Finding the active replica

A gateway's key moves between three processes, and only the active one listens. A crash closes its connections. A pause or a
partition does not, and a paused process's kernel even accepts new ones. So the hard case for every caller is silence.

## Address lists

An address is a comma-separated string. A list type would have changed signed descriptors, market updates and `addresses.json`,
and each would have needed a second decoder.

The dialer keeps one handshake in progress for each address. Dialing in rounds was rejected on paper: the handshake with a
paused replica hangs for 5 s, and would delay the next dial of its successor.

## Telling a successor from a simultaneous dial

An inbound connection used to replace an outbound one only if that was over 5 s old. A venue that had just dialed the old replica would have kept writing to it.

| Option | Result |
| --- | --- |
| An inbound connection always replaces | A takeover makes simultaneous dials likely, and each would lose messages |
| The Raft term decides | The term restarts after the loss of all three disks, and an issuer has none |
| A random instance id in a greeting after TLS (chosen) | One more round trip for each dial. TLS 1.3 sends no early server data with client authentication. |

A deposed replica that resumes can displace its successor until it closes its endpoint. Its driver is fenced, so it dials nothing new.
The slowest order in the 2 s after a replica had returned took 0.08 to 0.41 s in the first run below.

## Silence

| Option | Result |
| --- | --- |
| Probe on a timer while a message is unanswered | Many messages have no answer. Estimated for `full`: 4,704 links, and 94,000 refused dials a second. |
| A ping in the transport | Estimated at up to 37,000 further messages a second, and a deposed replica still answers |
| Probe when a message follows one that is still unanswered (chosen) | No timer, and no cost on an idle link. Every caller that needs an answer repeats its message. |

The native client sends a status request after 150 ms of silence, since its event poll is repeated only every 3 s. The Python client asks
the standbys instead: a refused connection costs the gateway nothing, while 3,000 idle streams would send it 15,000 heartbeats a second.
httpx cannot cancel a request, so with several URLs each runs on a daemon thread that a takeover abandons.

## One address

HAProxy checks `/replica`. A TCP check passes on a paused process, and `/readyz` fails in a halt, when kill switches must work.
The backup server at which nothing listens makes HAProxy retry a connection during the election, instead of closing it.
It was first a Unix socket, which did nothing: HAProxy pauses only after an asynchronous error, so it used its 50 retries within a millisecond,
and QuickFIX waited another second. A closed TCP port holds the connection for 5 s.

On a test network the replicas share one port with `SO_REUSEPORT`. The kernel would spread connections over the paused and the new listener,
so a one-instruction filter selects the second. A majority must run to elect anyone, so at most one listener is stale.

## Measurements

Seconds from the fault to the first acknowledgement, with four kills and four pauses in each run. Each caller sent 20 orders a second to an unoptimized
sandbox. The load average was 67 to 97 in the first run and 117 to 212 in the second, on 32 cores, so **neither is a timing result.**

| Caller | First run, kill | pause | Second run, kill | pause |
| --- | --- | --- | --- | --- |
| Python with three URLs | 0.91 to 1.47 | 0.98 to 1.33 | 1.13 to 1.89 | 1.04 to 2.28 |
| REST through HAProxy | 0.92 to 1.46 | 0.94 to 1.34 | 1.12 to 1.89 | 1.03 to 2.27 |
| QuickFIX through HAProxy | 0.92 to 1.51 | 1.68 to 2.69 | 0.70 to 1.83 | 0.97 to 2.17 |

The first run had three checks of 200 ms. QuickFIX reconnects about a second after HAProxy has closed its connection, also with `ReconnectInterval=0`,
which I had expected to remove that wait. With two checks of 150 ms, that second overlaps the election.

A later series used a release build of the `small` sandbox, with 100 orders a second from QuickFIX through HAProxy, and kills, pauses and wipes in turn.
Other builds were suspended, and two test runs shared the machine with the last row. A standby was active after 0.6 to 0.8 s, so the engine's reconnection decides.

| Example | Seconds to the first acknowledgement | Over 1.5 s |
| --- | --- | --- |
| Unix socket as the backup server, `SocketInitiator` | 0.77 to 1.57 | 5 of 9 |
| TCP port, `SocketInitiator` | 0.64 to 1.99 | 5 of 12 |
| TCP port, `ThreadedSocketInitiator` | 0.62 to 1.38 | 0 of 12 |

QuickFIX 1.15.1's `SocketInitiator` dialled up to 1.9 s after the fault, and sometimes closed a connection that it had just opened. The threaded one dials once a second.
In each run every order filled once, and no sequence number was reset or reused.

## The issuer's standby

A standby that requested the lease would win it at each settlement node that restarts, since it asks more often than the holder renews.
After five such restarts and one stopped node, neither process would have a quorum. The standby therefore only asks whether the lease is free.

## Unsupported rules

An old settlement node refuses to verify the adoption, but executes a submission that 11 nodes have attested. It would then have stored later blocks
under the earlier rules. Execution itself now stops at the adoption.
