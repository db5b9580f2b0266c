# Transport and threading

## Problem

The `full` profile has about 10,000 connections on one machine. A trade needs about 25 small messages and 16 copies of
about 5 KB, within 6 ms of CPU for everything. So the cost to control is system calls and thread wake-ups, not
encryption.

## Choice

- TLS 1.3 from rustls, with raw Ed25519 keys, AES-256-GCM and X25519MLKEM768. The node key is the TLS identity, so
  there is no certificate to issue or expire. The hybrid key exchange protects recorded orders and quotes, and is paid
  once for each connection.
- The core and all its sockets share one thread. The core runs as a spawned task, so it is scheduled behind the
  sockets that are already readable, and handles all their messages in one burst.
- Everything that one burst of inputs sends to a peer goes out in one vectored write.
- No heartbeats. A dead peer is found by the kernel, when sent data stays unacknowledged for 30 s or a keepalive probe
  fails, or when the restarted peer dials.
- A peer's queue holds at most 3 s of messages, and `TCP_NOTSENT_LOWAT` keeps the backlog out of the kernel, where it
  could not expire. A resumed peer still reads what its own receive buffer had accepted.
- After simultaneous dials both connections stay open. Closing one by a tie-break would lose the messages in flight on
  it, at exactly the moment when a committee starts.

Not built, so not measured: QUIC, Noise, and a separate socket thread.

## Measurements

`cargo run -p vireo-transport --example measure_transport`, in the optimized development profile, on a 32-core virtual
machine with a load average of 22 from other work. CPU time is the sum of sender and receiver.

| message | three runs |
| --- | --- |
| 300 bytes, one at a time | 50.7, 45.3, 19.3 µs |
| 300 bytes, 16 at a time | 4.4, 2.7, 4.7 µs |
| 5,000 bytes, one at a time | 61.8, 35.8, 20.5 µs |
| 250,000 bytes | 290, 303, 295 µs |

A new endpoint with one idle connection takes 101 KB over both ends, and 1 to 2 ms of CPU.

`strace -c` counts 148,512 `writev` and 143,060 `epoll_wait` calls for 135,000 writes of a message or a burst, and
neither `futex` nor `write` among the ten costliest calls. In `perf`, 44% of the samples are in the scheduler's switch
and wake-up, and 4% in AES-GCM.

## What follows

A small message costs one wake-up of its receiver, which varied from 19 to 51 µs between runs. With no batching at all,
25 of them cost up to 1.3 ms a trade, and in bursts of 16 they cost 0.1 ms. Proofs cost about 0.1 ms a trade. Further
gains therefore lie in fewer wake-ups, not in fewer copies.

## The cost inside a network

A message cost three times its benchmark figure inside `full`. The profile is flat. A trivial function such as libc's `clock_gettime` takes 0.3 µs for each
wake-up, so most of the cost is the first touch of each page and cache line after another process has had the core. The remedy is to touch less.

One task used to serve a connection. Each message made it poll a cancellation token, a close channel, the outbound queue, the socket and the search for a successor.

| change | what a message no longer touches |
| --- | --- |
| A reader, a writer and a supervising task for each connection | The token, the close channel, the other direction and the search |
| One read buffer for a thread, which a connection holds only while bytes are unread | 32 KiB for each of 25,000 sockets |
| One lock for a peer's inbound budget | Two semaphores |
| `send` for a single TLS record | The kernel's file layer |

They were measured together, on `4x12x4` at 600/s, without link-time optimization and beside 25 cores of other work, in one run each.

| | before | after |
| --- | --- | --- |
| Time under the transport's functions, µs a TCP segment | 12.8 | 10.0 |
| All of tokio, rustls and the transport, µs a TCP segment | 34.0 | 30.2 |
| Whole network, ms a trade | 13.16 | 13.17, with 5% more segments |

The gain is about 1.5% of a trade, which is below the noise of a whole run. The estimate had been 4%. Sending fewer messages gains far more.

| option | result |
| --- | --- |
| One task with its own `epoll` for all connections | Not built. Tokio's tasks and readiness take about 1.3 µs for a read or a write, and the nested `epoll_wait` would take 1.5 µs for each wake-up. |
| The executable's code in 2 MiB pages, by linker alignment and `MADV_COLLAPSE` | 1.5 to 3% in two pairs of runs, relative to curve arithmetic. It adds 16 MB to each resident size, a third of an instruction node's, and needs `unsafe`. |
| A record layer of our own on the keys of rustls, with one copy instead of three | Not built. It would replace a maintained implementation of TLS. |
| Moving a gateway's sockets to a second thread when its core's thread is busy | Not built. A socket cannot leave its runtime, and below 20,000/s no core's thread is the limit. `worker_thread_count` still decides. |

## Partitions

TCP doubles its retransmission delay, so a partition of 15 s became an outage of 27 s. The kernel now closes a connection to a peer that can be dialed
after 3 s without an acknowledgement, which is also the age at which queued messages expire. A connection from a caller without an address keeps 30 s, since
a slow reader closes its window for longer and only that caller could dial again. `TCP_RTO_MAX_MS` would keep the connection, but needs Linux 6.15.
