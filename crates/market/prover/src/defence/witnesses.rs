//! Compact storage of the witnesses behind a venue's claims.
//!
//! Few claims are ever challenged, so only leaves and encoded openings are kept. Commitments and Merkle paths are
//! recomputed for a challenged claim, which also checks the witness against its certificate.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use vireo_crypto::{Digest, MerkleTree, Opening};
use vireo_protocol::{Decision, DecisionCertificate, Side, compute_decision_digests};

use crate::{Manifest, RankingWitness, build_batch_tree};

/// The length of an encoded [`Opening`].
const OPENING_BYTES: usize = 48;
/// The bound on a node's stored leaves and openings: about 128 MiB, or 600,000 auctions of three quotes.
const MAX_STORED_ITEMS: usize = 2_400_000;

/// The first bytes of a trade digest. A collision only adds a candidate that fails its check.
pub(super) type TradeKey = u64;

pub(super) fn get_trade_key(trade_digest: &Digest) -> TradeKey {
    u64::from_le_bytes(std::array::from_fn(|index| trade_digest.0[index]))
}

fn get_trade_range(key: TradeKey) -> RangeInclusive<(TradeKey, u32, u32)> {
    (key, 0, 0)..=(key, u32::MAX, u32::MAX)
}

struct Entry {
    trade_key: TradeKey,
    leaf_index: u32,
    /// The range of openings in [`DefenceBatch::scores`] of the winner and then the rivals.
    score_range: Range<u32>,
    side: Side,
}

/// What a node keeps of one certified batch in order to defend its claims.
pub struct DefenceBatch {
    pub(super) certificate: Arc<DecisionCertificate>,
    decision_digests: Box<[Digest]>,
    seal: Option<Digest>,
    entries: Box<[Entry]>,
    scores: Box<[u8]>,
    /// The ledger time from which no trade of this batch can become a claim.
    expiry_ms: u64,
}

/// Each of `claims` is the trade digest, the side and the rival count of one leaf, if its order allows a claim.
fn create_entries(claims: impl Iterator<Item = Option<(Digest, Side, usize)>>) -> Box<[Entry]> {
    let mut score_range = 0..0;
    let create_entry = |(leaf_index, claim): (u32, Option<(Digest, Side, usize)>)| {
        let (trade_digest, side, rival_count) = claim?;
        score_range = score_range.end..score_range.end + 1 + rival_count as u32;
        Some(Entry {
            trade_key: get_trade_key(&trade_digest),
            leaf_index,
            score_range: score_range.clone(),
            side,
        })
    };
    (0..).zip(claims).filter_map(create_entry).collect()
}

impl DefenceBatch {
    /// `decisions` and `seal` are the leaves under `certificate.root`. Each decision has its witness if its order
    /// allows a claim. `expiry_ms` is the ledger time from which none can become a claim.
    pub fn new<'a>(
        certificate: Arc<DecisionCertificate>,
        decisions: impl IntoIterator<Item = (&'a Decision, Option<&'a RankingWitness>), IntoIter: Clone>,
        seal: Option<Digest>,
        expiry_ms: u64,
    ) -> Self {
        let (decisions, mut scores) = (decisions.into_iter(), Vec::new());
        let decision_digests =
            compute_decision_digests(decisions.clone().map(|(decision, _)| decision)).into();
        let entries = create_entries(decisions.map(|(decision, witness)| {
            let witness = witness.inspect(|witness| witness.encode_scores(&mut scores))?;
            Some((decision.trade_digest, witness.side, witness.rivals.len()))
        }));
        Self { certificate, decision_digests, seal, entries, scores: scores.into(), expiry_ms }
    }

    /// `certificate` must cover `manifest`, whose digest is `seal`.
    pub fn from_manifest(certificate: Arc<DecisionCertificate>, manifest: &Manifest, seal: Digest) -> Self {
        Self {
            certificate,
            decision_digests: manifest.list_decision_digests().into(),
            seal: Some(seal),
            entries: create_entries(manifest.trades.iter().map(|trade| {
                trade.is_claim_allowed.then_some((trade.trade_digest, trade.side, trade.rival_count.into()))
            })),
            scores: manifest.scores[..].into(),
            expiry_ms: manifest.trades.iter().map(|trade| trade.expiry_ms).max().unwrap_or(0),
        }
    }

    pub(super) fn build_tree(&self) -> MerkleTree {
        build_batch_tree(self.decision_digests.to_vec(), self.seal)
    }

    fn list_trade_keys(&self) -> impl Iterator<Item = TradeKey> {
        self.entries.iter().map(|entry| entry.trade_key)
    }

    fn get_item_count(&self) -> usize {
        self.decision_digests.len() + self.scores.len() / OPENING_BYTES
    }
}

