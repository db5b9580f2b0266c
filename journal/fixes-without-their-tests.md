# Do the tests of the fixes fail without them?

Some tests of the last fixes had never been run without their fix. A model that wrote none of them undid 45 commits from `13adba8` to `f02892b`, in 77 parts.
One build had all those in Rust, each behind its own value of an environment variable, so that no part could hide another.

The test that each commit added failed without the commit's main part. Five secondary parts survived the gateway's whole suite:

| Undone part | Result |
| --- | --- |
| A link takes no order that was signed before its client excluded the venue | `send_no_signed_order_to_a_venue_that_the_client_excludes_before_its_sync` now fails without it. |
| An order gets no attempt that a slow committee cannot execute in time | `start_no_attempt_that_a_slow_committee_cannot_execute_within_the_lifetime` now fails without it. |
| The event of a decline waits for its sync | `sign_no_quote_for_a_declined_request_after_a_crash_that_directly_follows_the_event` now fails without it. |
| A checkpoint keeps the notes of a failed order's unanswered attempt | `revoke_an_unanswered_attempt_of_a_failed_order_from_a_checkpoint` now fails without it. |
| A node's list of versions wakes the idle nodes | Each periodic write does the same, so it saves at most 1 s. |
