# Daily reference prices, and changing terms without changing history

**Problem.** An order without a limit was filled at 1007.5 against a mid of 100.75, and a package was ranked in one of its
currencies. Both need market data that changes daily, for 10,000 instruments. A market change took 8 commands at 3 firms.

## Who signs, and where it is recorded

| option | result |
| --- | --- |
| A market update, signed by the operators' threshold | Not built. It is one command only if one machine holds three operators' keys. An update holds 512 KiB, and every node keeps and replays all of them: by arithmetic, 80 MB a year for 10,000 ISINs. |
| The same, signed by any one operator | Not built. It needs a new ledger rule, and each of up to 64 keys could widen every collar. |
| **One appointed key, outside the ledger** | Chosen. An order signs the limit and values that it used, so nodes need not agree on them, and only the latest publication is kept. |

The cost is that the ledger does not tell a node that it is behind. Each node asks three decision nodes at its start and every
10 s. A gateway that has lost its disk has the market file's first prices until the first answer, and
[sends no order](bug-gateway-started-with-old-prices.md) meanwhile.

A publication repeats all earlier entries. A publisher whose directory lacks the last one would therefore revert the
other instruments, so the command first fetches the latest from the nodes. Making each file the whole truth was simpler, but a
one-row correction would then remove 9,999 prices. Expiring prices was considered and left out: a missed publication would stop
every order without a limit.

## Stricter checks without a fork

Nodes skip an invalid update. A stricter `apply_update` would skip a released update that had applied, and so unlist a bond or
undo a roll at the next restart. The new checks therefore run in `propose`, `sign` and `submit`, and never in a node. To confirm it,
the released executable listed `9.13E+08` and rolled to 2072, and this build still showed both. For the same reason a bond's new
terms have a borsh tag of their own, which leaves released digests unchanged.

A roll is limited to 28 days, the largest limit that still refuses every mistyped month.

## Corrections

The ledger has no commitment to a trade's price, so reports accept a price only if it explains the cash under the bond's terms.
A corrected coupon would have removed the price of every earlier trade. So would a new holiday, less obviously: it moves an
ex-dividend date backwards, possibly to before today. The market keeps each superseded version of a bond with its last settlement
date, and a report tries those too. A correction of the currency is refused, because it changes the assets of past trades and open orders.

## QuantLib

The first comparison had 1,134 mismatches among 38,714 dates. The ten that were read were all ACT/ACT-ICMA near maturity, for bonds
with a long first and an irregular last period. In one, QuantLib 1.44.1 divided by 183 days for the notional period from 2020-05-22 to
2020-11-22, which has 184. With the same bond's first period made short, which cannot affect its last, all 38,714 dates match.
The test takes later periods from that bond. It leaves out coupons on days 28 to 30 that are not month ends, where QuantLib's
notional dates keep February's day.
