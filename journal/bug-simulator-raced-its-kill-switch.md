# The simulator's oracle took a kill switch for on after its end

- **Found by:** a model developer's run of 150 further seeds, of which seed 1114 reported a quote under a kill switch.
- **Cause:** after a rollback, the simulated program schedules a call that turns the switch off. A paused gateway received it together with the call that turned it on, and
  correctly applied both. The oracle took the first reply as the latest state.
- **Fix:** a reply that confirms the switch counts only if no call that turns it off has been sent.
- **Failed attempt:** the program at first delayed that call until the reply. An independent model reviewer saw that no seed then had the two calls in flight together, and restored the workload.
- **Cost:** none for the product.
- **Test:** `vireo simulate --seeds 1114`, whose two replies arrive in one millisecond. The suite does not run it, since any change of the product moves a seed's events.
