//! Keeps the terms of every trade that this member signs, and serves them to the keys in `drop_copy_keys`.
//!
//! The terms enter the member's log with their batch, so the sync that precedes its signature covers them. A worker moves
//! them to the archive before that log is pruned. The member records no outcome: a reader takes that from the ledger.

mod archive;
mod backfill;
mod messages;

use std::{collections::BTreeMap, path::PathBuf};

use vireo_crypto::PublicKey;
use vireo_protocol::wire::Envelope;
use vireo_runtime::{Effects, LogCommand, Priority};

pub use self::messages::*;
use self::{archive::Archive, backfill::Backfill};
use crate::{committee::Committee, context::Context};

/// This many trades are archived without waiting for a read or a prune.
const MAX_PENDING_TRADES: usize = 16_384;

#[derive(Default)]
enum BackfillState {
    /// The archive has yet to name the first period.
    Unstarted,
    /// It starts at this period once the member has read the ledger.
    Waiting(u64),
    Fetching(Box<Backfill>),
    /// The archive has yet to sync the last period.
    Syncing,
    #[default]
    Complete,
}

#[derive(Default)]
pub(crate) struct DropCopy {
    reader_keys: Vec<PublicKey>,
    /// `None` while a job has it.
    archive: Option<Box<Archive>>,
    is_archiving: bool,
    /// The retention key below which the archive has synced every trade of the log.
    archived_key: u64,
    /// The trades that are only in the member's log, each with its period.
    pending_trades: Vec<(u64, TradeTerms)>,
    /// The latest request of each reader.
    requests: BTreeMap<PublicKey, TermsRequest>,
    /// The retention key of a prune that waits for `pending_trades` to be archived.
    prune_key: Option<u64>,
    /// The latest request of each other member.
    page_requests: BTreeMap<PublicKey, PageRequest>,
    backfill: BackfillState,
    /// The argument of the next [`Archive::save_backfill_period`], if one is due.
    unsaved_period: Option<Option<u64>>,
}

/// The result of one job on the archive.
pub(crate) struct Archived {
    archive: Box<Archive>,
    responses: Vec<Envelope>,
    next_backfill_state: Option<BackfillState>,
    prune_key: Option<u64>,
}

impl DropCopy {
    pub fn open_archive(&mut self, directory: PathBuf, reader_keys: Vec<PublicKey>) {
        (self.archive, self.reader_keys) = (Some(Box::new(Archive::new(directory))), reader_keys);
        if !self.reader_keys.is_empty() {
            self.backfill = BackfillState::Unstarted;
        }
    }

    /// Returns whether the archive has synced the terms that the other members held at this member's start.
    pub fn is_complete(&self) -> bool {
        matches!(self.backfill, BackfillState::Complete)
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        match &self.backfill {
            BackfillState::Fetching(backfill) if self.pending_trades.len() < MAX_PENDING_TRADES => {
                backfill.get_next_deadline_ms()
            }
            _ => None,
        }
    }

    pub fn handle_response(&mut self, now_ms: u64, committee: &Committee, envelope: &Envelope) {
        if let BackfillState::Fetching(backfill) = &mut self.backfill
            && let Some(peer) = committee.find_peer(&envelope.peer)
            && let Ok(TermsResponse::Page(page)) = envelope.decode()
        {
            self.pending_trades.extend(backfill.handle_page(now_ms, peer, page));
        }
    }

    /// Requires that the member has caught up with the ledger.
    pub fn advance_backfill(&mut self, context: &mut Context) {
        if let BackfillState::Waiting(period) = self.backfill {
            let last_period = context.disputes.get_ledger_time_ms() / PERIOD_MS + 1;
            let backfill = Backfill::new(context.committee.own_index, period, last_period);
            self.backfill = BackfillState::Fetching(Box::new(backfill));
        }
        let BackfillState::Fetching(backfill) = &mut self.backfill else { return };
        if let Some(next_period) = backfill.finish_due_period(context.now_ms) {
            self.unsaved_period = Some(next_period);
            if next_period.is_none() {
                return self.backfill = BackfillState::Syncing;
            }
        }
        if self.pending_trades.len() < MAX_PENDING_TRADES {
            for (peer, request) in backfill.take_due_requests(context.now_ms) {
                context.send_to_member(peer, &DropCopyRequest::Page(request));
            }
        }
    }

    pub fn add_trades(&mut self, period: u64, trades: Vec<TradeTerms>) {
        self.pending_trades.extend(trades.into_iter().map(|trade| (period, trade)));
    }

    pub fn handle_request(&mut self, context: &mut Context, envelope: &Envelope) {
        let (committee, outbox) = (&context.committee, &mut context.effects.outbox);
        if committee.find_peer(&envelope.peer).is_some()
            && let Ok(DropCopyRequest::Page(request)) = envelope.decode()
        {
            self.page_requests.insert(envelope.peer, request);
            return;
        }
        if !self.reader_keys.contains(&envelope.peer) {
            return outbox.send(envelope.peer, &TermsResponse::Unauthorized);
        }
        match envelope.decode() {
            Ok(DropCopyRequest::Terms(request)) if request.trade_tags.len() <= MAX_TRADES_PER_REQUEST => {
                self.requests.insert(envelope.peer, request);
            }
            Ok(DropCopyRequest::Capability { reader }) => {
                let expiry_ms = context.disputes.get_ledger_time_ms() + CAPABILITY_LIFETIME_MS;
                let capability = committee.sign_trades_capability(&reader, expiry_ms);
                outbox.send(envelope.peer, &TermsResponse::Capability(capability));
            }
            _ => {}
        }
    }

