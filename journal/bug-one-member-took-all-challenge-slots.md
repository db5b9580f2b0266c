# One member took all of a gateway's challenge slots

- **Found by:** an independent model tester of the recorded load.
- **Symptom:** after 256 challenges of claims that were not pending, every other member's challenge got 429 for a whole window.
- **Cause:** one limit served all members, and the call did not name its member. The limit was also checked before a resent call
  was recognized.
- **Fix:** REST names the member. An account may take half of what the others leave of twice the old limit, and always one slot.
  Equal fixed shares were not built, since they would shrink with each hosted member.
- **Cost:** up to twice as many challenges in progress, and one more call in the native API.
- **Test:** `gateway::accept_a_challenge_while_another_member_has_its_share_in_progress`.
