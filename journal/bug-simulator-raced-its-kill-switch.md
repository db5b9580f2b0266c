# The simulator turned a kill switch off before it was confirmed

- **Found by:** a run of 150 further seeds, of which seed 1114 reported a quote under a kill switch.
- **Cause:** after a rollback, the simulated program schedules a call that turns the switch off. A paused gateway received it together with the call that turned it on, and
  correctly applied both. The oracle took the first reply as the latest state.
- **Fix:** the program turns a switch off only after the reply that confirms it. The oracle is unchanged.
- **Check:** `vireo simulate --seeds 1114`.
