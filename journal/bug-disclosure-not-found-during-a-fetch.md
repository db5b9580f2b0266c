# A settled trade's disclosure was 404 while its quotes could still arrive

**Found by** an independent model tester, in 2 of 6 takeovers directly after a trade. The answer lasted until the venue resent the notice, 10 s with a paused venue.

**Cause.** The auction archive commits an entry up to 1 s late, so a successor can lack it and fetches it again. The REST route read only the archive, and took every miss as final.

**Fix.** The route first asks the core whether the notice is pending: the core has not applied the trade's block, is still fetching the notice, or recorded it in the last 5 s.
A miss is then 503. The question precedes the search, since a search of a large archive can outlast the fetch.

| Option | Result |
| --- | --- |
| 503 for every trade younger than a fixed time | Not built. A venue keeps the notice for a disconnected gateway without a time limit. |
| 503 for a page of `/v1/trades?with_quotes=true` too | Not built. One silent venue would block the whole page, and a list entry promises quotes only if the gateway has them. |

**Cost.** One call to the core for each disclosure with quotes. While a venue stays unreachable, the answer stays 503.
A stalled write of the archive gives no 404, by the code: the search first waits for a barrier that follows the notice in the storage's queue (`Session::wait_until_readable`).

**Test.** `report_a_notice_as_pending_until_it_is_archived_or_its_venue_has_none`.
