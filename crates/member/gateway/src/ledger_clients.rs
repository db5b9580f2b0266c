//! The gateway's two connections to the ledger.
//!
//! The key of its bond account is its published node key. Reading that account or submitting its challenges on the
//! members' connection would tell a settlement node which firm hosts which accounts, so each has a client of its own.

use std::sync::Arc;

use vireo_crypto::{Digest, PublicKey, Secret, Signature, SigningKey};
use vireo_ledger_client::{ClientOptions, LedgerClient, LedgerUpdate};
use vireo_protocol::{
    Configuration, EncodedSubmission, Header, StateKey, Stream, Submission,
    rpc::{Cursor, HoldingQuery, LedgerResponse, Query, ReadCapability, ReadResult},
    wire::{Envelope, Outbox},
};

/// Only a bond withdrawal waits for the bond account's stream, and it brings the audits forward.
const BOND_OPTIONS: ClientOptions = ClientOptions {
    max_wait_ms: 700,
    audit_interval_ms: 10_000,
    poll_interval_ms: 0,
    backup_poll_delay_ms: None,
};

/// A restore from the seeds exceeds it, and the events that a busy dealer misses in a restart do not.
const MIN_RANGE_READ_BACKLOG: u64 = 32_768;

pub(crate) struct LedgerClients {
    members: LedgerClient,
    /// The transport key of `members`.
    members_key: PublicKey,
    bond: LedgerClient,
    bond_account: PublicKey,
    /// The header up to which `bond` has delivered every record.
    bond_complete: Option<Header>,
    /// The latest expiry of a bond operation that this process has submitted.
    bond_expiry_ms: u64,
    /// A header up to which `members` is complete, and for which `bond` has yet to be.
    held_complete: Option<Header>,
    /// That of the latest [`LedgerUpdate::Complete`].
    complete: Option<Header>,
    /// The unverified answers to [`Self::request_attestations`], each with its sender and its request id.
    attestations: Vec<(PublicKey, u64, Vec<Signature>)>,
}

impl LedgerClients {
    /// Both clients use the node key, `bond_account`, until [`Self::use_anonymous_key`].
    pub fn new(configuration: Arc<Configuration>, bond_account: PublicKey, seed: &Secret) -> Self {
        let mut members = LedgerClient::new(configuration.clone(), seed, ClientOptions::for_gateway());
        members.enable_range_reads(MIN_RANGE_READ_BACKLOG);
        Self {
            members,
            members_key: bond_account,
            bond: LedgerClient::new(
                configuration,
                &seed.derive_secret("vireo/bond-client", &()),
                BOND_OPTIONS,
            ),
            bond_account,
            bond_complete: None,
            bond_expiry_ms: 0,
            held_complete: None,
            complete: None,
            attestations: Vec::new(),
        }
    }

