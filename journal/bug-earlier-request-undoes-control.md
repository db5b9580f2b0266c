# An earlier request overwrote a confirmed control

**Found by** an independent model tester of the clients. After a pause of the gateway, an abandoned "off" undid a confirmed kill switch in 46 to 51 of 60 rounds, and orders then settled.

**Cause.** The core applied requests in the order in which the front end's threads read them. Limits, venues, credit, holds and users had the same fault.

**Fix.** The core [orders them by their arrival](request-order.md) at the host, and refuses a superseded one as `conflict`.

**Cost.** Of two concurrent changes of one control, one can get 409. A native client's change takes one more round trip. The kernel dates every packet of a gateway's host.

**Tests.** `request_order.rs` of the gateway, and `test_request_order.py`.
