# What a payment id meant

## Problem

On release 0.1, after a wipe of the gateway and the issuer, transfer `T1` of 1.00 was repeated for 5,000,000 to another payee
and reported as final. Deposit `D1` of 70 was final for 71 too, and the supply of USD was −30.00. Both nodes compared an id with
a hash on their own disk, and took a missing hash for a match. Neither could ask the ledger, because a payout's memo had a random
ephemeral key, which only the payee could use.

## Options

| Option | Outcome |
| --- | --- |
| Log each payment before signing it | It covers a kill, but not an old or empty disk. Not built. |
| Derive the amount from the sender's spent notes and its change | Exact, and it works for released payments, so it is kept for those. A deposit spends nothing, so it cannot serve the issuer. |
| Derive the ephemeral key from the sender's viewing key, the nullifier and the outputs | Chosen. No byte on the ledger changes, and the sender opens its own memo. |
| Carry the id's text in the blindings | It needs no new rule, but an id of 128 bytes takes five outputs with range proofs. Not built. |
| Let the first memo grow by blocks of 320 bytes under rules 2 | Chosen. One block holds the longest id and a reference, so the length shows neither. |

## The issuer has no log

Its book is a function of the ledger, so a log could only disagree with it. What remains is an attempt that an earlier process
signed and that the ledger has not yet ordered. A nullifier covers a repeated id, but not the supply limit, nor a top-up's id on
another account. A restarted issuer therefore waits for one attempt lifetime, which went from 30 s to 10 s. An issuer without any
operation on the ledger skips the wait, or every new network would start 10 s later; it waits only for a supply above half the limit.

A gateway holds a refusal for the same 10 s after its start, since "nothing moved" could otherwise be followed by the earlier attempt.

## Withdrawals

Two withdrawals of 0.01 reserved a whole holding for 80 s while the issuer was down. Splitting off the exact amount first would
cost a ledger round and a proof for each. An attempt now probes the issuer before it reserves anything, and gives the notes back
if the countersignature is 2 s late. The issuer never has the sender's signature, so an abandoned attempt cannot apply.
