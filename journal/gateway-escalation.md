# Escalation under overload

## Problem

A gateway escalates an order to all seven decision members when its coordinator is slow. The first design escalated after
150 ms without `Opened` or at 45% of the quote timeout, repeated that every 300 ms, and sent the order's full age, from
which members date the auction's close.

One replay of 15,000 orders at 1,500/s on `small`, on a 32-core machine at a load average of about 280, gave 2,163 wrong
winners and 47 missing trades, and decision nodes used 19.6 ms of CPU a trade. The history of one such order showed its
dealers being asked 1.5 s after it was accepted. A venue with such a backlog reads the order together with escalations
whose age is past the timeout, and closes the auction 150 ms later. Every late order also made seven members ask every
dealer, which deepened the backlog.

## Decision

- The age counts from `Opened`, is zero for an order that was never opened, and does not grow in a repeat.
- The timeouts before an escalation follow the mean latencies, up to 2 s.
- The window on attempts in progress also shrinks when coordinators are slow to open, down to 32.

The price is that an auction whose coordinator has failed closes later than the quote timeout if a dealer stays silent.

A simulator test pauses a venue for 1.5 s and checks the winner. The same rate then gave no wrong winner and 1.6 ms of
decision CPU a trade, but at a load average of about 35 and with a 5 s window, so the two runs do not isolate the change.
