# Answering a list of orders in time

**Problem.** An order file of 500 lines gives a dealer 500 requests within one quote timeout of 2 s. A Python dealer that answered them
in sequence filled about a quarter.

**Cause.** A REST quote is two calls of the core: one for the request's instruments, and one for the quote. A core counts as busy from 160
inputs a second, and then sleeps for 8 ms between bursts. A sequential caller paid both sleeps in full.

| One run each, on a sandbox, on a machine with a load average above 40 | Median `submit_quote` | Filled |
| --- | --- | --- |
| Release 0.1 | 16.2 ms | 128 |
| A dealer's call from a front end ends the sleep | 1.9 ms | 500 |

Merging the two calls would only have halved the delay. Ending the sleep for every call would give up the batching of orders and their syncs,
which [system-cpu.md](system-cpu.md) measured. Neither was built.

At 1.9 ms, 500 quotes still take half the timeout. `POST /v1/answers` therefore takes up to 256 answers, and the example dealer answers all
the requests that have arrived with one call.
