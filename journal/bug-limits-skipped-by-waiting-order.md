# An order or quote that waited for notes ignored new limits

- **Found by:** two independent model testers, of the venue and of the recorded load. The quote was found by reading.
- **Symptom:** an order was signed about 2 s after `max_quantity` and `max_price` had been lowered, and settled outside both.
- **Cause:** limits were checked before the wait for notes, and a change did not revisit what was waiting.
- **Fix:** a change of limits queues again each unsent attempt whose limits differ, and declines or shortens each waiting quote.
  Validating every grant instead was not built: it costs every order, and reports the refusal only after the wait.
- **Cost:** one scan of the open orders for each change.
- **Tests:** `gateway::refuse_an_order_that_waits_for_notes_once_the_limits_forbid_it`,
  `gateway::decline_a_waiting_quote_once_the_limits_forbid_it`.
