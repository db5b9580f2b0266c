//! Asks settlement nodes whether clients' notes are unspent.
//!
//! One node's word that they are suffices, since the ledger checks them again. That a note is missing ends an order
//! without a trade, so it takes a quorum, which includes a correct node that has executed any certified block.

use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry};

use rand::RngExt;
use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::{
    Nullifier,
    limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_QUORUM},
    rpc::{LedgerRequest, MAX_NOTES_PER_QUERY, Query, ReadRequest, ReadResult},
    wire::Outbox,
};

use crate::note_source::NoteSource;

/// The ledger client's request ids are lower.
pub(crate) const MIN_REQUEST_ID: u64 = 3 << 62;
/// How long beyond twice the last latency the preferred node has before all nodes are asked.
const WIDEN_TIMEOUT_MS: u64 = 50;
const RETRY_INTERVAL_MS: u64 = 250;
/// The least time between two polls of all nodes for missing notes.
const POLL_INTERVAL_MS: u64 = 50;
/// The answers to an older poll are ignored.
const MAX_OPEN_POLLS: usize = 32;

/// The digest of an order, and the id of one of its input notes.
pub(crate) type OrderNote = (Digest, Nullifier);
/// The digest of an order, and the ids of all its input notes.
pub(crate) type OrderInputs = (Digest, Vec<Nullifier>);

pub(crate) enum NoteUpdate {
    /// One node has all the notes of the order.
    Unspent(Digest),
    /// One node lacks the note.
    Suspected(OrderNote),
    /// A quorum lacks the note.
    Missing(OrderNote),
}

/// A read of all the notes of some orders, which the first answer ends.
struct Lookup {
    orders: Vec<OrderInputs>,
    started_ms: u64,
    due_ms: u64,
    /// The node that is asked first.
    first_index: usize,
    send_count: u32,
}

/// Each mask has a bit for each settlement node that has given that answer.
#[derive(Default)]
struct Tally {
    missing_mask: u16,
    unspent_mask: u16,
}

impl Tally {
    fn is_missing(&self) -> Option<bool> {
        if self.missing_mask.count_ones() as usize >= SETTLEMENT_QUORUM {
            Some(true)
        } else {
            (self.unspent_mask.count_ones() as usize > SETTLEMENT_FAULT_BOUND).then_some(false)
        }
    }
}

pub(crate) struct NoteReads {
    lookups: BTreeMap<u64, Lookup>,
    source: NoteSource,
    tallies: BTreeMap<OrderNote, Tally>,
    /// When each tally is forgotten, oldest first.
    tally_expiries: VecDeque<(u64, OrderNote)>,
    undecided_notes: BTreeSet<OrderNote>,
    polls: BTreeMap<u64, Vec<OrderNote>>,
    polled_ms: u64,
    next_poll_ms: u64,
    retention_ms: u64,
    next_request_id: u64,
}

impl NoteReads {
    pub fn new(retention_ms: u64, rng: &mut impl RngExt) -> Self {
        Self {
            lookups: BTreeMap::new(),
            source: NoteSource::new(rng),
            tallies: BTreeMap::new(),
            tally_expiries: VecDeque::new(),
            undecided_notes: BTreeSet::new(),
            polls: BTreeMap::new(),
            polled_ms: 0,
            next_poll_ms: 0,
            retention_ms,
            // A random first id keeps a response to an earlier process from matching a request of this one.
            next_request_id: MIN_REQUEST_ID + (rng.random::<u64>() >> 3),
        }
    }

    pub fn start_lookups(&mut self, now_ms: u64, orders: Vec<OrderInputs>) {
        let mut free_count = 0;
        for order in orders {
            if order.1.len() >= free_count {
                self.next_request_id += 1;
                free_count = MAX_NOTES_PER_QUERY;
            }
            free_count = free_count.saturating_sub(order.1.len());
            let lookup = Lookup {
                orders: Vec::new(),
                started_ms: now_ms,
                due_ms: now_ms,
                first_index: self.source.get_preferred_index(),
                send_count: 0,
            };
            self.lookups.entry(self.next_request_id).or_insert(lookup).orders.push(order);
        }
    }

