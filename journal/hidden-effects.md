# Hiding the counterparty's notes

**Problem.** A trade's record listed each party's spent note ids and change. The [privacy review](privacy-review.md) found that this answers a client's
comparisons with a dealer's notes without any timing: unfilled orders hold some notes, and the next receipt shows which ones best fit took instead.

| option | result |
| --- | --- |
| Pad every party's inputs to the limit | Every record grows to the largest size, and a client still recognizes the notes of its own trades. Not built. |
| An unsalted digest of `PartyEffects` | The memo's ciphertext would be its only secret, and a payment's inputs have no memo. Not built. |
| A second salted digest beside that of the sequence | Two more hash calls for each trade, and a record could show an account's sequence but hide its notes, which every reader would have to refuse. Not built. |
| New event variants for rules 2 | Every consumer would match two forms of each trade. Not built. |
| **The salted digest of an account's sequence also covers its private fields** | Chosen. |

The private fields are a party's `PartyEffects` and a sender's spent notes. The other events of a trade, refusals included, list no notes.
The salt has 128 bits and derives from the state's secret salt, so a client cannot test the note ids that it knows. A node that hides the reader's own
fields also hides its sequence, and the reader sees a gap, as for any omitted record. A copy with fields beside a hidden account's digest fails its Merkle proof.

**Cost,** counted and not timed. A trade's leaf takes three hash calls, as before, and each field of the event is in one of them. Stored records keep their bytes.
The account's digest grew from 16 to 32 bytes, because it now binds notes. Hiding an account hashes its fields once more, 216 bytes for one line and one input,
and that receipt is about 190 bytes shorter.

**A wrong guess.** We expected to derive the number of the client's change notes, which offsets the output indexes of the dealer's, from the lines. But the
ledger accepts inputs of an asset that the client does not deliver, and each gets a change note. A hidden client therefore keeps that count, in two bytes.
A client gets no count of the dealer's.

**Left.** A payee still sees the sender's change payout, since hiding a payout shifts the output indexes of later ones. The time of a quote still depends on the dealer's notes.

**Tests.** Four tests in `simulator::views` fund one trade or transfer from one note and from three, and expect equal views for the other account and its gateway.
All four failed before this change, on a ledger response that was 64 bytes longer.
