# Remarks broke the table of `network status`

**Found by** six earlier testers' scripts, which read every line between the header and the summary as a row. Replicas and sites had added lines there.

**Fix.** Standard output again has only the table and one last line. The remarks go to standard error, and a halt extends the last line.

**Test.** `report_the_sites_and_restart_every_process_without_failing_an_order` parses each of those lines as a row.
