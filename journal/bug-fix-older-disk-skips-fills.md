# A FIX session on an older disk resumed without a gap, and missed a fill

**Found by.** An independent model tester of the FIX connector, from the code.

**Symptom.** A gateway returned with an older disk. The engine refused each Logon for its low number and dialled again.
Each attempt used up numbers, some of them for new fills, until a Logon was high enough. The session then resumed, and
the engine never asked for those fills.

**Cause.** The answer to a TestRequest was taken to confirm every earlier number, although the engine had seen other
messages under them.

**Fix.** The session logs its first number after a start. At the first confirmation, it repeats with `97=Y` each report
from that number on that precedes the connection's Logon and that the member has not requested. Detecting the older disk
from the number of the engine's Logon was rejected: an engine that sent nothing since the copy shows no gap. Holding all
reports until a first confirmation would still lose those that are numbered while the member is away.

**Cost.** One more variant in version 3 of the FIX log. On an intact disk, reports are repeated only if the first
connection after a start ends before its first confirmation.

**Test.** `repeat_the_reports_that_an_older_disk_sent_under_used_numbers` in `crates/member/fix/tests/fix`.

## The order of the repeated reports

**Found by** another independent model tester of the FIX connector. A settled order's last report was `150=6`, under an ExecID that the engine had not seen.

**Cause.** The repetition waited for the first confirmation, and new reports did not.

**Fix.** A new report first repeats the ones that the member may have skipped.

**Failed attempt.** Fills also waited for that confirmation or for a ResendRequest, to save copies on an intact disk. That delays them by up to 2 s, and
`report_every_outcome_once_across_kills_disconnections_and_resets` then missed a fill.

**Open.** A ResendRequest for only the later of those reports is served before the earlier ones are repeated. Serving it with a gap fill, and repeating all in order, was not built.
`resend_no_report_before_one_that_the_member_has_skipped` is expected to fail.

**Cost.** On an intact disk, a new report that precedes the engine's ResendRequest now also causes copies, with `97=Y`. `continue_the_open_orders_of_a_version_1_log` expects one such copy more.

**Test.** `send_no_report_before_one_that_the_member_may_have_skipped`.
