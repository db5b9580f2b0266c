# A challenge of a settled claim got 503 on a busy gateway

**Found by** an independent model tester, in a load with many challenges. Each repeat got 503 too.

**Cause.** Settlement nodes never refuse the challenge of an unknown claim. The gateway answers 409 only if its bond account has no event before the challenge expires,
since any of them [may be its effect](bug-refused-challenge-applied.md). The events of disputes in other accounts' trades are withheld, so it cannot compare their nullifiers.

**Fix.** If every claim is a hosted client's final trade, no challenge can apply, so the answer is 409 whatever the bond account's events.

**Still open.** A gateway keeps no index of a dealer's or a third party's final trades. Their challenges need a read of each claim's public records. The 503 is safe: it says that the outcome is unknown.

**Tests.** `refuse_a_clients_challenge_of_its_settled_claim_beside_another_challenge`, and the expected failure `refuse_a_dealers_challenge_of_a_settled_claim_beside_another_challenge`.
