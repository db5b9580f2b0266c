# A takeover repeated FIX fills, and expired logged orders

Four of four parallel runs of `fill_each_order_once_through_takeovers` failed, for two causes.

**Three runs got eight fills twice, with `97=Y`.** QuickFIX had spent its first Logon on a proxy that was not yet listening, so the session began at number 2 without a reset.
That looks like a lost disk, so its numbers stayed unverified until the first answer to a TestRequest, after 2 s. Each reconnection within that time repeated every report.
Such a Logon always gets a ResendRequest, and only an engine that has accepted the gateway's Logon answers it. That answer now verifies the numbers, unless a report is skipped.
An application message would not do, since FIX lets an engine send one before the answer to its Logon.
Test: `repeat_no_report_after_a_takeover_if_the_first_logon_of_the_session_was_lost`.

**One run failed three logged orders as `expired`.** The FIX log showed two continuity ids that differed by one. At a group's first start, a slow replica can finish its recovery after
the leader has begun its session, and then counts an interruption. The active session restored the uptime, so the next one was a takeover, but the id still included that
count. The holder now keeps the count with which the active session's run began.
Test: `keep_the_continuity_only_of_a_session_that_is_active_after_an_interruption`.
