# Worse quotes won on a machine that was short of CPU

**Found by** the maintainers' replays on the `full` profile, without a fault. The build was `f02892b`.

| Load | Orders | CPU a trade | Wrong winners | Missing trades |
| --- | --- | --- | --- | --- |
| 2,500/s for 60 s | 150,000 | 13.1 ms | 6,181 | 1,015 |
| 9,000/s for 12 s, directly afterwards | 108,000 | 8.5 ms | 3,142 | 964 |
| The same with two other seeds, 15 minutes later | 108,000 each | 3.2 and 3.1 ms | 0 | 0 |

`vireo check` also failed the first two runs: a better quote had been sent in time, or a named dealer was never asked. Between them and the last two, 2,500/s passed for 300 s.
On `5840b97`, `overlapping-faults` missed the best quote on 0.8% of its orders beside other work, at a load average near 190. It missed none on `f02892b` and an idle machine.

**Cause.** Not established. The same kind of load cost 2.7 times the CPU, which suggests that the host had slowed the machine, but stolen CPU was not recorded.
A collapse that the product sustains by itself is not ruled out. Either way, an overload should refuse orders, and never trade them at a worse price.

**Not fixed,** and not attempted. No test shows it. `keep_the_best_quote_if_its_gateway_pauses_beyond_the_longest_extension` shows the probable mechanism for one late gateway.
The next thing to examine is whether [closing an auction without two late gateways](bug-two-late-dealers-stopped-orders.md) applies in such an overload: its guard has no test.