    /// Starts to ask all nodes for `note`. Returns `false` if that has been started before.
    pub fn start_tally(&mut self, now_ms: u64, note: OrderNote) -> bool {
        let Entry::Vacant(entry) = self.tallies.entry(note) else { return false };
        entry.insert(Tally::default());
        self.tally_expiries.push_back((now_ms.saturating_add(self.retention_ms), note));
        self.undecided_notes.insert(note);
        self.next_poll_ms = self.polled_ms + POLL_INTERVAL_MS;
        true
    }

    /// Returns `None` until the tally of `note` is decided.
    pub fn is_missing(&self, note: &OrderNote) -> Option<bool> {
        self.tallies.get(note)?.is_missing()
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        let poll_ms = (!self.undecided_notes.is_empty()).then_some(self.next_poll_ms);
        self.lookups.values().map(|lookup| lookup.due_ms).chain(poll_ms).min()
    }

    /// Sends the due requests, which only a node at `min_height` or above answers.
    pub fn send_requests(&mut self, now_ms: u64, nodes: &[PublicKey], min_height: u64, outbox: &mut Outbox) {
        let mut send_query = |request_id, nodes: &[PublicKey], note_ids| {
            let request = ReadRequest {
                request_id,
                min_height,
                max_wait_ms: 0,
                query: Query::Notes(note_ids),
                held_header: None,
            };
            outbox.broadcast(nodes.iter().copied(), &LedgerRequest::Read(request));
        };
        self.lookups.retain(|_, lookup| now_ms - lookup.started_ms < self.retention_ms);
        for (&request_id, lookup) in self.lookups.iter_mut().filter(|(_, lookup)| lookup.due_ms <= now_ms) {
            let (nodes, timeout_ms) = match lookup.send_count {
                0 => (&nodes[lookup.first_index..][..1], WIDEN_TIMEOUT_MS + 2 * self.source.get_latency_ms()),
                _ => (nodes, RETRY_INTERVAL_MS.max(now_ms - lookup.started_ms)),
            };
            (lookup.due_ms, lookup.send_count) = (now_ms + timeout_ms, lookup.send_count + 1);
            send_query(request_id, nodes, lookup.orders.iter().flat_map(|(_, ids)| ids).copied().collect());
        }
        if !self.lookups.is_empty() && self.source.start_due_probe(now_ms, self.next_request_id + 1) {
            self.next_request_id += 1;
            send_query(self.next_request_id, nodes, Vec::new());
        }
        while let Some((_, note)) = self.tally_expiries.pop_front_if(|(expiry_ms, _)| *expiry_ms <= now_ms) {
            self.tallies.remove(&note);
            self.undecided_notes.remove(&note);
        }
        if !self.undecided_notes.is_empty() && self.next_poll_ms <= now_ms {
            let notes: Vec<_> = self.undecided_notes.iter().copied().take(MAX_NOTES_PER_QUERY).collect();
            self.next_request_id += 1;
            send_query(self.next_request_id, nodes, notes.iter().map(|(_, id)| *id).collect());
            self.polls.insert(self.next_request_id, notes);
            if self.polls.len() > MAX_OPEN_POLLS {
                self.polls.pop_first();
            }
            (self.polled_ms, self.next_poll_ms) = (now_ms, now_ms + RETRY_INTERVAL_MS);
        }
    }

