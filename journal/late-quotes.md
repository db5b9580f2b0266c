# Quotes that the network delays

## Problem

A venue closed an auction at the quote timeout on its own clock, so every queue between it and the dealer's program counted against the dealer.
An overloaded run had 1,931 wrong winners, and a restart of a dealer's gateway cost 91 of 840 orders their best quote. The venue could not tell a
slow program from a slow path, because both were silence.

## Options

The rejected options were reasoned through, not built.

| Option | Result |
| --- | --- |
| A longer timeout at the venue | Every slow program would delay its auctions by the whole addition. |
| Add the gateway's measured round trip to the timeout | The measurement lags: the first auctions of a burst, a pause or a restart have no slow sample yet. A modified gateway also chooses its own samples. |
| Repeat an auction that closed without a response | The worse quote is already certified, and can settle. |
| The dealer's gateway signs a timeout, and the venue waits for the gateway | Chosen. Silence now always means delay or a fault, so waiting costs nothing in a healthy network. |

The extension is at most 3 s, and leaves 3 s of the attempt's lifetime for settlement. The gateway first added the latest round trip of the program's event poll to the
timeout. That [failed on a starved machine](bug-worse-quotes-on-a-slow-machine.md), so it now waits for the polls themselves.

## Bounding a faulty gateway

A gateway that sends nothing for 3 s is not waited for until it responds or connects. One that answers late on purpose looks like an overloaded one, so it has a budget
of 60 s, refilled at a fifth of real time. A budget for each dealer's gateway alone would let a client drain it, with forged orders that a correct gateway drops. Both limits
therefore count for each pair of a client's and a dealer's gateway.

Closing earlier when the best quote so far is about to expire was rejected: a dealer could cut off its rivals with a short expiry. Such a quote expires, and the auction is repeated.

## Result

On virtual time the best quote wins at the first attempt if its request or the quote itself is held for 3.7 s, if it waits for 1.8 s in its gateway's input, and if its gateway
is down for 2.5 s. The first order that names a dead gateway takes about 4 s, and later ones 1 s.
