# Delayed and cut links for four sites

**Problem.** Every delayed or cut connection passed through a TCP relay in the replay's process. With a delay on every link of the
`full` profile, the replay ended with "Too many open files" at a limit of 20,000. Each message also crossed the kernel twice.
A fault of the *active* replica added a third problem: relays were shared by classes of nodes, fixed before the start.

## Options

| option | result |
| --- | --- |
| TCP relays in the replay (before) | Two descriptors for each connection. See the table below. |
| `tc netem` in a user namespace | Not usable here: `unshare -Urn` works, but the kernel has neither `netem` nor `fq` ("Specified qdisc kind is unknown"). `TCP_TX_DELAY` needs one of them too. |
| No relay within a site | Not built. The 355 processes hold 36,400 descriptors, and three quarters of their connections cross sites, so the replay would still exceed the limit. |
| Several relay processes | Not built. It solves the limit, and keeps the CPU of the old relays. |
| **A relay inside each dialer** | Chosen. A task between the TLS stream and the socket holds each read for its delay. It needs no descriptor and no second socket. |

The transport has one hook for it, which only a faulty node installs. Links between replicas use the same transport, so they needed nothing more.
Consensus opens its own sockets, so its links keep TCP relays in the replay: 240 listeners on any profile.

`small` at 200 orders/s, with one replica and opt-level 2. Each row is one run, at a load average of 105 to 190, so no row is a timing result.
The replay's own CPU and its descriptors are the reliable columns.

| links | relays | replay, CPU ms a trade | all processes | replay's descriptors |
| --- | --- | --- | --- | --- |
| direct | before; after | 1.32; 1.36 | 25.0; 25.3 | 160; 160 |
| all relayed, no delay | before; after | 4.09; 2.04 | 30.6; 23.1 | 2,878; 666 |
| all delayed by 15 ms | before; after | 7.06; 1.89 | 45.5; 21.5 | 2,902; 647 |

On `full` with four sites, the replay holds 1,385 descriptors, against 1,289 without, and no node over 1,303. In a profile at 800 orders/s, the relay's own
functions had 1.0% of the busy samples, and Tokio's had 10.4%, against 8.3% without sites. That run had 9% of stolen CPU.

**The state of the links is a file with a revision counter,** which a relay reads before it forwards anything. A push over a socket would start a
fault at a different moment in each process, and `inotify` allows 128 instances a user by default.

**Changed at once: intercepting the dial instead of the connected socket.** The relay then dialed by itself, and its socket lacked the
production timeouts.

**Limits.** A cut holds bytes and reports no error, whereas a real one fails a sender after 3 s. A paused dialer also pauses its bytes in flight.
Timers round up, so a round trip of 30 ms takes slightly longer, and never less.

## What the first runs showed

All at 200 orders/s on `small`, on a shared machine. Every order of `takeovers`, `power-loss` and the site scenarios settled at the best quote.

- **Sites cost about 400 ms.** The median from an auction's close to the ledger's acceptance was 680 ms, against 310 ms on one site. It did not rise while a site was gone.
- **The bounds on time after a lost site are not shown.** With an optimized build at a load average of 50 to 70, a site that was cut off for 30 s left 98.75% on time from
  3 s after the loss, and one that never returned 89.38%. The largest overheads were 3.3 and 4.1 s. Some orders took over 1 s before the loss too.
- **Wrong guess: `full` collapses with three replicas.** Two runs at 2,500/s left no idle CPU from their first second, and did not finish. The same executable then had
  99.84% of 25,000 orders on time, at 10.6 ms of CPU a trade, and the next run, with one replica, 15% at 13.6 ms. Compilers ran beside them, and
  the host's speed varied. `full` at that rate has little headroom on 32 threads.
- **A starved client sees an acceptance late.** At a load average of 120, the reference checker reported 162 windows as too short (by about 400 ms in its examples), by the
  client's clock. On ledger time they were whole. That run of `site-cut-off` failed, and one at half the load passed.
- **The native client can hide a lost order,** since it resubmits its open orders after a restart. The REST and FIX clients of `bench-api`
  never repeat an acknowledged order, so a loss fails their run.
