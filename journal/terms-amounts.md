# FX amounts in the terms currency

## Problem

A desk that owes USD 1,000,000 fixes that amount, and not the euros that it sells. Such orders were refused. The ledger commits to
a line's quantity when the client signs, and checks `cash = round(quantity × price / 10^12)`, so only the quantity can be fixed.

## Options

| Option | Result |
| --- | --- |
| Convert to a base amount at the reference price | The terms amount is wrong by the distance to the winning rate: USD 100 in a million for one basis point. |
| Let the quote commit to the quantity | It needs a new ledger rule and a new relation in both proof schemes. |
| List `USDEUR` and let dealers quote it | Dealers would invert and round their own rates, and prices and controls would exist twice. |
| Derive an instrument with the assets exchanged, and convert at the interfaces | Chosen. The ledger, the ranking, the funding, the logs and an order's fingerprint are unchanged. |

Only the last was built. The derived instrument is marked by the suffix `:terms` of its id, because ids are already in every stored
order and trade, and a new field would have changed those formats.

## Rounding

With the encoded rate `R`, the exact price is `10^24 / R`, which is rarely an integer.

- **The base amount.** The first sketch rounded the price to the nearest integer. That shifts the unrounded base amount of `q` minor units by up to
  `q / (2·10^12)`, so by calculation about one trade in 40 of USD 1 billion would be a cent away from `q / rate`. If `q ≤ 10^12`, the floor and the ceiling
  give amounts at most one minor unit apart, on either side of the exact one, so one of them rounds as the exact amount does. The dealer's gateway
  signs that one, and the venue refuses any other. A larger `q` is refused.
- **The rate.** A memo holds only the price. A rate in `[10^k, 10^(k+1))` must be a multiple of `10^(2k − 21)`, which puts neighbouring
  reciprocals at least 10 apart. The price therefore names one rate, and the ranking by price is the ranking by rate.
- **The limit.** A limit or a collar is moved inward to such a rate, and then takes the floor or the ceiling that admits both of its prices.

Two seeded property tests check these on 50,000 cases each, over all magnitudes and next to powers of ten.

## Conventions

In FIX, Side refers to Currency (15), so `54=2|15=USD` buys euros. That is the derived instrument's own side. A quote must repeat tag 15, since an
engine that ignores it has misread the request. A dealer's fill is in the base currency, because its session may only be a copy of trades that
it made over REST. Elsewhere the field is a separate `terms_amount`, and the side stays that of the base currency, so a dealer's program that
predates the field still quotes the right side for about the right size.

## Left out

Packages are refused, because `max_quantity` sums a package's lines, and a base amount is unknown before the quote. The ledger shows only a line's two
assets, so a pair whose inverse is listed takes no terms amount, and listing such an inverse later is refused.
