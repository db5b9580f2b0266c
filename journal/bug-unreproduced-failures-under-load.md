# Two scripted cases failed once on an overloaded machine (not reproduced)

**Found by** reruns of the independent testers' scripts, beside other networks and builds.

**An unpaid coupon,** on `c63fcf3`. After a correction of the ex-dividend period, both clients had their coupon, and the dealer had none 35 s after the announcement. The load average was near 290, and the kernel
killed three processes for lack of memory at about that time. Whether they were of this network is unknown. 35 reruns passed, at load averages of up to 410. Reading the gateway's claims and attestations showed no path that gives up.

**A gateway that was not ready** 60 s after a start on an empty disk, on `11e8acc`. Only the first line of its log was kept. Nine reruns passed. Another network may have taken one of its ports while it was down.

**Cause.** Unknown for both.

**Cost.** None, since nothing changed. Neither has a test.