    /// Must follow everything else that adds to `effects`, since it defers their prunes.
    pub fn advance<C: Send + 'static>(
        &mut self,
        effects: &mut Effects<C>,
        create_completion: fn(anyhow::Result<Archived>) -> C,
    ) {
        if self.reader_keys.is_empty()
            && self.pending_trades.is_empty()
            && self.prune_key.is_none()
            && self.page_requests.is_empty()
            && !self.is_archiving
        {
            return;
        }
        effects.log_commands.retain(|command| match *command {
            LogCommand::Prune { below_retention_key } if below_retention_key > self.archived_key => {
                self.prune_key = Some(below_retention_key);
                false
            }
            _ => true,
        });
        let is_unstarted = matches!(self.backfill, BackfillState::Unstarted);
        let is_due = self.prune_key.is_some()
            || is_unstarted
            || self.unsaved_period.is_some()
            || !self.page_requests.is_empty()
            || !self.requests.is_empty()
            || self.pending_trades.len() >= MAX_PENDING_TRADES;
        let Some(mut archive) = self.archive.take_if(|_| is_due) else { return };
        self.is_archiving = true;
        let (trades, requests, prune_key) = (
            std::mem::take(&mut self.pending_trades),
            std::mem::take(&mut self.requests),
            self.prune_key.take(),
        );
        let (page_requests, unsaved_period) =
            (std::mem::take(&mut self.page_requests), self.unsaved_period.take());
        let run_job = move || {
            let first_period = is_unstarted.then(|| archive.start_backfill()).transpose()?;
            archive.append_trades(&trades)?;
            prune_key.map_or(Ok(()), |_| archive.sync())?;
            unsaved_period.map_or(Ok(()), |period| archive.save_backfill_period(period))?;
            let next_backfill_state = (first_period.map(BackfillState::Waiting))
                .or((unsaved_period == Some(None)).then_some(BackfillState::Complete));
            let create_response = |(peer, request)| Envelope::new(peer, &archive.answer_request(&request));
            let mut responses: Vec<_> = requests.into_iter().map(create_response).collect();
            for (peer, request) in page_requests {
                responses.push(Envelope::new(peer, &TermsResponse::Page(archive.read_page(request))));
            }
            Ok(Archived { archive, responses, next_backfill_state, prune_key })
        };
        effects.spawn_job(Priority::Normal, move || create_completion(run_job()));
    }

    /// Like a failure of the member's log, a failed write stops the process. The log still has the trades.
    pub fn handle_archived<C>(&mut self, result: anyhow::Result<Archived>, effects: &mut Effects<C>) {
        let Archived { archive, responses, next_backfill_state, prune_key } =
            result.unwrap_or_else(|error| panic!("cannot write the drop copy: {error:#}"));
        if let Some(state) = next_backfill_state {
            self.backfill = state;
        }
        (self.archive, self.is_archiving) = (Some(archive), false);
        effects.outbox.envelopes.extend(responses);
        if let Some(key) = prune_key {
            self.archived_key = key;
            effects.prune_log(key);
        }
    }
}

#[cfg(test)]
mod tests {
    use vireo_crypto::Digest;
    use vireo_prover::testing::derive_test_key;

    use super::*;

    #[test]
    fn prune_the_log_only_after_every_period_is_archived() {
        let (directory, key) = (tempfile::tempdir().unwrap(), derive_test_key("reader"));
        let create_archive = || Archive::new(directory.path().to_owned());
        let create_terms = |period| TradeTerms {
            trade_tag: Digest([period; 32]),
            client: key,
            dealer: key,
            lines: Vec::new(),
        };
        let mut drop_copy = DropCopy {
            reader_keys: vec![key],
            archive: Some(Box::new(create_archive())),
            ..DropCopy::default()
        };
        (0..10).for_each(|period| drop_copy.add_trades(period.into(), vec![create_terms(period)]));

        let mut effects = Effects::default();
        effects.prune_log(7);
        drop_copy.advance(&mut effects, |result| result);
        assert!(effects.log_commands.is_empty());
        let result = (effects.jobs.remove(0).run)();
        drop_copy.handle_archived(result, &mut effects);
        drop_copy.advance(&mut effects, |result| result);
        assert!(matches!(effects.log_commands[..], [LogCommand::Prune { below_retention_key: 7 }]));

        let mut archive = create_archive();
        for period in 0..10 {
            let trade_tags = (0..10).map(|period| create_terms(period).trade_tag).collect();
            let response =
                archive.answer_request(&TermsRequest { request_id: 0, period: period.into(), trade_tags });
            assert!(
                matches!(response, TermsResponse::Trades { trades, .. } if trades == [create_terms(period)])
            );
        }
    }
}