    /// Moves the members' traffic to the transport's `anonymous_key`. `account_keys` are those of the followed accounts.
    pub fn use_anonymous_key<'a>(
        &mut self,
        anonymous_key: PublicKey,
        account_keys: impl Iterator<Item = &'a SigningKey>,
    ) {
        self.members.use_anonymous_key();
        self.members_key = anonymous_key;
        let bond_account = self.bond_account;
        account_keys
            .filter(|key| key.get_public_key() != bond_account)
            .for_each(|key| self.add_capability(key));
    }

    /// Follows the stream of an account from `sequence` on.
    pub fn follow_account(&mut self, account_key: &SigningKey, sequence: u64) {
        let account = account_key.get_public_key();
        let cursor = Cursor { stream: Stream::Account(account), sequence };
        if account == self.bond_account {
            self.bond_complete = None;
            return self.bond.subscribe(cursor);
        }
        self.add_capability(account_key);
        self.members.subscribe(cursor);
        self.held_complete = None;
    }

    pub fn require_header(&mut self, header: vireo_protocol::HeldHeader) {
        self.members.require_header(header);
    }

    pub fn get_held_header(&self) -> Option<vireo_protocol::HeldHeader> {
        self.members.get_held_header()
    }

    pub fn restore_header(&mut self, header: Header) {
        self.members.restore_header(header);
    }

    pub fn subscribe_to_changes(&mut self) {
        self.members.subscribe_to_changes();
    }

    /// Makes each [`LedgerUpdate::Complete`] cover the bond account's events before `expiry_ms`.
    pub fn require_bond_events(&mut self, expiry_ms: u64) {
        self.bond_expiry_ms = self.bond_expiry_ms.max(expiry_ms);
    }

    pub fn submit(&mut self, now_ms: u64, submission: &Submission, outbox: &mut Outbox) -> Digest {
        if let Submission::Bond(operation) = submission {
            self.require_bond_events(operation.body.expiry_ms);
        }
        let is_of_bond_account = matches!(submission, Submission::Bond(_) | Submission::Challenges(_));
        let client = if is_of_bond_account { &mut self.bond } else { &mut self.members };
        client.submit(now_ms, EncodedSubmission::new(submission), outbox)
    }

    pub fn read(&mut self, now_ms: u64, query: Query, outbox: &mut Outbox) -> u64 {
        let is_of_bond_account = match &query {
            Query::Records { cursors, .. } => {
                cursors.iter().any(|cursor| cursor.stream == Stream::Account(self.bond_account))
            }
            Query::State { keys } => keys.contains(&StateKey::Bond(self.bond_account)),
            _ => false,
        };
        if is_of_bond_account {
            self.bond.adopt_header(&self.members);
            self.bond.read(now_ms, query, outbox)
        } else {
            self.members.read(now_ms, query, outbox)
        }
    }

    /// Asks every settlement node once, and returns the request id.
    pub fn request_attestations(&mut self, query: HoldingQuery, outbox: &mut Outbox) -> u64 {
        self.members.broadcast_query(Query::Holdings(query), outbox)
    }

    pub fn take_attestations(&mut self) -> Vec<(PublicKey, u64, Vec<Signature>)> {
        std::mem::take(&mut self.attestations)
    }

    pub fn request_audit(&mut self, now_ms: u64) {
        self.members.request_audit(now_ms);
    }

    pub fn get_configuration(&self) -> &Arc<Configuration> {
        self.members.get_configuration()
    }

    pub fn get_header(&self) -> Option<&Header> {
        self.members.get_header()
    }

    /// Returns the header that the gateway may show to anyone. Unlike [`Self::get_header`], it does not advance with
    /// each receipt, so it does not reveal which blocks hold the members' trades.
    pub fn get_public_header(&self) -> Option<&Header> {
        self.complete.as_ref()
    }

    pub fn estimate_ledger_time_ms(&self, now_ms: u64) -> u64 {
        self.members.estimate_ledger_time_ms(now_ms)
    }

    pub fn handle_message(&mut self, now_ms: u64, envelope: &Envelope) -> Vec<LedgerUpdate> {
        let Ok(response) = envelope.decode() else { return Vec::new() };
        let mut updates = Vec::new();
        if let LedgerResponse::Read { request_id, result: ReadResult::Holdings(signatures) } = response {
            self.attestations.push((envelope.peer, request_id, signatures));
        } else if self.members.expects_response(&response) {
            updates = self.members.handle_response(now_ms, &envelope.peer, response);
            self.hold_complete(&mut updates);
        } else {
            // Changes carry no request id, and both clients need them.
            updates.extend(self.members.handle_response(now_ms, &envelope.peer, response.clone()));
            for update in self.bond.handle_response(now_ms, &envelope.peer, response) {
                match update {
                    LedgerUpdate::Complete(header) => self.bond_complete = Some(header),
                    LedgerUpdate::Configuration(_) => {}
                    update => updates.push(update),
                }
            }
        }
        updates.extend(self.release_complete(now_ms).map(LedgerUpdate::Complete));
        updates
    }

    pub fn handle_disconnect(&mut self, now_ms: u64, peer: &PublicKey) {
        self.members.handle_disconnect(now_ms, peer);
        self.bond.handle_disconnect(now_ms, peer);
    }

    pub fn advance(&mut self, now_ms: u64, outbox: &mut Outbox) -> Vec<LedgerUpdate> {
        let mut updates = self.bond.advance(now_ms, outbox);
        updates.extend(self.members.advance(now_ms, outbox));
        updates
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        [&self.members, &self.bond].into_iter().filter_map(LedgerClient::get_next_deadline_ms).min()
    }

    fn add_capability(&mut self, account_key: &SigningKey) {
        let capability =
            ReadCapability::new(self.get_configuration().get_network_id(), account_key, &self.members_key);
        self.members.add_capability(capability);
    }

    /// Keeps the earliest header, so that `bond` can reach it.
    fn hold_complete(&mut self, updates: &mut Vec<LedgerUpdate>) {
        updates.retain(|update| {
            let LedgerUpdate::Complete(header) = update else { return true };
            self.held_complete.get_or_insert(*header);
            false
        });
    }

    /// Returns the held header, unless an undelivered record of the bond account could precede it.
    fn release_complete(&mut self, now_ms: u64) -> Option<Header> {
        let held = self.held_complete?;
        if self
            .bond_complete
            .is_some_and(|bond| bond.height >= held.height || bond.ledger_time_ms >= self.bond_expiry_ms)
        {
            self.complete = self.held_complete.take();
            return self.complete;
        }
        self.bond.request_audit(now_ms);
        None
    }
}
