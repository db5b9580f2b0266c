//! The batches that a member has signed, in memory and as log entries.

use std::{
    collections::{BTreeSet, VecDeque, hash_map::Entry},
    sync::{Arc, OnceLock},
};

use foldhash::HashMap;
use vireo_crypto::{Digest, MerkleTree};
use vireo_market::Auction;
use vireo_protocol::{DecisionCertificate, Parameters, limits::VENUE_COMMITTEE_SIZE};
use vireo_prover::SealedBatch;

use crate::{
    batch::{TradeRecord, build_decision_tree},
    book::count_bytes,
    committee::{MemberIndex, Signatures},
};

/// Bounds what a coordinator that withholds certificates can make a member store.
const MAX_UNCERTIFIED_TRADES_PER_COORDINATOR: usize = 32_768;
/// Bounds the encoded auctions and sealed batches that are kept for sending a certified batch again.
const MAX_RESENDABLE_BYTES: usize = 32 << 20;

pub(crate) struct SignedBatch {
    pub coordinator: MemberIndex,
    pub trades: Arc<[TradeRecord]>,
    /// Built at the first notice.
    tree: OnceLock<MerkleTree>,
    /// The auction behind each trade. Empty for a certified, old or recovered batch.
    pub auctions: Vec<Arc<Auction>>,
    /// `None` for an old or recovered batch.
    pub sealed: Option<SealedBatch>,
    /// The last leaf under the root. A batch that release 0.1 signed has none.
    pub seal: Option<Digest>,
    pub certificate: Option<Arc<DecisionCertificate>>,
    /// When this member obtained the certificate.
    pub certified_ms: u64,
    /// When this member last asked for the certificate.
    pub requested_ms: Option<u64>,
    /// The proposals to endorse once the batch is on disk, as (coordinator, batch id). `None` from then on.
    pub sync_waiters: Option<BTreeSet<(MemberIndex, u64)>>,
    /// Signatures for assembling a certificate that no member holds.
    pub signatures: Signatures,
}

impl SignedBatch {
    pub fn get_tree(&self) -> &MerkleTree {
        self.tree.get_or_init(|| build_decision_tree(&self.trades, self.seal))
    }

    /// Returns the ledger time from which no trade of the batch can be executed.
    pub fn get_expiry_ms(&self) -> u64 {
        self.trades.iter().map(|trade| trade.expiry_ms).max().unwrap_or(0)
    }

    /// Returns the ledger time after which no claim of the batch can be open.
    pub fn get_retention_ms(&self, parameters: &Parameters) -> u64 {
        self.get_expiry_ms().saturating_add(parameters.get_max_claim_lifetime_ms())
    }
}

/// Returns each key of `trades` with the index of its trade.
fn list_keys(trades: &[TradeRecord]) -> impl Iterator<Item = (Digest, u16)> {
    (trades.iter().zip(0..))
        .flat_map(|(trade, index)| [(trade.order_digest, index), (trade.decision.trade_digest, index)])
}

pub(crate) struct Store {
    parameters: Parameters,
    batches: HashMap<Digest, SignedBatch>,
    /// The root and index of a trade under each of its two keys: its order digest and its trade digest.
    positions: HashMap<Digest, (Digest, u16)>,
    /// (key, root, index) of a trade whose key was already in `positions`.
    further_positions: BTreeSet<(Digest, Digest, u16)>,
    /// (ledger time after which the batch leaves memory, root)
    expiries: BTreeSet<(u64, Digest)>,
    /// (local time at which the auctions are dropped, root, encoded bytes), oldest first.
    resendable: VecDeque<(u64, Digest, usize)>,
    resendable_byte_count: usize,
    uncertified_counts: [usize; VENUE_COMMITTEE_SIZE],
}

impl Store {
    pub fn new(parameters: Parameters) -> Self {
        Self {
            parameters,
            batches: HashMap::default(),
            positions: HashMap::default(),
            further_positions: BTreeSet::new(),
            expiries: BTreeSet::new(),
            resendable: VecDeque::new(),
            resendable_byte_count: 0,
            uncertified_counts: Default::default(),
        }
    }

    pub fn get_trade_count(&self) -> usize {
        (self.positions.len() + self.further_positions.len()) / 2
    }

    pub fn get(&self, root: &Digest) -> Option<&SignedBatch> {
        self.batches.get(root)
    }

    pub fn get_mut(&mut self, root: &Digest) -> Option<&mut SignedBatch> {
        self.batches.get_mut(root)
    }

    pub fn is_uncertified(&self, root: &Digest) -> bool {
        self.get(root).is_some_and(|batch| batch.certificate.is_none())
    }

    /// Returns the auction behind a recent decision that this member has signed for the order.
    pub fn find_auction(&self, order_digest: Digest) -> Option<&Arc<Auction>> {
        self.list_positions(order_digest)
            .find_map(|(root, index)| self.batches[&root].auctions.get(usize::from(index)))
    }

    pub fn has_capacity(&self, coordinator: MemberIndex) -> bool {
        self.uncertified_counts[usize::from(coordinator)] < MAX_UNCERTIFIED_TRADES_PER_COORDINATOR
    }

    /// Returns the roots of the batches that hold a trade with the order digest or trade digest `key`.
    pub fn list_roots(&self, key: Digest) -> impl Iterator<Item = Digest> {
        self.list_positions(key).map(|(root, _)| root)
    }

    /// Returns the roots of the batches that hold `trade_digest`. An order digest matches nothing, since every dealer
    /// that was asked knows it, and must not learn whether the order has a trade.
    pub fn list_trade_roots(&self, trade_digest: Digest) -> impl Iterator<Item = Digest> {
        self.list_positions(trade_digest).filter_map(move |(root, index)| {
            let trade = &self.batches[&root].trades[usize::from(index)];
            (trade.decision.trade_digest == trade_digest).then_some(root)
        })
    }

