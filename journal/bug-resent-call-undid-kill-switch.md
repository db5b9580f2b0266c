# A resent call undid a confirmed kill switch

- **Found by:** a model that read the code, and an independent model tester that reproduced it.
- **Symptom:** during a stall of fsync of 3.5 s, "off" was followed by "on". Both were confirmed, and the switch was off.
- **Cause:** the client inside each front end repeats an unanswered call after 3 s, and the gateway applied every copy. Limits and
  venue lists had the same fault. For an acceptance of a price, a cancellation, a quote or a challenge, the client also reported
  the refusal of a first copy although a later one could apply.
- **Fix:** call ids count up, so the gateway applies a setting only if its id is after the latest one of the same key. A restart
  forgets those ids, so the client also stops repeating a setting once a newer one is confirmed. After the refusal of a call that
  was sent twice, it asks again.
- **Rejected:** holding the newer call until the older one is answered would delay the kill switch for the whole stall.
- **Cost:** a superseded call returns the current value instead of its own.
- **Tests:** `gateway::let_no_copy_of_an_older_call_overwrite_a_newer_one`,
  `gateway::stop_repeating_a_setting_once_a_newer_one_is_confirmed`,
  `gateway::report_no_refusal_of_an_acceptance_whose_later_copy_was_accepted`.
