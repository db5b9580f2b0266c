# Order aliases

**Problem.** A request held the order's tag, and the dealer's APIs showed its nullifier. The public feed and the console answer for any
nullifier, so a dealer that only declined learned whether each request traded, and hence the client's change of position.

**Options.**

| Option | Result |
| --- | --- |
| Leave the nullifier out of the APIs | A dealer runs its own gateway, and computes it from the tag. |
| Restrict lookups by nullifier | The feed must list every claim's nullifier, so that anyone can challenge. |
| Give dealers a hash of the nullifier | This was the first design, because the winner can recompute it. It hides nothing: a loser hashes every nullifier of the feed. |
| Give dealers a hash of the tag, and log which trade it became | The link is lost with the gateway's disk, and costs a sync for each quote. |
| Add that hash to the trade's event | Changes a stored ledger format, for 32 bytes a trade. |
| Put a keyed hash of it into the salt of the dealer's memo | Chosen. No byte, message or sync is added, and a replay from the ledger has it. |

The salt has 9 bytes of alias, a marker of 3 that tells it from the random salts of release 0.1, and 4 random bytes, so that a venue which
knows one attempt's memo key does not know the next one's. Memos use AES-GCM-SIV, which tolerates a repeated key.

A refusal on the ledger has no memo. The dealer's gateway finds its quote by the trade digest in the venue's notice of the match. Without that
notice the quote expires, and counts as an unfilled request of its client instead of a failed match.

**Left open.** An auction with a winner closes at the last answer, and one without at 60% of the quote timeout, so the time of `lost` tells them
apart. Sending every `lost` at the later time would keep each losing quote's notes reserved for 600 ms, and the feed's times would still
give the trade away on a quiet venue. [Loss reports](loss-reports.md) later accepted that cost.
