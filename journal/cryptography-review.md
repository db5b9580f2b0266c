# Review of the cryptography

This is an internal review by a model that did not write the code. It is not an audit, and it does not replace one.

It covers `crypto`, `protocol`, `ledger`, `prover`, the market's verifier, FROST signing and key generation, the wallet's
openings, and the settlement node's rule for accepting a submission. The method was reading, and unit tests that give
forged inputs to our own verifiers. It found no way to mint, to spend another's note, or to compute an amount.

## Findings

| # | severity | finding | fix | test |
| --- | --- | --- | --- | --- |
| 1 | high | Evidence is unsigned, and any certified decision is valid evidence under any claim's name; only execution compared the two. The mempool ranked it by the deadline of the claim that it named. So a member with one old decision could make unlimited valid submissions that rank before real evidence, 512 of which fill a block's share, until honest bonds were lost. | Admission counts an item only if its decision has its claim's trade digest and venue. | `rank_evidence_only_by_the_claims_that_its_decisions_are_for` |
| 2 | high | The same with a true move: one defence, or one challenge, has any number of valid variants, which all took the earliest deadline's rank. | A block first takes the disputes that add a new claim (evidence) or a new signer (challenges), and then the variants. | `propose_a_later_dispute_before_the_variants_of_an_earlier_one` |
| 3 | medium | Order revealed relative amounts. Inputs were listed as selected: largest first, dust last. A split listed its exact notes first, then its spares, or its change last. | `Funding` sorts notes by public fields, and `create_payment` shuffles each payout. Every builder goes through these two. | `prover/tests/privacy.rs` |
| 4 | medium | An X25519 key of small order in the market file, such as a placeholder of zeros, made the shared secret zero. Any settlement node could then decrypt every payout to that member. | A market with such a key is refused, for members and issuers. | `privacy.rs`, `small_order.rs` |
| 5 | medium | Once a signer that refuses may be asked again without a timeout, a faulty one could refuse, send new commitments and be chosen for every attempt. | Within a session, signers that have refused less come first. | `pass_over_peers_that_refuse_and_pose_as_ready_again` |
| 6 | low | The proof's tests all used the prover's own constraint code, so an error common to both sides would have passed. | A second verifier, written from `docs/reference/proofs.md` on another field implementation, checks each equation separately. | `lookup_specification.rs` |
| 7 | low | The documents said that every voter verifies every proof. | Corrected, with the argument below. | `verify_what_ten_nodes_announce_and_propose_however_often` |

Findings 1 and 2 follow from reading and from unit tests of the mempool. Neither was run against a network.

A rejected fix for 2 was to refuse a dispute whose claims another pooled one already names. A challenger with the bond
for one claim could then name them all, and shut out the others more cheaply than before.

## Arguments that held

### The `lookup` proof

It differs from the usual form in sending one response `z = d + x·r + x²·m + x³·s` under shared generators. The worry
was that the vectors, which are committed at different times, can stand in for each other.

- **The coefficient of `x²`.** Expanded by hand, it has `d` alone in the arithmetic, `r·(α + d)` in the reciprocals, and
  `Σr` and `m` in the lookup. `s`, the only vector chosen after `u`, `λ` and `y`, first appears at `x³`. `r`, chosen after
  `α`, never multiplies `m` or itself there. The largest degree is 8, and `T[2]` does not exist.
- **Separation.** Powers of `u`, `λ` and `y` start at 1, so the lookup is the constant term and nothing can cancel it.
- **Extraction.** Four values of `x` open `D`, `R`, `M` and `S` of a row on `g` and `H`. A short last row has a response
  of zero beyond its end, so its commitments are zero there too. Elements of `m` from `b` on do not reach `x²`. Rows
  share generators, but each has its own equation and weight.
- **Other generators.** The last equation holds no `g`, and the rows hold no `G`. Nine values of `x`, and then enough of
  `u`, open every `V_j` on `G` and `H`. Limits and rivals are such a value plus or minus a price, so they open too.
- **Transcript.** Each challenge hashes the statement and every earlier byte, and the statement fixes all lengths. The
  commitments are bound only through the context. A test shows that a context without them admits a forgery, and all
  three contexts do hash them, or what they derive from. A new kind of submission must too.
