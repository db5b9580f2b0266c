# Ordering requests by their arrival

**Problem.** The core applied controls and orders in the order in which it handled them. Before that, a request waits in a socket buffer, in a front end that awaits
the catch-up, or in a client's retries. After a pause of 0.5 s, an abandoned "off" undid a confirmed kill switch in 46 to 51 of 60 rounds.

| Option | Result |
| --- | --- |
| Drop the requests of closed connections | That was the earlier behaviour, and it lost an abandoned "on". It also does nothing for a connection that stays open. |
| A revision that each write must state | Exact, but no existing program states one. |
| Date a request when the front end reads it | After a pause, all buffered requests are read at once, by several threads. |
| `TCP_INFO`'s time since the last data | Its unit is the kernel's tick, which is longer than a confirmation, so it would refuse requests that follow one. |
| The kernel's receive timestamp (chosen) | Exact for HTTP and TLS, also before `accept`, for one `recvmsg` in place of each `recv`. |

Only the last was built. The others were rejected by reasoning.

**Design.** A call can carry an `Arrival`. The core keeps the arrival of each control's latest change, and refuses an earlier one as `conflict`.

- Turning the kill switch on is never refused. Turning it off must have arrived after the last "on" took effect, so of two concurrent requests "on" wins.
- The kernel merges later segments, a FIN too, into unread data, which then has the later time. The REST front end therefore [reads ahead](bug-pipelined-request-took-a-later-time.md).
- A change of single credit limits or holds conflicts only with those entries, and with a replacement of all.
- A repetition of the change in force is accepted, since a client whose response was lost cannot date its retry exactly.
- The native transport has no timestamps. Its client reads the gateway's clock first, and sends that date with each copy of the call. It subtracts the wait until it sent
  the probe, or the whole wait beyond 500 ms. Subtracting all of it would let a slow reply refuse a call that follows its caller's own. A date names its process's clock, and another process replies with its own reading.
- The Python client states its call's age in `Vireo-Age-Ms`.
- The kernel's timestamp is a Unix time. It is converted to an age against the kernel's own clock, which a preloaded library cannot shift, and then to a monotonic time.

**Orders.** The same arrival starts an order's lifetime, and shows whether a cancellation or the kill switch came after it. During the catch-up the core keeps the
first arrival of each order id, so a caller's repeats do not renew it. The FIX front end's held orders could not serve for that: they need parsed terms, which need
the current market, and they end only with a submission that a REST caller may never repeat.

## Across processes

The first design kept the arrivals in memory, and compared only an "off" with the logged Unix time of the last "on". [Four bugs](bug-retry-undid-a-control-after-a-takeover.md) followed.

| Option | Result |
| --- | --- |
| Log each control's Unix time | The kill switch had that. An offset of 2 s between two hosts broke it in both directions. |
| The settlement nodes' time | A successor has none until a quorum answers, and controls must work without one. It also steps. |
| Refuse every change from before the process's start | Safe, but every change that a takeover interrupts gets `conflict`. |
| A revision in each response, which the client returns | A program that has not read the control has none, and an order needs its age anyway. |
| The kernel's boot id and monotonic clock | It helps only on one host, and the clones of a virtual machine share that id. |
| A clock that the log carries (chosen) | It adds only durations, each measured on one host. |

Only the first and the last were built.

**Invariant.** Every time that orders a request is on the log's clock, and is logged with its change. Each entry has a reading. A process continues the last reading from the instant at
which its own replica received that entry, which Raft's log records in memory. The entry was written before that instant, so the clock can lose time but never gain it, and
an error of that clock can only make a request look older. The arrival of a request that is unread when its connection closes is known only in kernel ticks, and can look up to 20 ms newer.

- In a takeover, the clock loses the delay of one entry's replication. Continuing from the session's start instead would lose the election too, and refuse a sequential writer.
- In a restart, it loses the time since the last entry. A retry that began while the gateway was down is then refused if its control was changed shortly before the stop.
  A model tester showed that this also cancelled fresh Python orders, so an order's age now counts from its first attempt that connected.
- A disk that finds a later copy of the controls has lost changes, so it refuses every change from before its start. Until it has read the copies, such a change waits.
  If it has missed a use of the kill switch, it also stops the orders from before its start, which the same tester saw trade.

**Limits.** A request that a proxy delays looks fresh. So does a retry that states no age, except that of an order which had reached a starting gateway.
