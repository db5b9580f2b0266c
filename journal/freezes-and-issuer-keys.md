# Freezing an account, and replacing an issuer's key

## The problem

A suspension is a market update, which only gateways and venues read. A suspended member transferred 50 million and withdrew 40.
An issuer's key was fixed by the genesis file, so a thief could mint for the life of the network.

## Where the rule lives

| Option | Result |
| --- | --- |
| A market update | Settlement nodes never see its plaintext, so a modified gateway ignores it. |
| Validation, under the latest changes | Nodes validate at different change counts, so they would disagree, and an audit would refuse old blocks. A submission can also name earlier rules. |
| **Execution, from the state tree** | Every node decides at the same position of the same block. Chosen for both. |

A trade costs two lookups in a set that is usually empty. Ledgers without these changes get no new entry, so they keep their roots.
A change is public, so whoever has the market can name a frozen member. Settlement nodes see only the key.

## Freezes

- **`AccountFrozen` precedes every refusal but `DuplicateNullifier`.** After `QuoteExpired` or `InputSpent`, a match that raced the freeze would count against a party.
- **Transfers to the account itself are refused too.** Allowing them would keep splits and revocations working, but a thief could destroy notes with a memo that nobody opens.
- **Every payout that creates notes is checked.** A withdrawal's change can name any owner, which would otherwise be a transfer to a frozen account.
- **A tender refuses only the sets with a frozen counterparty,** since it already refuses sets one by one. A settlement is atomic, so gateways treat such obligations as held, and release their sets.
- **Venues know nothing of freezes.** Their seven members learn a change at different times, and would refuse each other's auctions. The client's gateway omits a frozen dealer from each new attempt, and a match in flight costs one refusal and one more attempt.
- **The issuer, not the ledger, refuses an approval.** An approval is a deposit of zero, which the ledger cannot tell from a coupon.

## Issuers' keys

- **The account and the viewing key stay.** The nullifiers of deposits, coupons and decisions derive from both, so a new account would pay every coupon again. A thief therefore still reads.
- **A submission names its key's revision,** in a prefix that is absent for revision 0. Trying every key instead would leave a node that lacks a change unable to tell "invalid" from "not yet".
- **A superseded key causes no event.** A refusal consumes the signed digest, and a thief can compute that of a future top-up.
- **The issuer's own account is frozen by the replacement.** The first design missed this. A transfer from that account is signed by the first key and has a deposit's nullifier. Each announcement leaves a note of zero there, so the thief could have consumed the nullifier of any future coupon.
- **The new node keeps the first key,** as `account_key_file`, for its viewing key and to sign itself a read capability. After the change that key moves nothing, so a file format for the viewing key alone would protect nothing.
- **No overlap.** A batch of deposits has a random nullifier, so two keys at once could apply one id twice. The new node signs only once its book is complete at the change. A withdrawal with a void countersignature expires after 10 s, and is repeated.

## On real processes

A replay on `small` at 30 orders/s for 30 s froze one dealer and one client. `vireo check` first reported three orders that "had a better quote in time":
the dealer had quoted just before its freeze. The checker now ignores a rival's quote only if that dealer was frozen between the order and its trade.
That run and a second one, which also replaced the issuer's key, then had no violation of P12, and `vireo audit` verified both.
