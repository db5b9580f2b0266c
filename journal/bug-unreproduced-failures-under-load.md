# Two scripted cases failed once on an overloaded machine (not reproduced)

**Found by** reruns of the independent testers' scripts, beside other networks and builds.

**An unpaid coupon,** on `c63fcf3`. After a correction of the ex-dividend period, both clients had their coupon, and the dealer had none 35 s after the announcement. The load average was near 290, and the kernel
killed three processes for lack of memory at about that time. Whether they were of this network is unknown. 35 reruns passed, at load averages of up to 410. Reading the gateway's claims and attestations showed no path that gives up.
A second reading agreed: the claim follows from the account's stream, an attestation is requested again every 10 s, a claim every 2 s, and the issuer repeats an expired payment. Responses that take over 10 s are dropped, so overload can delay a coupon by several of those intervals.
24 further coupons each met three random faults around their roll and announcement: a kill, a lost disk or a pause of up to 12 s of a gateway or the issuer, or a kill or pause of 5 or 12 settlement nodes. Each holder was paid once, within 3 s of the last fault.

**A gateway that was not ready** 60 s after a start on an empty disk, on `11e8acc`. Only the first line of its log was kept. Nine reruns passed. Another network may have taken one of its ports while it was down.
A later run started the gateway on an empty disk 48 times, at load averages of over 100: without a fault, and for up to about 20 s of pauses of the gateway, of settlement nodes or of both, of flapping links, of a link with 64 kB/s or 25% loss,
and of repeated early restarts. It was always ready within 0.6 s of the fault's end. Reading the lease, the registers and the ledger client showed no step without a retry. A start does wait for as long as
11 nodes take over 6 s to grant its lease, or an audit and its confirmation are over 100 blocks apart.

Another script later timed out in the same way on `a226b13b`. Its setup, repeated with the log kept, failed in 4 of about 70 starts. Each time the gateway had exited at once with `Address already in use`,
on a port that the script had taken from the ephemeral range.

**Cause.** Unknown for the coupon. For the gateway it was probably such a port, which is no fault of the product, but the logs of the two original failures are gone.

**Cost.** None, since nothing changed. Neither has a test.
