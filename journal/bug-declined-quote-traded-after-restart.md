# After a restart, a signed quote was reported as `declined`, and traded

**Found by** an independent model tester that checked a record of clients' requests.

**Cause.** A venue repeats an open request to a restarted gateway. That gateway did not know of its earlier quote, and reported its own decline as final.

**Fix.** The decline of an order that may predate the start is reported as `waiting`, and then as `matched`, or as `declined` once the order has expired. The order's
expiry shows whether it may, so this needs no disk. A logged bound on the quoted expiries also covers a client that signs longer lifetimes.

**Rejected.** Syncing each quote before it leaves, which delays every order and fails with a lost disk. Reporting `sent` for the whole recovery, which is false for
10 s of ordinary declines.

**Cost.** A log record every 100 ms at most for correct clients, without a sync. Declines of the orders in flight at a restart are final some seconds later.

**Tests.** `report_no_signed_quote_as_declined_until_it_has_expired` and `decline_an_order_at_once_if_it_was_signed_after_the_restart` in `repeated_requests.rs`.
