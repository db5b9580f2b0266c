//! Keeps the sealed quotes of expired batches for the clients' gateways that may not have received them.
//!
//! A gateway starts no trade while it is down, so its latest notices cover an outage of any duration.
//!
//! The notices are in the log, which is not pruned beyond their latest snapshot.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use foldhash::HashMap;
use vireo_crypto::{Digest, PublicKey};
use vireo_market::messages::{SealedNotice, ToMember};
use vireo_protocol::{DecisionCertificate, wire::encode};

use crate::{
    book::count_bytes, completion::Effects, context::Context, encoded_trades::TradeHeader,
    log_entry::LogEntry, notices::create_notices, store::SignedBatch,
};

/// Past this size, a gateway's oldest notices are dropped.
const MAX_BYTES_PER_GATEWAY: usize = 4 << 20;
/// The least time between two probes. A probe and the transport's timeout end long before a batch expires.
const PROBE_INTERVAL_MS: u64 = 2_000;
/// A snapshot is written once the batches that were logged since the previous one have this many times its size.
const LOG_BYTES_PER_SNAPSHOT_BYTE: usize = 4;

pub(crate) type CertifiedNotice = (Arc<DecisionCertificate>, SealedNotice);

#[derive(Default)]
struct GatewayNotices {
    /// By trade digest.
    notices: HashMap<Digest, CertifiedNotice>,
    /// The keys of `notices`, oldest first.
    trade_digests: VecDeque<Digest>,
    byte_count: usize,
}

impl GatewayNotices {
    fn insert_notice(&mut self, entry: CertifiedNotice) {
        let trade_digest = entry.1.decision.decision.trade_digest;
        if self.notices.contains_key(&trade_digest) {
            return;
        }
        self.byte_count += count_bytes(&entry);
        self.notices.insert(trade_digest, entry);
        self.trade_digests.push_back(trade_digest);
        while let Some(oldest) = self.trade_digests.pop_front_if(|_| self.byte_count > MAX_BYTES_PER_GATEWAY)
        {
            self.byte_count -= count_bytes(&self.notices.remove(&oldest).expect("each key has a notice"));
        }
    }
}

#[derive(Default)]
pub(crate) struct MissedNotices {
    /// When the current connection of each gateway was established.
    connection_times_ms: HashMap<PublicKey, u64>,
    gateways: BTreeMap<PublicKey, GatewayNotices>,
    /// The gateways whose clients have had a trade certified since the latest probe.
    unprobed_gateways: BTreeSet<PublicKey>,
    next_probe_ms: u64,
    /// An earlier process has handled the batches that expired before this ledger time.
    pub recovered_cursor_ms: u64,
    /// The retention key of this process's latest snapshot. Later notices have no lower one.
    snapshot_ms: Option<u64>,
    /// The size of the batches that were logged since that snapshot.
    pub logged_byte_count: usize,
}

impl MissedNotices {
    pub fn handle_connect(&mut self, context: &Context, peer: PublicKey) {
        if context.committee.is_gateway(&peer) {
            self.connection_times_ms.insert(peer, context.now_ms);
        }
    }

    pub fn handle_disconnect(&mut self, peer: &PublicKey) {
        self.connection_times_ms.remove(peer);
    }

    /// Returns whether the gateway of any client of `batch` is disconnected.
    pub fn has_absent_gateway(&self, context: &Context, batch: &SignedBatch) -> bool {
        let mut gateways =
            batch.trades.list_headers().filter_map(|trade| context.committee.find_gateway(&trade.client));
        gateways.any(|gateway| !self.connection_times_ms.contains_key(&gateway))
    }

    /// Records that `batch` has just been certified.
    pub fn request_probes(&mut self, context: &Context, batch: &SignedBatch) {
        let gateways =
            batch.trades.list_headers().filter_map(|trade| context.committee.find_gateway(&trade.client));
        self.unprobed_gateways.extend(gateways);
    }

    /// Sends an empty message to the gateways of recent trades, since the transport closes a partitioned connection
    /// only if it carries data. Otherwise only the coordinator would keep their notices.
    pub fn send_due_probes(&mut self, context: &mut Context) {
        if context.now_ms < self.next_probe_ms {
            return;
        }
        self.next_probe_ms = context.now_ms + PROBE_INTERVAL_MS;
        for gateway in std::mem::take(&mut self.unprobed_gateways) {
            context.send(gateway, &ToMember::Unmatched(Vec::new()));
        }
    }

