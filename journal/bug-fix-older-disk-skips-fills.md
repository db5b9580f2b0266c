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
