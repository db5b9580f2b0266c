//! Compact storage of the witnesses behind a venue's claims.
//!
//! Few claims are ever challenged, so only leaves and openings are kept. Commitments and Merkle paths are
//! recomputed for a challenged claim, which also checks the witness against its certificate.

use std::{
    borrow::Borrow,
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use vireo_crypto::{Digest, MerkleTree, Opening};
use vireo_market::{messages::CertifiedBatch, select_winners};
use vireo_protocol::{Decision, DecisionCertificate, Nullifier, ProvedDecision, Ranking, Side};

use crate::{CertifiedDecision, Defence, RankingWitness, derive_trades};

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
    /// The range in [`DefenceBatch::scores`] of the winner and then the rivals.
    score_range: Range<u32>,
    side: Side,
}

/// What a node keeps of one certified batch in order to defend its claims.
pub struct DefenceBatch {
    pub(super) certificate: Arc<DecisionCertificate>,
    leaves: Box<[Digest]>,
    entries: Box<[Entry]>,
    scores: Box<[Opening]>,
    /// The ledger time from which no trade of this batch can become a claim.
    expiry_ms: u64,
}

impl DefenceBatch {
    /// `leaves` are the decisions under `certificate.root` in order, each with its witness if its order allows a
    /// claim. `expiry_ms` is the ledger time from which none can become a claim.
    pub fn new<'a, W: Borrow<RankingWitness>>(
        certificate: Arc<DecisionCertificate>,
        leaves: impl IntoIterator<Item = (&'a Decision, Option<W>)>,
        expiry_ms: u64,
    ) -> Self {
        let (mut digests, mut entries, mut scores) = (Vec::new(), Vec::new(), Vec::new());
        for (leaf_index, (decision, witness)) in (0..).zip(leaves) {
            digests.push(decision.compute_digest());
            let Some(witness) = witness.as_ref().map(W::borrow) else { continue };
            let start = scores.len() as u32;
            scores.push(witness.winner);
            scores.extend(&witness.rivals);
            entries.push(Entry {
                trade_key: get_trade_key(&decision.trade_digest),
                leaf_index,
                score_range: start..scores.len() as u32,
                side: witness.side,
            });
        }
        Self {
            certificate,
            leaves: digests.into(),
            entries: entries.into(),
            scores: scores.into(),
            expiry_ms,
        }
    }

    /// Derives the witnesses from the auctions of `batch`, which need not be verified.
    pub fn from_certified(batch: &CertifiedBatch) -> Self {
        let outcomes = select_winners(&Vec::from_iter(&batch.auctions));
        let trades = derive_trades(&Vec::from_iter(outcomes.iter().flatten())).into_iter().flatten();
        let witnesses =
            trades.map(|derived| derived.trade.order.body.is_claim_allowed.then_some(derived.witness));
        let leaves = batch.decisions.iter().zip(witnesses);
        let expiry_ms =
            batch.auctions.iter().map(|auction| auction.order.get_authorization().expiry_ms).max();
        Self::new(Arc::new(batch.certificate.clone()), leaves, expiry_ms.unwrap_or(0))
    }

    pub(super) fn build_tree(&self) -> MerkleTree {
        MerkleTree::new(self.leaves.to_vec())
    }

    fn list_trade_keys(&self) -> impl Iterator<Item = TradeKey> {
        self.entries.iter().map(|entry| entry.trade_key)
    }

    fn get_item_count(&self) -> usize {
        self.leaves.len() + self.scores.len()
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

    /// Returns `None` unless the openings and `trade_digest` give the stored leaf. `tree` is that of the batch.
    pub fn restore_defence(
        &self,
        claim: Nullifier,
        trade_digest: Digest,
        tree: &MerkleTree,
    ) -> Option<Defence> {
        let Entry { leaf_index, score_range, side, .. } = self.get_entry();
        let (winner, rivals) =
            self.batch.scores[score_range.start as usize..score_range.end as usize].split_first()?;
        let decision = Decision {
            trade_digest,
            ranking: Ranking { side: *side, winner: winner.commit() },
            rivals: rivals.iter().map(Opening::commit).collect(),
        };
        (decision.compute_digest() == self.batch.leaves[*leaf_index as usize]).then(|| Defence {
            claim,
            decision: CertifiedDecision {
                proved: ProvedDecision { decision, path: tree.create_path(*leaf_index as usize) },
                certificate: self.batch.certificate.clone(),
            },
            witness: RankingWitness { side: *side, winner: *winner, rivals: rivals.to_vec() },
        })
    }
}

#[derive(Default)]
pub(super) struct WitnessStore {
    batches: BTreeMap<u32, Arc<DefenceBatch>>,
    /// (trade, batch id, entry index). A trade that was decided twice has several entries.
    trades: BTreeSet<(TradeKey, u32, u32)>,
    /// (expiry, batch id)
    expiries: BTreeSet<(u64, u32)>,
    verified_roots: BTreeMap<Digest, u32>,
    next_batch_id: u32,
    item_count: usize,
}

impl WitnessStore {
    pub fn get_witness_count(&self) -> usize {
        self.trades.len()
    }

    /// It never evicts, since any certified trade may be a live claim. The signers enforce the bound instead.
    pub fn insert_verified(&mut self, batch: DefenceBatch) -> Vec<TradeKey> {
        if batch.entries.is_empty() || self.verified_roots.contains_key(&batch.certificate.root) {
            return Vec::new();
        }
        self.verified_roots.insert(batch.certificate.root, self.next_batch_id);
        let entries = batch.list_trade_keys().zip(0..).collect();
        self.insert_entries(batch, entries)
    }

    pub fn get_used_percent(&self) -> usize {
        self.item_count * 100 / MAX_STORED_ITEMS
    }

    /// Uses only the first quarter of the bound, and only for trades without a witness, so that it displaces no valid one.
    pub fn insert_unverified(&mut self, batch: DefenceBatch) -> Vec<TradeKey> {
        let is_new = |(key, _): &(TradeKey, u32)| self.trades.range(get_trade_range(*key)).next().is_none();
        let entries: Vec<_> = batch.list_trade_keys().zip(0..).filter(is_new).collect();
        if entries.is_empty() || self.item_count + batch.get_item_count() > MAX_STORED_ITEMS / 4 {
            return Vec::new();
        }
        self.insert_entries(batch, entries)
    }

    /// Indexes the given entries of `batch`, and returns their keys.
    fn insert_entries(&mut self, batch: DefenceBatch, entries: Vec<(TradeKey, u32)>) -> Vec<TradeKey> {
        let batch_id = self.next_batch_id;
        self.next_batch_id = batch_id.wrapping_add(1);
        self.trades.extend(entries.iter().map(|&(key, index)| (key, batch_id, index)));
        self.expiries.insert((batch.expiry_ms, batch_id));
        self.item_count += batch.get_item_count();
        self.batches.insert(batch_id, Arc::new(batch));
        entries.into_iter().map(|(key, _)| key).collect()
    }

    pub fn find_certificate(&self, root: &Digest) -> Option<&DecisionCertificate> {
        Some(&self.batches[self.verified_roots.get(root)?].certificate)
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
        if self.verified_roots.get(&batch.certificate.root) == Some(&batch_id) {
            self.verified_roots.remove(&batch.certificate.root);
        }
        for (key, index) in batch.list_trade_keys().zip(0..) {
            self.trades.remove(&(key, batch_id, index));
        }
    }
}
