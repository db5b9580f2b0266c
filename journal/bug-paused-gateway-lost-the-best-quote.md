# A pause of 5.5 s cost a dealer with one replica the best quote

**Found by** an independent model tester, under a quote timeout T of 2 s. With three replicas a takeover hides the pause.

**Cause.** A silent gateway was waived within the first auction, at T + 3 s, although the order had the time for a repeat.

**Fix.** An order that has that time waits until the gateway has been silent for T + 6 s. [Waivers](waivers.md) had dropped this for its delay, and the price now ranks higher.

**Failed first.** The same wait for a program that does not reconnect. Its repeat discarded a rival's timely quote, and `trade_on_the_first_quote_if_a_rivals_program_never_reconnects_to_its_restarted_gateway` failed.
A decision node now reports whether the dealer's gateway runs, so a gateway sends heartbeats even if all its programs are absent.

It also applied under every quote timeout, and a test was changed to pass. A model reviewer showed that the second auction then adds a whole T. The wait now applies only up to a T of 2.5 s, and that test is restored.

**Cost.** On virtual time with a T of 1 s, the first order of a real outage takes 7.35 s instead of under 4.5 s, and asks its dealers twice. Four tests changed their bounds or counts for that.

**Remains.** Any wait ends, so a longer pause still loses: `keep_the_best_quote_if_its_gateway_pauses_beyond_the_longest_extension` now pauses for 9 s.

**Tests.** `keep_the_best_quote_through_the_longest_pause_at_any_time_between_two_heartbeats` and `keep_the_best_quote_through_successive_pauses_under_a_quote_timeout_of_two_seconds`.