/// One stored witness that may defend a trade.
#[derive(Clone)]
pub(super) struct StoredWitness {
    pub batch_id: u32,
    pub batch: Arc<DefenceBatch>,
    entry_index: u32,
}

impl StoredWitness {
    fn get_entry(&self) -> &Entry {
        &self.batch.entries[self.entry_index as usize]
    }

    pub fn get_quote_count(&self) -> usize {
        self.get_entry().score_range.len()
    }

    pub fn get_side(&self) -> Side {
        self.get_entry().side
    }

    /// Returns the index and the digest of the decision.
    pub fn get_leaf(&self) -> (usize, Digest) {
        let index = self.get_entry().leaf_index as usize;
        (index, self.batch.decision_digests[index])
    }

    /// Returns the winner's opening and then the rivals'.
    pub fn decode_scores(&self) -> Option<Vec<Opening>> {
        let Range { start, end } = self.get_entry().score_range;
        let encodings = self.batch.scores.as_chunks::<OPENING_BYTES>().0.get(start as usize..end as usize)?;
        encodings.iter().map(|bytes| borsh::from_slice(bytes).ok()).collect()
    }
}

#[derive(Default)]
pub(super) struct WitnessStore {
    batches: BTreeMap<u32, Arc<DefenceBatch>>,
    /// (trade, batch id, entry index). A trade that was decided twice has several entries.
    trades: BTreeSet<(TradeKey, u32, u32)>,
    /// (expiry, batch id)
    expiries: BTreeSet<(u64, u32)>,
    roots: BTreeMap<Digest, u32>,
    next_batch_id: u32,
    item_count: usize,
}

impl WitnessStore {
    pub fn get_witness_count(&self) -> usize {
        self.trades.len()
    }

    /// It never evicts, since any certified trade may be a live claim. The signers enforce the bound instead.
    ///
    /// Returns the keys of the batch's claims, or none if the store has the same root under as late a revision.
    pub fn insert_batch(&mut self, batch: DefenceBatch) -> Vec<TradeKey> {
        let DecisionCertificate { root, revision, .. } = *batch.certificate;
        if batch.entries.is_empty()
            || self.find_certificate(&root).is_some_and(|held| held.revision >= revision)
        {
            return Vec::new();
        }
        let (batch_id, keys) = (self.next_batch_id, Vec::from_iter(batch.list_trade_keys()));
        self.next_batch_id = batch_id.wrapping_add(1);
        if let Some(&replaced_id) = self.roots.get(&root) {
            self.remove_batch(replaced_id);
        }
        self.roots.insert(root, batch_id);
        self.trades.extend(keys.iter().zip(0..).map(|(&key, index)| (key, batch_id, index)));
        self.expiries.insert((batch.expiry_ms, batch_id));
        self.item_count += batch.get_item_count();
        self.batches.insert(batch_id, Arc::new(batch));
        keys
    }

    pub fn get_used_percent(&self) -> usize {
        self.item_count * 100 / MAX_STORED_ITEMS
    }

    pub fn find_certificate(&self, root: &Digest) -> Option<&DecisionCertificate> {
        Some(&self.batches[self.roots.get(root)?].certificate)
    }

    pub fn list_witnesses(&self, key: TradeKey) -> Vec<StoredWitness> {
        (self.trades.range(get_trade_range(key)))
            .map(|&(_, batch_id, entry_index)| StoredWitness {
                batch_id,
                batch: self.batches[&batch_id].clone(),
                entry_index,
            })
            .collect()
    }

    /// Removes every batch whose authorizations expire at or before `ledger_time_ms`.
    pub fn remove_expired(&mut self, ledger_time_ms: u64) {
        while let Some(&(expiry_ms, batch_id)) = self.expiries.first()
            && expiry_ms <= ledger_time_ms
        {
            self.expiries.pop_first();
            self.remove_batch(batch_id);
        }
    }

    fn remove_batch(&mut self, batch_id: u32) {
        let Some(batch) = self.batches.remove(&batch_id) else { return };
        self.item_count -= batch.get_item_count();
        self.roots.remove(&batch.certificate.root);
        for (key, index) in batch.list_trade_keys().zip(0..) {
            self.trades.remove(&(key, batch_id, index));
        }
    }
}
