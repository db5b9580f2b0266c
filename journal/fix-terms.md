# FIX terms, stale orders and final answers

**Problem.** The decoders read the tags that they knew, and skipped the rest. On release 0.1, orders with a tenor, a far leg, an
account, an option's SecurityType or a past ExpireTime all settled as plain trades, as did an order that was resent after six hours.

**Tags.** A list of forbidden tags would miss user-defined ones, so each message type lists what it takes. A list alone does not show
that a decoder reads a listed tag. One test therefore adds each tag of the standard dictionary, with an empty value, to valid orders and
quotes, and requires a refusal unless the tag is informational. It found that the Symbol of a package's quote was still unread.

**The dictionary.** Debian's QuickFIX has no `FIX44.xml`, so the tests take it from PyPI's source archive. That file requires the components
of tags 711 and 555 in a Confirmation but not their groups, so QuickFIX accepts a message without them. Our validator requires the groups.

**Stale orders.**

| Option | Finding |
| --- | --- |
| Reject at once in the session | Wrong if the original has traded, or if an attempt that a lost disk signed can still trade |
| Look the id up first, then reject | Still wrong in the second case, and a call can wait minutes for a gateway that is catching up |
| **Pass the time of receipt to the gateway** | Chosen. The deadline counts from it, and a stale order has time zero. The rejection then waits for the gateway's own rule of finality, which costs some seconds. |

An age limit was not enough. After a wipe, the acceptor asks for every message again, and the engine resends orders that failed finally
only seconds ago. A copy that was first sent before the process started is therefore stale at any age.

**Is a rejection after an acknowledgement a wrong answer?** Not by itself: `150=0` is not final, and the gateway never accepted that order.
But the check found a wrong answer beside it. The gateway's client repeats a call after 3 s. If the core refused the first copy and accepted
the second, any API reported a refusal of an order that then traded. A refusal now counts only if it answers the last copy that was sent.

**A rejection on an old disk.** A rejection is recorded only in the FIX log. A copy of the disk from between an order's sync and its rejection
submitted that order again, and it traded if the cause of the refusal was gone. So did a copy from before the cancellation of an order that the
gateway had not accepted.

| Option | Finding |
| --- | --- |
| Delay every rejection until no copy can start the order | Each mistyped order would wait 18 s for its answer |
| Start no order after a restart | An acknowledged order would no longer survive a kill |
| **Start only acknowledged orders after a restart, and delay only their final reports** | Chosen. An acknowledgement is synced before it is sent, so no copy can start an order that never had one. Only an order that is refused between its check and its submission waits. |
