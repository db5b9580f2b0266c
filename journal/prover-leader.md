# One prover for a term

## Problem

Each batch had its own lease, with an owner chosen by its root ([threshold signing](threshold-signing.md)). A slow member kept a seventh of the
batches, since only a timeout of 1.5 s passed a lease on. Batches were rarely merged. Each timeout moved and forwarded one batch, and one
overloaded run had 257 of them and a backlog of 30 s. Heartbeats took 420 messages a second at each busy venue.

## Design

`docs/reference/protocol.md` has the rules. The reasons:

- **A term is the third highest vote.** Three members suffice to sign, so three must suffice to elect, and two liars cannot.
- **Terms only advance.** With expiring suspicions, a slow member would lead again at each expiry.
- **Probes replace heartbeats.** A healthy quorum sends none. A leader's answer is compared with its peers', so a general overload makes nobody look slow.
- **A leader's latency never lengthens its own timeout.** Otherwise a liar could raise it step by step. A replaced leader's late execution does, since it shows that the suspicion was false.
- **A change of term proves nothing again.** False suspicions are then cheap, and the limits can be tight.

## What failed

| design | result on virtual time | replacement |
| --- | --- | --- |
| One message for each fetched body | A new leader proved the first 9 of 27 batches, and the rest a whole proof later | One message for each fetch |
| A new leader proposes at once | 46 instructions for 45 trades: both leaders took a batch that arrived during the change | The old leader's proposals count for 10 ms and a round trip more |
| Fetch the 32 oldest bodies, and blame the leader for any old batch | Found by reading: manifests without bodies would block later batches, and penalize every correct leader | Fetch those that are due; blame only for a body that this member has obtained; drop a batch after ten fetches |
| One member's latency raises the timeout up to 10 s | Found by reading: a replaced liar could execute its batches ever later, until its lying successor's batches expired before their timeout | One member raises it to 3 s, and two to 5 s, which is less than an attempt's lifetime |
| Forward any batch that a peer lacks | Members returned dropped batches to each other | None is forwarded while its body is being fetched |

## Results

The tests in `instruction::leaders` assert these bounds on virtual time, from a batch's arrival to its execution:

| fault | slowest batch | afterwards | trades submitted twice |
| --- | --- | --- | --- |
| leader and successor paused | 600 ms | 150 ms | 0 |
| leader and successor send 300 ms late | 400 ms | 150 ms | 0 |
| the leader submits 1.1 s late | | 150 ms, within 4 s | 0 |
| leader and successor never submit | 3.6 s | 150 ms | |
| every proof takes 3 s, or every submission 4 s | | | 0 |

On 49 real processes, with instruction members 0 and 1 slowed by 300 ms of link delay or to a tenth of the CPU, both venues elected member 2.
One batch was proved again in the CPU run and none in the link run. The load average was 120, so the latencies of those runs say nothing.