    pub fn handle_result(
        &mut self,
        now_ms: u64,
        node_index: usize,
        request_id: u64,
        result: ReadResult,
    ) -> Vec<NoteUpdate> {
        let answers = match result {
            ReadResult::Notes(answers) => {
                self.source.record_answer(now_ms, node_index, request_id);
                answers
            }
            _ => Vec::new(),
        };
        let Entry::Occupied(mut entry) = self.lookups.entry(request_id) else {
            return self.count_answers(now_ms, node_index, request_id, answers);
        };
        let lookup = entry.get_mut();
        if lookup.send_count <= 1 && node_index != lookup.first_index {
            return Vec::new();
        }
        if answers.len() != lookup.orders.iter().map(|(_, ids)| ids.len()).sum::<usize>() {
            if lookup.send_count == 1 {
                lookup.due_ms = now_ms;
            }
            return Vec::new();
        }
        let (lookup, mut answers) = (entry.remove(), answers.into_iter());
        self.source.record_latency(now_ms - lookup.started_ms);
        if lookup.send_count > 1 {
            self.source.replace_node(now_ms, lookup.first_index, node_index);
        }
        let create_update = |(order_digest, mut note_ids): OrderInputs| {
            note_ids.retain(|_| answers.next() == Some(false));
            note_ids
                .first()
                .map_or(NoteUpdate::Unspent(order_digest), |id| NoteUpdate::Suspected((order_digest, *id)))
        };
        lookup.orders.into_iter().map(create_update).collect()
    }

    fn count_answers(
        &mut self,
        now_ms: u64,
        node_index: usize,
        request_id: u64,
        answers: Vec<bool>,
    ) -> Vec<NoteUpdate> {
        let (mut updates, mut is_lookup_refuted) = (Vec::new(), false);
        for (note, is_unspent) in self.polls.get(&request_id).into_iter().flatten().zip(answers) {
            let Some(tally) = self.tallies.get_mut(note).filter(|tally| tally.is_missing().is_none()) else {
                continue;
            };
            *(if is_unspent { &mut tally.unspent_mask } else { &mut tally.missing_mask }) |= 1 << node_index;
            if let Some(is_missing) = tally.is_missing() {
                self.undecided_notes.remove(note);
                updates.extend(is_missing.then_some(NoteUpdate::Missing(*note)));
                is_lookup_refuted |= !is_missing;
            }
        }
        if is_lookup_refuted {
            self.source.replace_node(now_ms, self.source.get_preferred_index(), node_index);
        }
        updates
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::ChaCha12Rng};
    use vireo_protocol::limits::SETTLEMENT_NODE_COUNT;

    use super::*;

    const NEAR_INDEX: usize = 9;
    /// It answers an empty query fastest, and no other.
    const FAULTY_INDEX: usize = 3;

    #[test]
    fn ask_the_nearest_node_that_answers_lookups() {
        let nodes: [_; SETTLEMENT_NODE_COUNT] = std::array::from_fn(|index| PublicKey([index as u8; 32]));
        let mut reads = NoteReads::new(1_000, &mut ChaCha12Rng::seed_from_u64(1));
        let (mut answers, mut latencies_ms) = (BTreeSet::new(), Vec::new());
        for now_ms in 0..20_000 {
            if now_ms % 200 == 0 {
                reads.start_lookups(now_ms, vec![(Digest::default(), vec![Nullifier([1; 32])])]);
            }
            let mut outbox = Outbox::default();
            reads.send_requests(now_ms, &nodes, 0, &mut outbox);
            for envelope in outbox.envelopes {
                let Ok(LedgerRequest::Read(ReadRequest { request_id, query: Query::Notes(ids), .. })) =
                    envelope.decode()
                else {
                    panic!("only notes are read");
                };
                let index = usize::from(envelope.peer.0[0]);
                let latency_ms = match index {
                    FAULTY_INDEX if ids.is_empty() => 1,
                    FAULTY_INDEX => continue,
                    NEAR_INDEX => 2,
                    _ => 30,
                };
                answers.insert((now_ms + latency_ms, index, request_id, ids.len()));
            }
            for (_, index, request_id, count) in answers.extract_if(.., |(due_ms, ..)| *due_ms == now_ms) {
                let updates =
                    reads.handle_result(now_ms, index, request_id, ReadResult::Notes(vec![true; count]));
                latencies_ms.extend(updates.iter().map(|_| now_ms % 200));
            }
        }
        assert_eq!((latencies_ms[0], &latencies_ms[3..]), (30, &[2; 97][..]));
    }
}
