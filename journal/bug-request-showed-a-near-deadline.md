# A request showed dealers that its order was near its deadline

**Found by** a model review of [the fix that caused it](bug-withheld-requests-lost-the-best-quote.md). No release had it.

**Symptom.** Each request had a flag for an order with under two quote timeouts plus 13 s left, so a dealer could tell an urgent client from a patient one.

**Cause.** The dealer's gateway decided whether a request that it withholds after a disk loss gets a timeout or no response, and needed the flag for that.

**Fix.** The venue decides. The gateway always sends a signed timeout, in a message of its own. A member takes it as the response only if the client's gateway has announced an imminent deadline,
which it tells decision nodes alone. The flag is gone, and stored requests keep their bytes.

**A regression.** The venue first took any response from that message. An independent model tester's modified gateway put a dearer quote there, which only urgent orders then got.
It now takes only a timeout (`ignore_a_quote_that_a_gateway_sends_for_imminent_deadlines_only`).

**Remains.** A dealer that gives no answer can tell from the venue's repeated requests whether the order had the time to wait for it. It then has no part in an urgent order's auction. Any rule that waits only while the order has the time shows that.
`ask_a_withholding_gateway_equally_often_whatever_the_deadline` is expected to fail.

**Cost.** One signature for each copy of a withheld request. A lying coordinator can use that timeout for any order. It could already close such an auction without the dealer, since no signer got a response either, but only after their wait.
As in every release, a request's expiry still shows an order with under the quote timeout plus 6 s left.

**Test.** `send_a_dealer_the_same_terms_for_every_lifetime_that_covers_a_full_attempt`. Those that start with `trade_a_short_lived` check that the earlier bug stays fixed.
