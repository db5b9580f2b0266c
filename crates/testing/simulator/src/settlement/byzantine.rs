//! What a lying settlement node does to the inputs and outputs of its correct replica.

use std::{collections::BTreeSet, sync::Arc};

use rand::{RngExt, rngs::ChaCha8Rng, seq::IndexedRandom};
use vireo_crypto::{Digest, SigningKey};
use vireo_mock_settlement::History;
use vireo_protocol::{
    StateValue,
    rpc::{BlockRecords, Cursor, Query, ReadRequest, ReadResult},
    wire::{Channel, Envelope},
};
use vireo_settlement::{Block, NodeIndex, PeerMessage, ReplicaMessage};

use super::SharedCommittee;
use crate::{
    ByzantineBehavior, Plan,
    directory::{DIRECTORY, get_keys, get_name},
    report::Recorder,
};

pub struct FaultyBehavior {
    behaviors: BTreeSet<ByzantineBehavior>,
    signing_key: &'static SigningKey,
    committee: SharedCommittee,
    recorder: Recorder,
    rng: ChaCha8Rng,
}

impl FaultyBehavior {
    pub fn new(
        index: NodeIndex,
        plan: &Plan,
        committee: SharedCommittee,
        recorder: Recorder,
        rng: ChaCha8Rng,
    ) -> Self {
        let signing_key = &get_keys(get_name(&DIRECTORY.configuration.settlement_nodes[index])).signing_key;
        Self { behaviors: plan.behaviors.clone(), signing_key, committee, recorder, rng }
    }

    /// Decides whether to apply `behavior` now, and counts it if so.
    fn draw_behavior(&mut self, behavior: ByzantineBehavior, probability: f64) -> bool {
        let is_drawn = self.behaviors.contains(&behavior) && self.rng.random_bool(probability);
        if is_drawn {
            self.recorder.record_behavior(behavior);
        }
        is_drawn
    }

    /// Returns a skew that correct voters just accept, or one that they refuse.
    pub fn select_clock_skew_ms(&mut self) -> i64 {
        let skew_ms = *[-60_000, -450, 300, 450, 60_000].choose(&mut self.rng).expect("it is not empty");
        if self.draw_behavior(ByzantineBehavior::ClockSkew, 1.0) { skew_ms } else { 0 }
    }

    /// Returns whether to acknowledge and drop the submission that has just arrived.
    pub fn censor_submission(&mut self) -> bool {
        self.draw_behavior(ByzantineBehavior::Censorship, 1.0)
    }

    /// At times reports all of `note_count` notes as unspent, or all as missing.
    pub fn forge_notes(&mut self, note_count: usize) -> Option<ReadResult> {
        self.draw_behavior(ByzantineBehavior::ForgedRead, 0.8)
            .then(|| ReadResult::Notes(vec![self.rng.random_bool(0.2); note_count]))
    }

    pub fn answer_read(
        &mut self,
        history: &History,
        request: &ReadRequest,
        is_due: bool,
    ) -> Option<ReadResult> {
        if history.get_height() > 1 && self.draw_behavior(ByzantineBehavior::StaleRead, 0.6) {
            let height = self.rng.random_range(1..history.get_height());
            return history.answer_query(&request.query, height, true);
        }
        let mut result = history.answer_read(request, is_due)?;
        match &mut result {
            ReadResult::Records { blocks, counts: Some(state) }
                if !blocks.is_empty() && self.draw_behavior(ByzantineBehavior::ForgedRead, 0.5) =>
            {
                // The node omits every record, and states the counts that agree with that.
                let Query::Records { cursors, .. } = &request.query else {
                    unreachable!("the result has records")
                };
                blocks.clear();
                let create_count = |cursor: &Cursor| {
                    (cursor.sequence > 0).then_some(StateValue::RecordCount(cursor.sequence))
                };
                state.values = cursors.iter().map(create_count).collect();
            }
            ReadResult::Records { blocks, .. } if !blocks.is_empty() => {
                let index = self.rng.random_range(0..blocks.len());
                if self.draw_behavior(ByzantineBehavior::IncompleteRead, 0.4) {
                    blocks.truncate(index);
                } else if blocks[index].records.is_empty() {
                    blocks[index]
                        .withheld
                        .retain(|_| !self.draw_behavior(ByzantineBehavior::IncompleteRead, 0.6));
                } else if self.draw_behavior(ByzantineBehavior::IncompleteRead, 0.6) {
                    let BlockRecords { records, withheld, .. } = &mut blocks[index];
                    let omitted = records.remove(self.rng.random_range(0..records.len())).record;
                    // The node may declare the record as withheld, which leaves no gap in the reader's sequence.
                    if let Query::Records { cursors, .. } = &request.query
                        && self.rng.random()
                    {
                        let positions =
                            omitted.list_positions().map(|(stream, sequence)| Cursor { stream, sequence });
                        withheld.extend(positions.filter(|position| {
                            cursors.iter().any(|cursor| cursor.stream == position.stream)
                        }));
                    }
                } else if self.draw_behavior(ByzantineBehavior::ForgedRead, 0.4) {
                    blocks[index].records[0].record.sequences[0] += 1;
                } else if self.draw_behavior(ByzantineBehavior::ForgedRead, 0.6) {
                    blocks[index].certificate.header.ledger_time_ms += 60_000;
                }
            }
            ReadResult::Records { counts: Some(state), .. } | ReadResult::State(state)
                if self.draw_behavior(ByzantineBehavior::ForgedRead, 0.3) =>
            {
                state.certificate.header.ledger_time_ms += 60_000;
            }
            ReadResult::Records { counts: Some(state), .. } | ReadResult::State(state)
                if self.draw_behavior(ByzantineBehavior::ForgedRead, 0.3) =>
            {
                state.values.fill(None);
            }
            ReadResult::Confirmed(is_confirmed) if self.draw_behavior(ByzantineBehavior::ForgedRead, 1.0) => {
                *is_confirmed ^= true
            }
            ReadResult::Blocks(blocks)
                if !blocks.is_empty() && self.draw_behavior(ByzantineBehavior::IncompleteRead, 0.8) =>
            {
                let index = self.rng.random_range(0..blocks.len());
                if blocks[index].records.pop().is_none() {
                    blocks.remove(index);
                }
            }
            _ => {}
        }
        Some(result)
    }

