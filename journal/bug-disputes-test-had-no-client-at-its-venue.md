# The test of disputes could have no client at its venue

**Found by** a run of the whole suite. Venue 0 had five defences in 120 s, where the browser test waits for 40.

**Likely cause, from reading.** A hash of each client's random key selects its venue. With four clients and two venues, one run in 16 gives venue 0 none. The failed run's data was not kept.

**Fix.** The test's workload has 64 clients. Its rate, timeouts and assertions are unchanged.
