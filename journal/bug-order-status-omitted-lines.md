# `order status` omitted the lines of an instrument that its directory lacked

**Found by** an independent model tester of the clients.

**Symptom.** A package with a newly listed bond was shown as `settled` with only its other line, and exit status 0.

**Cause.** The table dropped each line that the directory's market could not format.

**Fix.** The command then takes the market's updates from the gateway to which it is connected, and fails if the instrument is still unknown.

**Cost.** Three more calls in that case.

**Test.** `admit_members_list_an_instrument_and_roll_the_date_under_load`, in a copy of the directory without the market's updates or the nodes' data.
Its first version only deleted the updates, and passed without the fix, since commands also read those in a gateway's data directory.