    pub fn list_trades(&self, order_digest: Digest) -> impl Iterator<Item = &TradeRecord> {
        self.list_positions(order_digest).map(|(root, index)| &self.batches[&root].trades[usize::from(index)])
    }

    fn list_positions(&self, key: Digest) -> impl Iterator<Item = (Digest, u16)> {
        let further =
            self.further_positions.range((key, Digest([0; 32]), 0)..=(key, Digest([u8::MAX; 32]), u16::MAX));
        self.positions.get(&key).copied().into_iter().chain(further.map(|&(_, root, index)| (root, index)))
    }

    /// Returns the certified batches that hold a trade with the order digest or trade digest `key`, each with its certificate.
    pub fn list_certified(&self, key: Digest) -> impl Iterator<Item = (&SignedBatch, &DecisionCertificate)> {
        let batches = self.list_roots(key).map(|root| &self.batches[&root]);
        batches.filter_map(|batch| Some((batch, batch.certificate.as_deref()?)))
    }

    /// Returns the root of a certified batch with the order's trade that this member can send again.
    pub fn find_resendable_root(&self, order_digest: Digest) -> Option<Digest> {
        let mut batches = self.list_certified(order_digest);
        batches.find(|(batch, _)| batch.sealed.is_some()).map(|(_, certificate)| certificate.root)
    }

    /// Adds a batch that is not in the store, as if it were on disk.
    pub fn insert(
        &mut self,
        root: Digest,
        coordinator: MemberIndex,
        trades: Arc<[TradeRecord]>,
        seal: Option<Digest>,
    ) -> &mut SignedBatch {
        for (key, index) in list_keys(&trades) {
            match self.positions.entry(key) {
                Entry::Vacant(entry) => _ = entry.insert((root, index)),
                Entry::Occupied(_) => _ = self.further_positions.insert((key, root, index)),
            }
        }
        self.uncertified_counts[usize::from(coordinator)] += trades.len();
        let batch = SignedBatch {
            coordinator,
            trades,
            tree: OnceLock::new(),
            auctions: Vec::new(),
            sealed: None,
            seal,
            certificate: None,
            certified_ms: 0,
            requested_ms: None,
            sync_waiters: None,
            signatures: Signatures::new(),
        };
        self.expiries.insert((batch.get_retention_ms(&self.parameters), root));
        self.batches.entry(root).or_insert(batch)
    }

    /// Keeps the batch's auctions and `sealed` until the local time `expiry_ms`.
    pub fn keep_auctions(
        &mut self,
        root: Digest,
        auctions: Vec<Arc<Auction>>,
        sealed: SealedBatch,
        expiry_ms: u64,
    ) {
        if let Some(batch) = self.batches.get_mut(&root).filter(|batch| batch.sealed.is_none()) {
            let byte_count = count_bytes(&auctions) + sealed.get_byte_count();
            (batch.auctions, batch.sealed) = (auctions, Some(sealed));
            self.resendable.push_back((expiry_ms, root, byte_count));
            self.resendable_byte_count += byte_count;
        }
    }

    /// Attaches a valid certificate. Returns its batch, unless that is unknown or already certified.
    pub fn set_certificate(
        &mut self,
        now_ms: u64,
        certificate: Arc<DecisionCertificate>,
    ) -> Option<&SignedBatch> {
        let root = certificate.root;
        let batch = self.batches.get_mut(&root).filter(|batch| batch.certificate.is_none())?;
        (batch.certificate, batch.certified_ms) = (Some(certificate), now_ms);
        batch.signatures.clear();
        batch.auctions = Vec::new();
        self.uncertified_counts[usize::from(batch.coordinator)] -= batch.trades.len();
        // The defender takes the witnesses, so the batch is needed only while a gateway may challenge.
        self.expiries.remove(&(batch.get_retention_ms(&self.parameters), root));
        self.expiries.insert((
            batch.get_expiry_ms().saturating_add(self.parameters.get_max_challenge_period_ms()),
            root,
        ));
        Some(batch)
    }

    /// Forgets the signatures from which certificates were being assembled.
    pub fn clear_signatures(&mut self) {
        self.batches.values_mut().for_each(|batch| batch.signatures.clear());
    }

    pub fn remove_old_auctions(&mut self, now_ms: u64) {
        while let Some(&(expiry_ms, root, byte_count)) = self.resendable.front()
            && (expiry_ms <= now_ms || self.resendable_byte_count > MAX_RESENDABLE_BYTES)
        {
            self.resendable.pop_front();
            self.resendable_byte_count -= byte_count;
            if let Some(batch) = self.batches.get_mut(&root) {
                (batch.auctions, batch.sealed) = (Vec::new(), None);
            }
        }
    }

    /// Passes each batch that it removes to `visit_batch`, with the ledger time at which it expired.
    pub fn remove_expired(&mut self, ledger_time_ms: u64, mut visit_batch: impl FnMut(&SignedBatch, u64)) {
        while let Some(&(expiry_ms, root)) = self.expiries.first()
            && expiry_ms < ledger_time_ms
        {
            self.expiries.pop_first();
            let batch = self.batches.remove(&root).expect("every expiry has a batch");
            visit_batch(&batch, expiry_ms);
            if batch.certificate.is_none() {
                self.uncertified_counts[usize::from(batch.coordinator)] -= batch.trades.len();
            }
            for (key, index) in list_keys(&batch.trades) {
                if !self.further_positions.remove(&(key, root, index)) {
                    self.positions.remove(&key);
                }
            }
        }
    }
}
