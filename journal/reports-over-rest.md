# Reports over REST, and other people's tools

A hosted member has only a token, so it had no statement, disclosure or list of its orders, and saw losing quotes for about 90 ms.

- **Where reports are built.** `ListTradeUpdates` would have given the trades, but it opens every memo on the core's thread. The front end instead
  reads receipts and opens them itself, in at most two jobs. The core gained two small calls: a block's time, and a page of open orders.
- **The period's times.** Rounding a period to the account's nearest receipts needed no new call, but a quiet day's statement would have had an old date.
  With the blocks' own times the files equal those of `vireo statement` byte for byte, which a test checks.
- **Not done.** The gateway keeps no checkpoints and no index of its auctions, so a statement's time grows with the account's history, and that of a page
  with quotes with the archive. Neither was measured at scale.
- **Event schemas.** utoipa describes a flattened, tagged enum as an anonymous `oneOf` inside an `allOf`, which `openapi-python-client` drops. A struct for
  each variant could drift from the enum, so the document is rewritten once at start from the enum's own schema.
- **The importer.** `ofxstatement-iso20022` was the first choice. Its source reads only the first currency, times without fractions or `Z`, and party names at
  their path in old versions of camt.053. `pycamt` has none of these limits.