    /// Keeps the notices of the clients whose gateways have not been connected ever since the batch was certified.
    pub fn add_batch(&mut self, context: &mut Context, ledger_time_ms: u64, batch: &SignedBatch) {
        let Some(certificate) = &batch.certificate else { return };
        let committee = &context.committee;
        let is_missed = |trade: &TradeHeader| {
            committee.find_gateway(&trade.client).is_some_and(|gateway| {
                self.connection_times_ms.get(&gateway).is_none_or(|time_ms| *time_ms >= batch.certified_ms)
            })
        };
        for (gateway, notices) in create_notices(committee, batch, is_missed) {
            // A winner's notice has no quotes.
            let notices: Vec<_> = (notices.into_iter())
                .filter(|notice| !notice.sealed_quotes.0.is_empty())
                .map(|notice| (certificate.clone(), notice))
                .collect();
            if !notices.is_empty() {
                let entry =
                    LogEntry::MissedNotices { gateway, is_snapshot: false, notices: (&notices).into() };
                context.effects.append_entry(encode(&entry), ledger_time_ms, None);
                self.insert_notices(gateway, false, notices);
            }
        }
    }

    /// Applies a [`LogEntry::MissedNotices`].
    pub fn insert_notices(&mut self, gateway: PublicKey, is_snapshot: bool, notices: Vec<CertifiedNotice>) {
        if is_snapshot {
            self.gateways.remove(&gateway);
        }
        let kept = self.gateways.entry(gateway).or_default();
        notices.into_iter().for_each(|notice| kept.insert_notice(notice));
    }

    /// Prunes the entries whose retention keys are below `ledger_time_ms`, as far as the log keeps every notice.
    ///
    /// [`Self::add_batch`] must have had each batch that expired before `ledger_time_ms`.
    pub fn prune_log(&mut self, ledger_time_ms: u64, effects: &mut Effects) {
        let byte_count: usize = self.gateways.values().map(|kept| kept.byte_count).sum();
        self.snapshot_ms.take_if(|_| self.logged_byte_count >= LOG_BYTES_PER_SNAPSHOT_BYTE * byte_count);
        let snapshot_ms = *self.snapshot_ms.get_or_insert_with(|| {
            for (&gateway, kept) in &self.gateways {
                let notices = kept.trade_digests.iter().map(|digest| kept.notices[digest].clone()).collect();
                let entry = LogEntry::MissedNotices { gateway, is_snapshot: true, notices };
                effects.append_entry(encode(&entry), ledger_time_ms, None);
            }
            self.logged_byte_count = 0;
            ledger_time_ms
        });
        effects.append_entry(encode(&LogEntry::ExpiryCursor(ledger_time_ms)), ledger_time_ms, None);
        effects.prune_log(snapshot_ms);
    }

    pub fn send_notices(&self, context: &mut Context, gateway: PublicKey, trade_digests: &BTreeSet<Digest>) {
        let Some(GatewayNotices { notices, .. }) = self.gateways.get(&gateway) else { return };
        let mut batches = BTreeMap::<_, (&DecisionCertificate, Vec<_>)>::new();
        for (certificate, notice) in trade_digests.iter().filter_map(|digest| notices.get(digest)) {
            batches.entry(certificate.root).or_insert((certificate, Vec::new())).1.push(notice.clone());
        }
        for (certificate, notices) in batches.into_values() {
            context.send(gateway, &ToMember::Matched { certificate: certificate.clone(), notices });
        }
    }
}

#[cfg(test)]
mod tests {
    use borsh::BorshDeserialize;
    use vireo_runtime::LogCommand;

    use super::*;

    /// Returns the retention key below which the log is pruned, and that of each snapshot.
    fn prune_log(missed: &mut MissedNotices, ledger_time_ms: u64) -> (u64, Vec<u64>) {
        let (mut effects, mut snapshot_keys) = (Effects::default(), Vec::new());
        missed.prune_log(ledger_time_ms, &mut effects);
        let Some(LogCommand::Prune { below_retention_key }) = effects.log_commands.pop() else {
            panic!("the last command is no prune")
        };
        for command in effects.log_commands {
            if let LogCommand::Append { entry, retention_key, .. } = command
                && let LogEntry::MissedNotices { is_snapshot: true, notices, .. } =
                    LogEntry::decode(&entry).unwrap()
            {
                assert_eq!(notices.len(), 1);
                snapshot_keys.push(retention_key);
            }
        }
        (below_retention_key, snapshot_keys)
    }

    #[test]
    fn prune_the_log_up_to_the_latest_snapshot_of_the_notices() {
        let mut missed = MissedNotices::default();
        assert_eq!([10, 20].map(|time_ms| prune_log(&mut missed, time_ms).0), [10, 20]);
        let notice = CertifiedNotice::deserialize_reader(&mut std::io::repeat(0)).unwrap();
        missed.logged_byte_count = LOG_BYTES_PER_SNAPSHOT_BYTE * count_bytes(&notice) - 1;
        missed.insert_notices(PublicKey([1; 32]), false, vec![notice]);

        assert_eq!(prune_log(&mut missed, 30), (20, vec![]));
        missed.logged_byte_count += 1;
        assert_eq!(prune_log(&mut missed, 40), (40, vec![40]));
        assert_eq!(prune_log(&mut missed, 50), (40, vec![]));
    }
}
