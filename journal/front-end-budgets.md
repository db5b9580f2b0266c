# Budgets of the front ends

**Problem.** Each limit of REST and FIX applied to one request or one connection, and their products exceeded any machine. On a
shared gateway, one member's 750 incomplete bodies of 2 MiB ended the process under a 2 GiB cap. 8,192 idle connections without
a token locked everybody out, and connections that stopped reading stayed for ever. The steps of `crates/cli/tests/exhaustion.rs`
reproduce each of the three by itself on release 0.1.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| A member's share of memory | A quarter of the free bytes of 320 MiB, so 64 MiB if it is alone. After 20 members have taken all they can, the next still gets over 512 KiB. | A fixed share under a fixed total: five members would use it up. The total divided by the members: with 200 members, that is less than one body. |
| Small requests | The first 4 KiB are free, since the connection limit bounds them. The kill switch therefore never depends on the budget. | A lane for the kill switch only, which would leave ordinary orders exposed |
| Parsed bodies | Charged at eight times their text, the ratio of an array of empty strings | The text alone, which is the smaller part |
| A response past the share | 429 for a read, and 503 for a write, which has already had its effect | Waiting for bytes, since a waiting response holds them anyway |
| Too many connections | Evict the oldest of the largest owner. Connections without a token have their own pool, by source address. | Refusing new ones, which was the lockout. A shorter idle timeout only raises the rate that a caller needs. |
| Unread output | `TCP_USER_TIMEOUT`, with `TCP_NOTSENT_LOWAT` and a fixed receive buffer. They replace the timers that WebSocket and FIX had. | A timer around each write: hyper offers none, and it would not bound the kernel's buffers |

Only the chosen options were built. The test limits the gateway with `RLIMIT_DATA`, which needs no privilege but does not count
socket buffers. A flood from more than 2,048 addresses, or from a member's own address, can still evict a new connection before its
first request. Established connections are not affected.
