# A leader that did not deliver its batches stopped most trading

**Found by** a model review of the venue. An independent model tester then cut each venue's leader off from only its instruction nodes, on real processes.

**Cause.** Only the coordinator delivered a batch unasked. A gateway's polls recover four orders at a time, so the others waited until their attempts expired.
The leader could also pick which trades to deliver.

**Fix.** Each other signer offers a certified batch to the instruction node with its own index, 100 to 200 ms later, and delivers it if that node lacks it. A leader can
still keep the certificate from the signers. A backup then certifies the polled orders under another root, which exposes it, and all its overdue matches move to the next leader.

**Rejected, not built.** Every signer sending every manifest would multiply that traffic by five.

**Cost.** Each signer sends up to ten small messages a second. A cut-off leader stays in place, and its trades take about 200 ms longer.

**Open.** A leader that withholds certificates delays its orders by about 2 s in each of its ever rarer terms. One that delays each batch by under 1.5 s is not suspended, since a gateway cannot tell it from a slow ledger.
Signers that exchanged their signatures could assemble the certificate sooner, but the leader could still withhold its proposal until 400 ms after the quote timeout. That was not built.
`settle_within_a_second_although_the_leader_withholds_its_certificate` is expected to fail.

**Tests.** `settle_every_first_attempt_of_a_leader_that_is_cut_off_from_the_instruction_nodes`, in which 19 of 100 did without the fix, and
`settle_every_first_attempt_of_a_leader_that_shows_its_certificates_only_to_gateways`.