- **Weights.** Each equation gets a uniform field element from the operating system's generator, after the proofs arrive.
- **Rounding.** The remainder's digits reach exactly `(b − 1)·(10^12 − 1)`, and all terms are below `2^137`. So the
  equation holds in the integers, and `cash − accrued` is the one rounded value, which cannot be negative.
- **Field.** The arithmetic is fiat-crypto's. Our part is the canonical check, rejection sampling and batch inversion.
  Sending the Montgomery form is a bijection, and `decode` upholds the library's precondition of a value below `ℓ`.
- **Zero knowledge.** `s` makes `z` uniform, and every point has its own blinding. The simulator runs as a test. Masks are
  keyed by the statement and the openings. The one variable-time multiplication has public scalars and secret points.

### The ledger

- A note's id covers its owner, asset, commitment and origin. An origin is a nullifier that is consumed once, with an
  index that legs and change do not share. Inputs are distinct by origin, and the two parties' keys differ.
- Nullifiers and consumed digests share one set, and have distinct hash domains. None is made from a point or a scalar.
- A client signs its assets, commitments, inputs, venues and expiry; a dealer signs that digest too. The cash follows
  from them, apart from its blinding. Each signed digest has its own domain and covers the network id.
- The quorum's signature omits the proof, `change` and the evidence. All valid choices of them have the same effect.
- A Merkle root binds its leaf count, with separate keys for leaves and nodes. A snapshot refuses repeated elements,
  which its multiset hash needs.
- Batch and single Ed25519 verification agree with each other and with a reference on torsion, non-canonical and
  undecodable points, at random indexes of batches of up to 257.

### Accepting a submission that 11 nodes announced

A correct node announces a submission only after it has verified it, counted 11 other announcers, or seen it finalized.
Take the first correct node to accept an invalid one. It did not verify it. So 11 others announced it, or voted for its
block, and none of them was correct. A proposal counts as its leader's announcement, in the same set of nodes.

The digest covers every byte, `change` included, and verifiers compare `change` with inputs minus legs. Both paths
then derive the effects with one function. Validity does not depend on how submissions are grouped. So correct nodes
do not diverge: a submission names the revisions of the venue keys that it relies on, and only ordered execution decides
whether they have expired. Minting in one history takes 11. Forking the history takes 6, as in any such consensus.

### Secrets

- Each attempt and each quote draws fresh secrets, from a seed that is new at each start. A retry shares only the keyed
  order tag. Two venues of one attempt see the same commitments, to the same values.
- Cash blindings derive from both parties' secrets, so they differ between quotes. Every published hash of plaintext is
  keyed or salted: terms, order and payment tags, and asset ids.
- Memos use AES-GCM-SIV, whose fixed nonce reveals only that two memos are equal. Their lengths are fixed. Wallets and
  issuers check each opening against its commitment. A payment has a change output even if the change is zero.
- Nothing that a settlement node decodes holds a secret, so neither can its errors.

### FROST (RFC 9591)

Nonces are hedged with the key share, held in memory only, tied to one requester, and removed before use. A signer
checks its own commitment, the others' subgroup, and every instruction. Key generation adds the broadcast check that the
library leaves to its caller, and the library refuses a polynomial of another degree.

## What remains doubtful

- `lookup` has a sketch, not a proof, and no outside review. Constant time was read from the source, not measured.
- The graph still says something about amounts. Wallets select by best fit, so more inputs suggest a larger trade, and a
  note that is never spent is probably small. One known amount bounds its neighbours.
- Every member has the market file, which maps accounts and asset ids to names. One member can therefore unmask the graph
  for a settlement operator. A node also sees which gateway, at which address, follows which account.
- Every dealer that is asked can open the quantity's commitment, so a loser that reads the ledger recognizes the trade.
- No commitment in a receipt covers the memo's price. A corrupt quorum could misstate it, but not the quantity or cash.
- A package is ranked by its net cash in the first line's currency. Lines in another currency are held only to their limits.
- Disputes are ranked fairly in blocks, but share the verification queue and memory of their lane. A flood still delays
  them, and four bond accounts that each send 4,096 challenges a batch can fill that lane's bytes. Neither was measured.
