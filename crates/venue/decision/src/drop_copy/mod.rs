//! Keeps the terms of every trade that this member signs, and serves them to the keys in `drop_copy_keys`.
//!
//! The terms enter the member's log with their batch, so the sync that precedes its signature covers them. A worker moves
//! them to the archive before that log is pruned. The member records no outcome: a reader takes that from the ledger.

mod archive;
mod messages;

use std::{collections::BTreeMap, path::PathBuf};

use vireo_crypto::PublicKey;
use vireo_protocol::wire::{Envelope, Outbox};
use vireo_runtime::{Effects, LogCommand, LogError, Priority};

use self::archive::Archive;
pub use self::messages::*;
use crate::committee::Committee;

/// This many trades are archived without waiting for a read or a prune.
const MAX_PENDING_TRADES: usize = 16_384;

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
}

/// The result of one job on the archive.
pub(crate) struct Archived {
    archive: Box<Archive>,
    responses: Vec<Envelope>,
    prune_key: Option<u64>,
}

impl DropCopy {
    pub fn open_archive(&mut self, directory: PathBuf, reader_keys: Vec<PublicKey>) {
        (self.archive, self.reader_keys) = (Some(Box::new(Archive::new(directory))), reader_keys);
    }

    pub fn add_trades(&mut self, period: u64, trades: Vec<TradeTerms>) {
        self.pending_trades.extend(trades.into_iter().map(|trade| (period, trade)));
    }

    pub fn handle_request(&mut self, committee: &Committee, envelope: &Envelope, outbox: &mut Outbox) {
        if !self.reader_keys.contains(&envelope.peer) {
            return outbox.send(envelope.peer, &TermsResponse::Unauthorized);
        }
        match envelope.decode() {
            Ok(DropCopyRequest::Terms(request)) if request.trade_tags.len() <= MAX_TRADES_PER_REQUEST => {
                self.requests.insert(envelope.peer, request);
            }
            Ok(DropCopyRequest::Capability { reader }) => {
                let capability = committee.sign_trades_capability(&reader);
                outbox.send(envelope.peer, &TermsResponse::Capability(capability));
            }
            _ => {}
        }
    }

    /// Must follow everything else that adds to `effects`, since it defers their prunes.
    pub fn advance<C: Send + 'static>(
        &mut self,
        effects: &mut Effects<C>,
        create_completion: fn(Result<Archived, LogError>) -> C,
    ) {
        if self.reader_keys.is_empty()
            && self.pending_trades.is_empty()
            && self.prune_key.is_none()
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
        let is_due = self.prune_key.is_some()
            || !self.requests.is_empty()
            || self.pending_trades.len() >= MAX_PENDING_TRADES;
        let Some(mut archive) = self.archive.take_if(|_| is_due) else { return };
        self.is_archiving = true;
        let (trades, requests, prune_key) = (
            std::mem::take(&mut self.pending_trades),
            std::mem::take(&mut self.requests),
            self.prune_key.take(),
        );
        effects.spawn_job(Priority::Normal, move || {
            let result =
                archive.append_trades(&trades).and_then(|()| prune_key.map_or(Ok(()), |_| archive.sync()));
            let create_response = |(peer, request)| Envelope::new(peer, &archive.answer_request(&request));
            let responses = requests.into_iter().map(create_response).collect();
            create_completion(result.map(|()| Archived { archive, responses, prune_key }))
        });
    }

    /// Like a failure of the member's log, a failed write stops the process. The log still has the trades.
    pub fn handle_archived<C>(&mut self, result: Result<Archived, LogError>, effects: &mut Effects<C>) {
        let Archived { archive, responses, prune_key } =
            result.unwrap_or_else(|error| panic!("cannot write the drop copy: {:#}", anyhow::anyhow!(error)));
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
