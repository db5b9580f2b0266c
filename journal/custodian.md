# Bulk deposits, approvals and coupons

## Deposits from a file

One command for each deposit would take hours for a day's holdings, and one payment for each would need 2,500 proofs a second.
Payees of one payment see each other's accounts and assets, so a batch has one payee. Its ids are in its remittance, and the ledger
no longer makes them unique.

A nullifier from a sequence number for each member needs no timer, but after a wipe the same id could still apply for two members.
The wait after a restart (`payment-ids.md`) covers both cases, so a batch has a random nullifier.

One run on profile `small`, with the test build, took 24 s for 150,000 shuffled deposits to 3,000 members. A coupon for those members took
13 s from the proposal of the roll, without any trading. Other jobs kept the load average of the 32 cores between 30 and 70, so these
figures are not timing results.

## Approving withdrawals

Approval before the countersignature was the first design. It needs a pending request at the gateway and a decision at the issuer,
and old disks of both could turn a final rejection into a payment. The member is instead debited at once, and the decision is a
deposit: zero for an approval and the amount for a rejection, with one nullifier. Nothing is stored outside the ledger.

## Coupons

The issuer must check a past holding without seeing a trade.

| Option | Why not |
| --- | --- |
| The holder shows the receipts that created and spent its notes | They name its counterparties. |
| Believe the holders, and compare the sum with the supply | A liar can take an absent holder's share. |
| Nodes sum each account's whole stream | The cost of every coupon grows with the history. |
| An index of balance commitments in the store | It adds curve operations to every trade. |
| The issuer chooses the record height | It could read any holding at any time, and so every trade. |

None of these was built. The record time follows from the date roll, the gateway keeps its notes as of then, and a node checks them against
its last checkpoint and the account's records since. The live note set belongs to the executing thread, which is why the check uses
the checkpoint. The gateway asks at the roll and not at the payment, because the scan grows with its later trades.

The first version took the checkpoint's height from the permanent tree, which is written before the notes. During a checkpoint it
skipped the records in between, so it could refuse a held note or attest a spent one. The test against a full replay caught the
refusal, on a loaded machine only.

A scan first had a limit of 4 million records, past which the node refused. A busy holder that lost its disk days after the record
time was then never paid, and neither was one whose scan outlasted the gateway's 10 s timeout. An index of spent notes would cost every
trade a write, and hints from the holder would need the position of each spend in its wallet. The node instead saves a long scan,
finished or not, and the gateway's repeated query continues it. Blocks never change, so the saved state stays valid.

A market change's plaintext can arrive after the receipts that follow it. Holding those back would let an unpublished change stop
all trading, so the gateway keeps a copy-on-write snapshot of the wallet until it knows whether the change was a roll.

## Trades across a roll

The first record time was the roll's own block. An order for the previous date stays valid for the quote timeout plus 10 s, so its buyer
could pay the accrued interest and miss the coupon.

| Option | Result |
| --- | --- |
| Count each trade by its settlement date | Settlement nodes cannot see the date, and later trades mix the notes of both dates. |
| The ledger refuses an order from before the latest roll | Rejected at first, since the ledger sees no scheduled roll. Chosen later, as a date bound. |
| Only move the record time to the end of the overlap | A trade for the new date within the overlap gives its buyer a coupon that it has not paid for. |
| Move it, and sign no trade for the new date in that bond until then | Built first. Orders in that bond paused for 11 s, and 99.785% of all orders were on time during the coupon. |
| Let attempts expire at the roll | Not built. A manual roll is not known ahead, and a halt moves a scheduled one's ledger time. |

The ledger need not see a roll, only its two possible causes, and every header has both: the change count and the wall time. An order near a
coupon signs an upper limit on each, so the record time is the roll's own, whatever an order's lifetime. Both gateways check before they
sign, so the party that would lose relies on no one else.

At first only bonds within 28 days of a record time carried the 12 bytes, because any change costs each bounded attempt in flight a second auction.
That was wrong: consecutive rolls or a correction can detach any coupon within an attempt's lifetime. Every bond order now carries them. The ledger
cannot refuse such changes instead, since it sees only their digests. Rules 1 has no bound, so records start once its trades have expired after the adoption.
A dealer still quotes for a bound that has passed: the ledger's refusal makes the client retry at once, whereas silence would end the order as
a quote timeout. Such a match counts against the client like one with a short lifetime. One cost remains. These bonds used to trade for 4 s while a
gateway lacked an update, and now wait for it from the start.

| `scripts/bench-issuer.sh`, one run each | Coupon | On time during it |
| --- | --- | --- |
| With the pause | 23.6 s | 99.785% |
| With date bounds | 8.5 s | 99.988% |
| With date bounds, and the paid bond in 18% of the orders | 9.7 s | 99.815% |

The script's paid bond had no orders at all, and three others shared its coupon date. It now pays the busiest bond, and derives each coupon from
the trades that paid accrued interest. Its 18 late orders were all sent within 0.3 s of the roll. A retried order makes two trips to the ledger, and 2 s after
the start of trading many other orders took 0.6 to 0.9 s for one. Waking a waiting order on the market update, instead of every 100 ms, is untried.

## Redemptions

Letting any withdrawal mint the countersigner's assets needed no new kind. But release 0.1 countersigns a withdrawal after reading
only its first payout, so a signature collected before the upgrade could have minted after it. `Redemption` is a kind of its own.