- Restoring a memory image of a running instruction node would reuse FROST nonces, and reveal its key share.

## The `bits` proof

A later model review, also by a model that did not write the code, and also no audit. It covers `proof/bits`, `field`, the kernel's weighted distances,
and the ledger's contexts. It found no forgery and no leak through a proof, so `bits` became the default.

| difference from the reviewed design | why it holds |
| --- | --- |
| Factor columns come first. | That only renames generators. Each factor is a slot with its own `u^j`, and the `y_i` start after them. |
| A row narrows to `⌈values / rows⌉`. | The shape alone fixes it, and every value keeps exactly one 64-bit slot. An unused slot keeps its weight in `f` and has no commitment, so it must be zero. |
| A `y_i` is read from 17 bytes. | Dropping one bit leaves 135 uniform ones, disjoint from those of `λ`. The verifier multiplies by all three words; only the prover uses limbs. |
| Parts share one transcript. | Each challenge still hashes all earlier points, with lengths that the shape fixes. An earlier part's responses are not hashed, but its points determine them. |
| Parts share one stream of masks. | They read disjoint ranges. The seed covers the scheme, statement and openings, which fix every challenge, so an equal seed gives an equal proof. |
| The generators are those of `lookup`. | Binding needs only unknown discrete logarithms. The schemes have different challenge keys and seeds, and never share a batch. |

- **Weights.** Each equation of each part draws its own 127 bits. Reading Montgomery forms as scalars multiplies every term by the same `2^256`.
- **Lazy reduction.** A sum is below `2^507`, so its Montgomery quotient is below `2^251 + ℓ`. Splitting off bit 252 gives fiat-crypto two operands below `ℓ`.
- **Hostile shapes.** The limits, indexes and exact length are checked before any allocation for rows or columns. A part has 1 to 128 rows and at most 684 columns.
- **Contexts.** A trade's digest hashes its whole encoding, including the inputs that a salted order's own digest replaces. Backings, evidence and a payment's
  body are hashed whole. No context names the rules' revision, but rules 1 and 2 give a trade different shapes, and the other relations do not depend on it.
- **Further forgeries,** all refused and kept as tests: a change of each column of a used and of an unused row, and two negative factors whose product
  holds, with their range slots in another part.

| # | severity | finding | fix |
| --- | --- | --- | --- |
| 8 | low | The remainders grew by reallocation, and `Relation::check` and a failed check did not erase them. | One allocation, which is erased on every path. |
| 9 | low | No tool had checked the prover for constant time. | `scripts/check-constant-time.sh` now runs all of `prove` with undefined openings, on 0, 1, 9 and 129 products. |

In a release build, `avx2` and `portable` have three places that branch on undefined data, and `scripts/constant-time.supp` gives the reason for each. One run of the
`lookup` prover reported four overflow checks that never fail, and the multiplication by public challenges.

## The vector kernel

The same model read the kernel's curve code, its hash batches, and their use in `vireo-crypto`. It found no defect.

- **Limb bounds.** The interval test runs the fields' own code and closes under induction, and the types admit no sum of loose elements. Points move between
  backends in one stored form, whose bound the test includes.
- **Ristretto.** Decoding has all five refusals of RFC 9496. The inverse root has an arbitrary sign, which either is squared or meets an absolute value.
- **ZIP-215.** `s` must be canonical, `R` and the key need not be, and the sum is multiplied by 8. So neither the reduction of scalars, their splitting for cached keys, nor
  the first signature's weight of 1 lets torsion change a verdict. Padding lanes are not counted.
- **The second implementation.** `vireo audit` and `vireo check` select `library` before they compute, and only `vireo-crypto` calls the kernel.
- **Mixed backends.** No test had run them in one network. `trade_and_defend_claims_with_mixed_backends` does.

What remains doubtful in both:

- Valgrind cannot run `ifma`, which is the default where the CPU has it.
- `library` replaces only the curve and the hash. The verifiers' logic and scalar field are the same on every backend; only the specification tests duplicate those.
- Callers keep openings in ordinary vectors, and the buffer that encodes them for the seed can be reallocated. Freed memory of a prover can therefore hold amounts and blindings.
- A proof under an earlier scheme stays valid, so a network that has switched is sound only if both schemes are.
