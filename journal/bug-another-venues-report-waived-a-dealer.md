# Another venue's reports waived a timely dealer

**Found by** a review, and shown by an independent model tester. A dealer's gateway was cut off from one venue, where another client of the same gateway traded.
At a healthy venue, a pause of 1 s then cost that dealer 6 of 6 orders, which took a worse price.

**Cause.** A client's gateway kept each dealer's reports by sender, but accepted five members of any venue as proof that it was silent or late.

**Fix.** Waivers and the count of ignored awards use only the reports of the attempt's own venues. Reports of any venue still release orders from the dealer's queue, and still show that other dealers are late too, since neither can cost a price.

**Cost.** The first order at each venue learns of a stopped dealer through that venue's own poll.

**Test.** `wait_for_a_late_dealer_that_only_another_venue_reports_as_silent`.

**Still open.** The other ways in which a timeout changes a later order's price have expected failures in the same file. They need one change: a suspected dealer must still be asked and ranked, and lose only its extensions.
