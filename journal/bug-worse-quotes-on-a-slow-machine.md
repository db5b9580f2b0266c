# Worse quotes won on a machine that was short of CPU

**Found by** the maintainers' replays on the `full` profile, without a fault. The build was `f02892b`.

| Load | Orders | CPU a trade | Wrong winners | Missing trades |
| --- | --- | --- | --- | --- |
| 2,500/s for 60 s | 150,000 | 13.1 ms | 6,181 | 1,015 |
| 9,000/s for 12 s, directly afterwards | 108,000 | 8.5 ms | 3,142 | 964 |
| The same with two other seeds, 15 minutes later | 108,000 each | 3.2 and 3.1 ms | 0 | 0 |

`vireo check` also failed the first two runs: a better quote had been sent in time, or a named dealer was never asked. Between them and the last two, 2,500/s passed for 300 s.
On `5840b97`, `overlapping-faults` missed the best quote on 0.8% of its orders beside other work, at a load average near 190. It missed none on `f02892b` and an idle machine.

## The dealer's gateway timed out prompt answers

**Reproduced** on `f310274` with the `full` profile pinned to 12 cores, at 2,500/s for 40 s: 248 wrong winners of 100,000. In every one the best dealer's own gateway had replied `late`.
In the traced ones the program had answered 12 to 701 ms after it read the request. `vireo check` passed that run, because it excused every `late` reply.

**Cause.** The gateway counted from the request's event, and added the *previous* round trip of the program's poll, up to 1 s, or nothing if that was over 2 s. Delays on a starved machine come in
bursts, so that sample said little about the request at hand. By reading, a poll that was 5 s late also made the program count as absent, so that its requests were declined unseen.

**Fix.** No estimate is left. The timer starts at the poll that acknowledges the event. When it runs out, the gateway answers the open poll, and signs the timeout at the next one, which
follows every earlier answer on that connection. A program with an open connection counts as absent only after 30 s without a poll. The checker reports a `late` reply to an answer within half the quote timeout.

**Cost.** A timeout takes two round trips more instead of one. A native program that stops polling can answer for as long as the venue waits, as a paused gateway can, and if it hangs it delays the orders that name it for 30 s instead of 5 s.

**Tests.** In `late_quotes.rs`: `keep_the_best_quote_if_either_direction_between_its_program_and_gateway_takes_seconds` and `keep_the_best_quote_if_a_delay_starts_only_after_its_program_has_read_the_request`.
Also `confirm_no_round_trip_by_a_resent_poll`, `count_a_key_as_reading_until_it_disconnects_or_exceeds_max_gap_ms` and the checker's `catch_a_prompt_better_quote_that_its_gateway_has_timed_out`.
