# A pipelined request took the time of its connection's close

**Found by** an independent model tester of the controls. An "off" behind a long poll undid a later, confirmed kill switch once its connection closed, in 6 of 6 runs.
And of two limits on a half-closed connection, the second got 409, so the looser one stayed.

**Cause.** Nothing read a connection while its previous request ran, and the kernel gives unread bytes the time of the last segment that it merges into them. The core took
such a time as an upper bound, which had to follow the effect of the last change. That proves no order, and it refused requests that did follow.

**Fix.** The front end reads up to 16 KiB ahead, and keeps each read's time. If the input had ended before the read, as after a pause, `TCP_INFO` gives the age of the last data,
to within a tick, so such a request can look up to 20 ms later than it was. The rule for upper bounds is deleted.

**Cost.** One `getsockopt` for each read, and up to 20 KiB for a connection that pipelines. Requests that one connection sends while the process is paused still share the time of the last.

**Tests.** Those of `front_end/input.rs`, `test_keep_a_kill_switch_against_an_earlier_pipelined_request_whose_connection_closes_later` and `test_apply_the_second_of_two_limits_of_a_closed_connection`.
