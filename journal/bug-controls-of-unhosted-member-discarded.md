# A start discarded the controls of a member that was not hosted yet

- **Found by:** a model that read the code, and an independent model tester that reproduced it.
- **Symptom:** after a start without the saved market updates, or a checkpoint under an older members file, an admitted member had
  its kill switch off and no limits, and a forbidden order settled.
- **Cause:** recovery skipped every record of an account that it did not host. Open orders were dropped in the same way.
- **Fix:** the controls and orders of such accounts are kept, also in checkpoints, until the member is hosted. The orders then
  fail as `refused` unless they traded, because their cancellations in the log are found only by a nullifier that needs the seed.
- **Cost:** no change of format.
- **Test:** `gateway::keep_the_controls_and_orders_of_an_unhosted_member_through_a_checkpoint`.
