# FIX orders expired untried on a gateway with a slow clock

**Found by.** A model that read the code, and an independent model tester that reproduced it.

**Symptom.** With the gateway's clock 15 s behind, every FIX order ended as `expired`, while the same order settled over
REST. By the same cause, a quote outlived its ValidUntilTime by 15 s.

**Cause.** The acceptor dated an order by the host's clock, and the core measured its age by the time of the ledger's
headers.

**Fix.** The core publishes the time of its latest header. The acceptor uses the later of the two clocks for receipt
times, ExpireTime, ValidUntilTime and TradeDate, and corrects the orders of a catch-up once it knows the difference.
SendingTime stays on the host's clock. Measuring the age on the host's clock was rejected: a disk that is restored on a
host with a slower clock could then start a finally failed order.

**Cost.** One uncontended lock in each burst of the core and of the acceptor.

**Test.** `date_an_order_by_the_ledger_if_the_host_clock_is_behind` in `crates/member/fix/tests/fix`.
