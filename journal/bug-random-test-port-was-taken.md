# A test's random port was taken

**Found by** a run of the whole suite: in `measure_and_check_a_test_network_on_several_hosts`, one settlement node could not bind its consensus port.

**Cause.** The test drew its first port without a seed, and assumed that every port is free on a private loopback address. Another program listened on that port on all addresses.

**Fix.** The test starts at the fixed port of the other tests on such addresses, so its result no longer varies. No other test draws a port without probing it.
