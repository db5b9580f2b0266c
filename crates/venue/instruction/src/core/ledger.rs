//! Follows the venue's state, batches and disputes on the ledger.

use vireo_ledger_client::{LedgerUpdate, SubmissionOutcome, VerifiedRead};
use vireo_protocol::{
    Event, Header, Receipt, StateKey, StateValue, Stream,
    rpc::{Cursor, Query},
    wire::Outbox,
};

use super::InstructionCore;
use crate::proposals::Execution;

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
                    self.backlog.certified_time_ms = header.ledger_time_ms;
                    self.defender.prune_witnesses(header.ledger_time_ms);
                    self.load_key_share(now_ms);
                }
                LedgerUpdate::Submission { digest, outcome } => {
                    let sources = self.deliveries.remove(&digest).unwrap_or_default();
                    if outcome != SubmissionOutcome::Stored {
                        tracing::warn!(%digest, ?outcome, "the ledger did not store a submission");
                        self.abandon_batches(now_ms, &sources);
                    }
                }
                LedgerUpdate::Read { result: Ok(VerifiedRead::State { header, values }), .. } => {
                    self.next_state_read_ms = Some(now_ms + STATE_READ_INTERVAL_MS);
                    self.handle_state(now_ms, &header, &values);
                }
                LedgerUpdate::Read { .. } => self.next_state_read_ms = Some(now_ms),
            }
        }
    }

    pub(super) fn apply_execution(&mut self, now_ms: u64, execution: Execution) {
        let mut refusals = execution.refusals.iter().peekable();
        for (index, summary) in (0..).zip(&execution.summaries) {
            let refusal = refusals.next_if(|(refused_index, _)| *refused_index == index);
            if refusal.is_some_and(|(_, refusal)| refusal.is_claim_throttled()) {
                for id in self.backlog.throttle_trade(summary.trade_digest) {
                    self.schedule.renew_lease(self.get_time(now_ms), id);
                }
            } else {
                self.backlog.finish_trade(now_ms, summary.trade_digest, refusal.is_some());
            }
        }
        self.handle_backlog_events(now_ms);
    }

    fn list_streams(&self) -> [Stream; 2] {
        [Stream::Batches(self.venue_id), Stream::Disputes(self.venue_id)]
    }

    /// The first read subscribes from the present on: this process holds nothing that earlier records concern.
    fn handle_state(&mut self, now_ms: u64, header: &Header, values: &[Option<StateValue>]) {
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
            self.liveness.activate(now_ms);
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
        self.coordinator.close_session(batch_digest);
        self.parked_proposals
            .iter_mut()
            .for_each(|parked| parked.retain(|received| received.batch_digest != *batch_digest));
        if let Some(execution) = self.proposals.add_execution(*batch_digest, refusals) {
            self.apply_execution(now_ms, execution);
        }
    }
}
