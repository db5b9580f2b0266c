# A restart lost the certified quotes of trades in progress

- **Found by:** three independent model testers: of custody, of the clients and of the recorded load.
- **Symptom:** a proven trade that settled during a clean restart of its client's gateway had no quotes and no disclosure.
- **Cause:** a venue sends a notice once. The gateway fetched one again only for a claim, and archived only those of attempts that
  the same process had signed.
- **Fix:** the gateway fetches the notice of each trade that neither its attempt nor its archive has, until three members
  have answered. At first that left claims to the watcher, which ignores one that has settled during the outage.
- **Cost:** one scan of the recent archive at a start, and at most 1,024 fetches in 500 ms.
- **A longer outage:** a venue kept a notice only for the attempt's lifetime plus a challenge period, and any time limit only moves the loss. But a gateway starts no trade while it is down, so a limit
  on size suffices. When a batch expires, a decision node now keeps the sealed notices of each client whose gateway has not been connected ever since the certificate, up to the latest 4 MiB for that gateway. The gateway
  fetches those of orders that its log shows as open, at any age. Keeping the latest notices of every gateway would have sealed each trade again at every node.
  `gateway::archive_the_quotes_of_a_trade_whose_gateway_was_down_for_a_minute` tests it.
- **A checkpoint:** an independent model tester noted that no restart reads a trade before a checkpoint again, although its notice may be still missing, or unsynced at a power loss. Each checkpoint now comes with a
  log record of those trades, and of those whose notices are under 5 s old, at about 75 bytes each. `gateway::archive_the_quotes_of_a_trade_that_a_checkpoint_covers_before_they_are_synced` tests it.
- **A partition:** an independent model tester of the operator's tools cut a gateway off from its venue, but not from the ledger, for 50 s. It read the trade at once, and its time for fetching ended inside the partition.
  It now fetches until five members have responded, and for the same period after the last one's first denial. Up to 8,192 trades stay without responses, so those of a venue that never returns are requested every 500 ms for good.
  `gateway::archive_the_quotes_of_a_trade_whose_gateway_was_partitioned_from_its_venue_for_a_minute` tests it.
- **A restart of the venue:** the kept notices were only in memory, and a node that started after a batch had expired skipped it. A node now logs the notices, and with each prune the ledger time up to which it has handled expired batches.
  A retention time of their own would either pin many segments or rewrite the notices for ever on an idle node. So the log is pruned only up to their latest snapshot, and a new one is written once the logged batches have four times its size.
  That adds at most a quarter to the bytes of logged batches, and keeps up to four times the notices' size of older log. A restarted node seals every batch that it recovers unexpired, since it cannot know who was connected.
  `gateway::archive_the_quotes_of_a_trade_whose_venue_restarted_while_its_gateway_was_down`, `…_whose_venue_pruned_its_log_between_restarts` and `…_whose_batch_expired_while_its_venue_and_gateway_were_down` test it.
- **A partition from all nodes:** the same tester saw a claim without quotes in 2 of 6 runs with a partition of 50 s, before the fix of the partition above. That script lost no quotes in 25 runs of the same build and 24 of a later one, with
  partitions of 30 to 90 s, so the cause of those two is unknown. But a developer found that only one node kept the notice. The transport closes a partitioned connection only if it carries data, and only the coordinator sent any.
  With that node stopped, the quotes were lost on real processes. Each signer now sends an empty message to the gateways of its recent trades, at most once in 2 s.
  `gateway::archive_the_quotes_of_a_claim_whose_coordinator_stops_during_a_partition_of_its_gateway` tests it.
- **Test:** `gateway::archive_the_quotes_of_a_trade_that_settled_while_its_gateway_was_down`, and the same for a claim.
