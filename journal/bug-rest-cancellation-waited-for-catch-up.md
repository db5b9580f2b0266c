# A REST cancellation with a parameter waited for the catch-up

- **Found by:** a model that read the code.
- **Symptom:** with `wait_ms` or `min_height`, a cancellation reached a starting gateway's core only once it had caught up, when the restored order could resume.
- **Cause:** both parameters first read the member's stream, so that a 412 or 429 has no effect.
- **Fix:** a starting gateway cancels first, and reports either refusal as 503, which promises nothing about the effect.
- **Cost:** during the catch-up, such a call gets 503 where it got 412 or 429.
- **Test:** `test_cancel_an_order_during_the_catch_up_whatever_its_min_height` in `python/tests/test_front_end_recovery.py`.
