# A delisted reader of a drop copy could list trades for ever

**Found by** a model review of the documented limits. It takes a modified reader, since the command stops once it gets no terms.

**Cause.** The capability with which a reader lists a venue's nullifiers and outcomes at the settlement nodes had no expiry.

**Fix.** A decision node signs an expiry of two minutes of ledger time, and the settlement nodes check it at each read. The command
renews its capability every 30 s, and after a refusal. It takes only one that lasts another minute, so a lying or lagging decision
node cannot stop the feed with an expired one.

**Rejected.** A list of readers on the ledger would need a change by the operators for what each venue decides by itself.

**Cost.** A following feed now needs a decision node also while its venue has no trades. The capability's encoding changed.

**Tests.** `grant_a_capability_that_expires` in `drop_copy.rs`, and the expired and the extended capability in `access.rs`.
