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
- The kernel can merge a later segment, such as a FIN, into unread data, which then has the later time. A request on a closed connection must therefore follow the effect of the last change too.
- A change of single credit limits or holds conflicts only with those entries, and with a replacement of all.
- A repetition of the change in force is accepted, since a client whose response was lost cannot date its retry exactly.
- The native transport has no timestamps. Its client reads the gateway's clock first, and sends that date with each copy of the call. It subtracts the wait for
  that reading beyond 500 ms. Subtracting all of it would let a slow reply refuse a call that follows its caller's own.
- The Python client states its call's age in `Vireo-Age-Ms`. An "off" from before the present process is compared with the logged time of the last "on".
- The kernel's timestamp is a Unix time. It is converted to an age against the kernel's own clock, which a preloaded library cannot shift, and then to a monotonic time.

**Orders.** The same arrival starts an order's lifetime, and shows whether a cancellation or the kill switch came after it. During the catch-up the core keeps the
first arrival of each order id, so a caller's repeats do not renew it. The FIX front end's held orders could not serve for that: they need parsed terms, which need
the current market, and they end only with a submission that a REST caller may never repeat.

**Limits.** A request that a proxy delays looks fresh. So does an order that its client repeats after a restart of the gateway, and a change of another control than the kill switch.
