//! The batches that a member has signed, in memory and as log entries.

use std::{
    collections::{BTreeSet, VecDeque},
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
    encoded_trades::{EncodedTrades, TradeHeader},
};

/// Bounds what a coordinator that withholds certificates can make a member store.
const MAX_UNCERTIFIED_TRADES_PER_COORDINATOR: usize = 32_768;
/// Bounds the encoded auctions and sealed batches that are kept for sending a certified batch again.
const MAX_RESENDABLE_BYTES: usize = 32 << 20;

pub(crate) struct SignedBatch {
    pub coordinator: MemberIndex,
    /// It is unique in the store, and grows with each batch.
    id: u64,
    pub trades: EncodedTrades,
    /// Built at the first notice, and dropped with `sealed`.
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
        self.tree.get_or_init(|| match &self.sealed {
            Some(sealed) => sealed.build_tree(),
            None => build_decision_tree(&Vec::from_iter(self.trades.list_trades()), self.seal),
        })
    }

    /// Returns the ledger time from which no trade of the batch can be executed.
    pub fn get_expiry_ms(&self) -> u64 {
        self.trades.list_headers().map(|trade| trade.expiry_ms).max().unwrap_or(0)
    }

    /// Returns the ledger time after which no claim of the batch can be open.
    pub fn get_retention_ms(&self, parameters: &Parameters) -> u64 {
        self.get_expiry_ms().saturating_add(parameters.get_max_claim_lifetime_ms())
    }
}

/// The first bytes of a key, the id of a batch, and the index of a trade with that key.
type Position = (u64, u64, u16);

fn get_key_prefix(key: &Digest) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| key.0[index]))
}

fn list_batch_positions(batch: &SignedBatch) -> impl Iterator<Item = Position> {
    batch.trades.list_headers().zip(0..).flat_map(|(trade, index)| {
        [trade.order_digest, trade.trade_digest].map(|key| (get_key_prefix(&key), batch.id, index))
    })
}

pub(crate) struct Store {
    parameters: Parameters,
    batches: HashMap<Digest, SignedBatch>,
    /// By batch id.
    roots: HashMap<u64, Digest>,
    next_batch_id: u64,
    /// Each trade under its two keys: its order digest and its trade digest.
    positions: BTreeSet<Position>,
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
            roots: HashMap::default(),
            next_batch_id: 0,
            positions: BTreeSet::new(),
            expiries: BTreeSet::new(),
            resendable: VecDeque::new(),
            resendable_byte_count: 0,
            uncertified_counts: Default::default(),
        }
    }

    pub fn get_trade_count(&self) -> usize {
        self.batches.values().map(|batch| batch.trades.len()).sum()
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
        self.list_positions(order_digest).find_map(|(root, index, _)| self.batches[&root].auctions.get(index))
    }

    pub fn has_capacity(&self, coordinator: MemberIndex) -> bool {
        self.uncertified_counts[usize::from(coordinator)] < MAX_UNCERTIFIED_TRADES_PER_COORDINATOR
    }

    /// Returns the roots of the batches that hold a trade with the order digest or trade digest `key`.
    pub fn list_roots(&self, key: Digest) -> impl Iterator<Item = Digest> {
        self.list_positions(key).map(|(root, ..)| root)
    }

    /// Returns the roots of the batches that hold `trade_digest`. An order digest matches nothing, since every dealer
    /// that was asked knows it, and must not learn whether the order has a trade.
    pub fn list_trade_roots(&self, trade_digest: Digest) -> impl Iterator<Item = Digest> {
        self.list_positions(trade_digest)
            .filter_map(move |(root, _, trade)| (trade.trade_digest == trade_digest).then_some(root))
    }

    pub fn list_trades(&self, order_digest: Digest) -> impl Iterator<Item = TradeRecord> {
        self.list_positions(order_digest)
            .map(|(root, index, _)| self.batches[&root].trades.decode_trade(index))
    }

    /// Returns the root, the index and the header of each trade with `key`, oldest first.
    fn list_positions(&self, key: Digest) -> impl Iterator<Item = (Digest, usize, TradeHeader)> {
        let prefix = get_key_prefix(&key);
        self.positions.range((prefix, 0, 0)..=(prefix, u64::MAX, u16::MAX)).filter_map(
            move |&(_, batch_id, index)| {
                let (root, index) = (self.roots[&batch_id], usize::from(index));
                let trade = self.batches[&root].trades.decode_header(index);
                [trade.order_digest, trade.trade_digest].contains(&key).then_some((root, index, trade))
            },
        )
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
        trades: &[TradeRecord],
        seal: Option<Digest>,
    ) -> &mut SignedBatch {
        self.uncertified_counts[usize::from(coordinator)] += trades.len();
        let batch = SignedBatch {
            coordinator,
            id: self.next_batch_id,
            trades: EncodedTrades::new(trades),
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
        self.next_batch_id += 1;
        self.roots.insert(batch.id, root);
        self.positions.extend(list_batch_positions(&batch));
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
                (batch.auctions, batch.sealed, batch.tree) = Default::default();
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
            self.roots.remove(&batch.id);
            list_batch_positions(&batch).for_each(|position| _ = self.positions.remove(&position));
        }
    }
}
