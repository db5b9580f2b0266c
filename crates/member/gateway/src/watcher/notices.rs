//! Match notices that have arrived before their claims, and the verification of notices.

use std::{collections::VecDeque, sync::Arc};

use foldhash::HashMap;
use rand::rngs::ChaCha12Rng;
use vireo_crypto::{Digest, SignatureBatch, verify_each};
use vireo_market::messages::SealedNotice;
use vireo_protocol::{Configuration, DecisionCertificate, Nullifier, VenueId, limits::VENUE_COMMITTEE_SIZE};

use crate::context::count_bytes;

/// Past either bound a sender's oldest notice is dropped, and its claim has to fetch it.
const MAX_BYTES_PER_SENDER: usize = 16 << 20;
const RETENTION_MS: u64 = 15_000;

/// One decision node's unverified report of a trade.
pub(crate) struct Notice {
    pub sender_index: usize,
    pub certificate: Arc<DecisionCertificate>,
    pub sealed: SealedNotice,
}

impl Notice {
    pub fn get_trade_digest(&self) -> Digest {
        self.sealed.decision.decision.trade_digest
    }
}

#[derive(Default)]
struct SenderQueue {
    notices: HashMap<Digest, Notice>,
    /// (local time, trade digest, encoded bytes), oldest first.
    arrivals: VecDeque<(u64, Digest, usize)>,
    byte_count: usize,
}

/// Each decision node has its own quota, so none can displace another's notices.
#[derive(Default)]
pub(super) struct EarlyNotices(HashMap<VenueId, [SenderQueue; VENUE_COMMITTEE_SIZE]>);

impl EarlyNotices {
    pub fn insert_notice(&mut self, now_ms: u64, notice: Notice) {
        let queue = &mut self.0.entry(notice.certificate.venue).or_default()[notice.sender_index];
        let byte_count = count_bytes(&(&notice.certificate, &notice.sealed));
        queue.arrivals.push_back((now_ms, notice.get_trade_digest(), byte_count));
        queue.byte_count += byte_count;
        queue.notices.insert(notice.get_trade_digest(), notice);
        while let Some(&(arrival_ms, trade_digest, byte_count)) = queue.arrivals.front()
            && (queue.byte_count > MAX_BYTES_PER_SENDER || arrival_ms + RETENTION_MS < now_ms)
        {
            queue.arrivals.pop_front();
            queue.byte_count -= byte_count;
            queue.notices.remove(&trade_digest);
        }
    }

    pub fn take_notices(&mut self, venue: VenueId, trade_digest: &Digest) -> Vec<Notice> {
        let queues = self.0.get_mut(&venue).into_iter().flatten();
        queues.filter_map(|queue| queue.notices.remove(trade_digest)).collect()
    }
}

/// Returns those of `candidates` whose decision is certified.
pub(super) fn verify_notices(
    configuration: &Configuration,
    mut candidates: Vec<(Nullifier, Notice)>,
    rng: &mut ChaCha12Rng,
) -> Vec<(Nullifier, Notice)> {
    let mut certificates: Vec<_> = candidates.iter().map(|(_, notice)| &notice.certificate).collect();
    certificates.sort_by_key(|certificate| certificate.root);
    certificates.dedup();
    let results = verify_each(&certificates, |group| {
        let mut batch = SignatureBatch::new();
        group
            .iter()
            .try_for_each(|certificate| certificate.add_signatures(configuration, &mut batch))
            .map_err(drop)?;
        batch.verify(rng).map_err(drop)
    });
    let valid_certificates: HashMap<_, _> = (certificates.into_iter().zip(results))
        .filter(|(_, result)| result.is_ok())
        .map(|(certificate, _)| ((certificate.venue, Some(certificate.root)), certificate.clone()))
        .collect();
    candidates.retain_mut(|(_, notice)| {
        let valid =
            valid_certificates.get(&(notice.certificate.venue, notice.sealed.decision.compute_root()));
        valid.map(|certificate| notice.certificate = certificate.clone()).is_some()
    });
    candidates
}
