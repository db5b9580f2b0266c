//! Keeps the sealed quotes of expired batches for the clients' gateways that may not have received them.
//!
//! A gateway starts no trade while it is down, so its latest notices cover an outage of any duration.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use foldhash::HashMap;
use vireo_crypto::{Digest, PublicKey};
use vireo_market::messages::{SealedNotice, ToMember};
use vireo_protocol::DecisionCertificate;

use crate::{
    batch::TradeRecord, book::count_bytes, committee::Committee, context::Context, notices::create_notices,
    store::SignedBatch,
};

/// Past this size, a gateway's oldest notices are dropped.
const MAX_BYTES_PER_GATEWAY: usize = 4 << 20;

#[derive(Default)]
struct GatewayNotices {
    /// By trade digest.
    notices: HashMap<Digest, (Arc<DecisionCertificate>, SealedNotice)>,
    /// The keys of `notices`, oldest first.
    trade_digests: VecDeque<Digest>,
    byte_count: usize,
}

impl GatewayNotices {
    fn insert_notice(&mut self, certificate: Arc<DecisionCertificate>, notice: SealedNotice) {
        let trade_digest = notice.decision.decision.trade_digest;
        if self.notices.contains_key(&trade_digest) {
            return;
        }
        let entry = (certificate, notice);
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
    gateways: HashMap<PublicKey, GatewayNotices>,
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

    /// Keeps the notices of the clients whose gateways have not been connected ever since the batch was certified.
    pub fn add_batch(&mut self, committee: &Committee, batch: &SignedBatch) {
        let Some(certificate) = &batch.certificate else { return };
        let is_missed = |trade: &TradeRecord| {
            committee.find_gateway(&trade.client).is_some_and(|gateway| {
                self.connection_times_ms.get(&gateway).is_none_or(|time_ms| *time_ms >= batch.certified_ms)
            })
        };
        for (gateway, notices) in create_notices(committee, batch, is_missed) {
            // A winner's notice has no quotes.
            for notice in notices.into_iter().filter(|notice| !notice.sealed_quotes.0.is_empty()) {
                self.gateways.entry(gateway).or_default().insert_notice(certificate.clone(), notice);
            }
        }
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
