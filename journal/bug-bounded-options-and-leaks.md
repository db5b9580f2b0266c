# Options and leaks that an auction cannot close

**Found by** model reviews of the auctions and of privacy.

**Not fixed,** so nothing was paid. Each row gives its cause, and says whether it follows from the design or only from a cost that was not paid.

| What a party can do | Why it remains |
| --- | --- |
| A dealer quotes up to 3 s late, for a fifth of the time, by pausing or modifying its gateway | The dealer controls every clock that sees its answer leave. To the venue that equals a timely answer that was delayed, which [must still win](bug-overload-changed-winners.md). `accept_no_answer_that_a_dealer_gives_after_the_quote_timeout_while_its_gateway_is_paused` is expected to fail. |
| A member fails one match in five by spending its notes first | An owner can spend its notes until the ledger has the trade, and [a correct one sometimes does](bug-unfunded-first-quotes-unpenalized.md). Locking notes on the ledger before each auction would end it. That costs a ledger round for each order and quote, and shows settlement nodes every unfilled order and losing dealer, so it was not built. |
| A client measures a dealer's holding by trading, and so infers others' trades | Nothing may go negative, so a fill shows that the dealer held the amount. Only the dealer's program can decline earlier than its holding requires. |
| A dealer tells that a request traded | Anyone may challenge, so each claim's time is public. On a quiet network only the request can explain it. Cover traffic would hide it, and was not built. |
| A venue infers a member's trades elsewhere | It proves the change of each trade, so it knows the inputs' totals. This follows from proving at the venue, and not from the separation of duties. Members that proved their own change would end it, which is [another protocol](venue-choice.md). |

**Tests.** The second row's is `exclude_a_dealer_that_spends_the_notes_of_each_first_quote_itself`, which is expected to fail. The last three rows have none.
