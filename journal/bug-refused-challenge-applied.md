# A challenge that got 409 applied

- **Found by:** independent model testers of the clients and of the recorded load.
- **Symptom:** with six settlement nodes paused, `POST /v1/challenges` answered 409 `challenge_not_stored`. The challenge then applied, and cost its bond.
- **Cause:** nodes never refuse the challenge of a claim that they do not know, so REST took its own timeout for a refusal.
- **Fix:** a member's challenges first go out in a batch that expires after 4 s. Once a quorum has stored it, a batch with the usual lifetime follows. The
  answer is 409 only once the first has expired on ledger time and the bond account has no new event. Anything else is 503.
- **Rejected:** reading the claims before sending. The ledger locates a nullifier only on one node's word, so a lying node could block a challenge.
- **Cost:** two batches for each call, and a timeout of 8 s instead of 5. While the gateway's bond has other events, a challenge of no pending claim gets 503.
  Automatic challenges and an operator's are unchanged.
- **Test:** `gateway::refuse_a_members_challenge_only_if_it_cannot_apply`.