    /// Alters the broadcasts of the replica, each of which is a run of envelopes with one payload.
    pub fn alter_messages(&mut self, envelopes: &mut [Envelope]) {
        for broadcast in envelopes.chunk_by_mut(|left, right| left.payload == right.payload) {
            if broadcast[0].channel != Channel::SettlementPeer {
                continue;
            }
            match broadcast[0].decode() {
                Ok(PeerMessage::Replica(ReplicaMessage::Proposal(block))) => {
                    self.alter_proposal(&block, broadcast)
                }
                Ok(PeerMessage::Replica(ReplicaMessage::Progress { certified_height, mut signatures }))
                    if !signatures.is_empty()
                        && self.draw_behavior(ByzantineBehavior::FalseHeaderSignature, 0.3) =>
                {
                    signatures[0].1 = self.signing_key.sign(&Digest(self.rng.random()));
                    let certified_height = certified_height + self.rng.random_range(0..100);
                    let message =
                        PeerMessage::Replica(ReplicaMessage::Progress { certified_height, signatures });
                    for envelope in broadcast.iter_mut().filter(|_| self.rng.random_bool(0.2)) {
                        *envelope = Envelope::new(envelope.peer, &message);
                    }
                }
                _ => {}
            }
        }
    }

    fn alter_proposal(&mut self, block: &Block, broadcast: &mut [Envelope]) {
        let mut substitute = block.clone();
        let probability = if self.draw_behavior(ByzantineBehavior::EquivocatingLeader, 0.8) {
            substitute.wall_time_ms += 1;
            match self.rng.random_range(0..8) {
                0 => substitute.submissions.extend(block.submissions.first()),
                1 => {
                    let verification_results = &self.committee.borrow().verification_results;
                    let invalid = verification_results.iter().find(|(_, result)| result.is_err());
                    substitute.submissions.push(invalid.map_or(Digest::default(), |(digest, _)| *digest));
                }
                2 => {
                    substitute.submissions.extend(self.committee.borrow().verification_results.keys().take(2))
                }
                3 => substitute.wall_time_ms += 5_000,
                4 => substitute.certified_height = block.height - 1,
                _ => substitute.submissions.reverse(),
            }
            self.rng.random_range(0.2..1.0)
        } else if !block.submissions.is_empty() && self.draw_behavior(ByzantineBehavior::Censorship, 1.0) {
            substitute.submissions.clear();
            substitute.certified_height = 0;
            1.0
        } else {
            return;
        };
        let digest = substitute.compute_digest(DIRECTORY.configuration.get_network_id());
        let message = PeerMessage::Replica(ReplicaMessage::Proposal(Arc::new(substitute)));
        for envelope in broadcast.iter_mut().filter(|_| self.rng.random_bool(probability)) {
            let recipient =
                DIRECTORY.configuration.settlement_nodes.iter().position(|key| *key == envelope.peer);
            let proposals = &mut self.committee.borrow_mut().substituted_proposals;
            proposals.insert((block.view, recipient.expect("a proposal goes to peers")), digest);
            *envelope = Envelope::new(envelope.peer, &message);
        }
    }
}
