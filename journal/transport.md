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

rustls reads 4 KB at a time, so a large message takes many `recvfrom` calls. A read buffer would remove them, but costs
memory on every idle connection and can save only a part of that 0.1 ms, so there is none.

## Partitions

TCP doubles its retransmission delay, so a partition of 15 s became an outage of 27 s. The kernel now closes a connection to a peer that can be dialed
after 3 s without an acknowledgement, which is also the age at which queued messages expire. A connection from a caller without an address keeps 30 s, since
a slow reader closes its window for longer and only that caller could dial again. `TCP_RTO_MAX_MS` would keep the connection, but needs Linux 6.15.
