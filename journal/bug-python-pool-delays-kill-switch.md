# Waiting threads blocked the Python client's kill switch

**Found by** an independent model tester working from public bug reports. With 100 long polls the call waited 16 s, and an order traded meanwhile.

**Cause.** httpx's default pool has 100 connections.

**Fix.** The pool has no limit. The gateway limits each member.

**Cost.** None.

**Test.** `test_queue_no_request_behind_those_in_progress`.
