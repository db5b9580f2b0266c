//! Follows the venue's state, batches and disputes on the ledger.

use vireo_ledger_client::{LedgerUpdate, SubmissionOutcome, VerifiedRead};
use vireo_protocol::{
    Event, Header, Receipt, StateKey, StateValue, Stream,
    rpc::{Cursor, Query},
    wire::Outbox,
};

use super::InstructionCore;
use crate::messages::Proposal;

/// How often a venue that is short of bond or weight, and has no batch to report them, reads them again.
const STATE_READ_INTERVAL_MS: u64 = 1_000;

impl InstructionCore {
    pub(super) fn advance_ledger(&mut self, now_ms: u64, outbox: &mut Outbox) {
        if self.next_state_read_ms.is_some_and(|read_ms| read_ms <= now_ms) {
            self.next_state_read_ms = Some(now_ms + STATE_READ_INTERVAL_MS);
            if !self.is_subscribed || self.capacity.is_low(&self.configuration) {
                let counts = self.list_streams().map(StateKey::RecordCount);
                let keys =
                    [counts, [StateKey::Bond(self.venue.bond_account), StateKey::Venue(self.venue_id)]]
                        .concat();
                self.client.read(now_ms, Query::State { keys }, outbox);
                self.next_state_read_ms = None;
            }
        }
        let updates = self.client.advance(now_ms, outbox);
        self.handle_ledger_updates(now_ms, updates, outbox);
    }

    pub(super) fn handle_ledger_updates(
        &mut self,
        now_ms: u64,
        updates: Vec<LedgerUpdate>,
        outbox: &mut Outbox,
    ) {
        for update in updates {
            match update {
                LedgerUpdate::Configuration(configuration) => {
                    self.set_configuration(now_ms, configuration, outbox)
                }
                LedgerUpdate::Receipt { receipt, .. } => self.handle_receipt(now_ms, &receipt),
                LedgerUpdate::Withheld { .. } => {}
                LedgerUpdate::Complete(header) => {
                    self.backlog.complete_time_ms = header.ledger_time_ms;
                    self.defender.prune_witnesses(header.ledger_time_ms);
                    self.load_key_share();
                }
                LedgerUpdate::Submission { digest, outcome } => {
                    if outcome != SubmissionOutcome::Stored {
                        tracing::warn!(%digest, ?outcome, "the ledger did not store a submission");
                    }
                }
                LedgerUpdate::Read { request_id, result: Ok(VerifiedRead::State { values, .. }) }
                    if values.is_empty() =>
                {
                    self.header_read_id.take_if(|read_id| *read_id == request_id);
                }
                LedgerUpdate::Read { result: Ok(VerifiedRead::State { header, values }), .. } => {
                    self.next_state_read_ms = Some(now_ms + STATE_READ_INTERVAL_MS);
                    self.handle_state(&header, &values);
                }
                LedgerUpdate::Read { .. } => self.next_state_read_ms = Some(now_ms),
            }
        }
    }

    /// Measures the prover of an executed `proposal` by its oldest batch.
    fn record_latency(&mut self, now_ms: u64, proposal: &Proposal) {
        if let Some(entry) = proposal.parts.first().and_then(|part| self.backlog.get_entry(&part.batch))
            && let Some(term) = entry.proposal_term.filter(|term| term.number == proposal.term)
        {
            let latency_ms =
                self.get_time(now_ms).ledger_ms.saturating_sub(entry.get_start_time(term).ledger_ms);
            self.history.record_execution(now_ms, term.leader, latency_ms, self.liveness.get_round_trip_ms());
        }
    }

    fn list_streams(&self) -> [Stream; 2] {
        [Stream::Batches(self.venue_id), Stream::Disputes(self.venue_id)]
    }

    /// The first read subscribes from the present on: this process holds nothing that earlier records concern.
    fn handle_state(&mut self, header: &Header, values: &[Option<StateValue>]) {
        let (mut bond, mut status, mut counts) = (Default::default(), Default::default(), [0; 2]);
        for (index, value) in values.iter().enumerate() {
            match (value, counts.get_mut(index)) {
                (Some(StateValue::RecordCount(value)), Some(count)) => *count = *value,
                (Some(StateValue::Bond(value)), _) => bond = *value,
                (Some(StateValue::Venue(value)), _) => status = *value,
                _ => {}
            }
        }
        self.capacity.update(header.height, bond, status);
        if !std::mem::replace(&mut self.is_subscribed, true) {
            for (stream, sequence) in self.list_streams().into_iter().zip(counts) {
                self.client.subscribe(Cursor { stream, sequence });
            }
            self.client.subscribe_to_changes();
            self.liveness.request_probe();
        }
    }

    fn handle_receipt(&mut self, now_ms: u64, receipt: &Receipt) {
        let Event::BatchExecuted { batch_digest, refusals, bond, status, .. } = receipt.get_event() else {
            return self.defender.handle_receipt(now_ms, receipt);
        };
        self.capacity.update(receipt.get_header().height, *bond, *status);
        if let Some(read_ms) = &mut self.next_state_read_ms {
            *read_ms = now_ms + STATE_READ_INTERVAL_MS;
        }
        self.submitter.cancel_batch(batch_digest);
        self.parked_proposals
            .iter_mut()
            .for_each(|parked| parked.retain(|received| received.batch_digest != *batch_digest));
        for proposal in self.proposals.add_execution(*batch_digest, refusals) {
            self.record_latency(now_ms, &proposal);
            self.backlog.record_execution(now_ms, &proposal, refusals);
        }
    }
}
