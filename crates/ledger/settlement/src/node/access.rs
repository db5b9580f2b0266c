//! What each connected key may read, and whether it has the quotas of a known peer or shares those of strangers.
//!
//! A gateway connects under a key that no file names. It gets a known peer's quotas through a *sponsor*: an account
//! that an issuer has opened or that holds a bond, and that has signed it a capability. Neither kind of account is free,
//! and each sponsors one connection at a time.

use std::collections::{HashMap, HashSet};

use parking_lot::{Mutex, RwLock};
use rand::seq::IteratorRandom;
use vireo_crypto::PublicKey;
use vireo_ledger_access::{CertifiedLedger, Grant, ReadPolicy};
use vireo_protocol::{
    Event, PaymentKind, Stream,
    rpc::{Cursor, Query, ReadCapability, ReadResult},
};
use vireo_transport::PeerQuota;

use super::Shared;

/// The most accounts whose first record one attempt to find a sponsor reads from the disk.
const MAX_EXAMINED_ACCOUNTS: usize = 2;

pub(super) struct Access {
    /// The keys of the genesis file, the address book and the node's configuration.
    listed_keys: HashSet<PublicKey>,
    policy: RwLock<ReadPolicy>,
    /// Locked before `policy`.
    sponsorships: Mutex<Sponsorships>,
}

#[derive(Default)]
struct Sponsorships {
    sponsors_by_peer: HashMap<PublicKey, PublicKey>,
    sponsors: HashSet<PublicKey>,
}

impl Access {
    pub fn new(listed_keys: HashSet<PublicKey>, auditor_keys: Vec<PublicKey>) -> Self {
        Self { listed_keys, policy: ReadPolicy::new(auditor_keys).into(), sponsorships: Mutex::default() }
    }

    pub fn is_known(&self, shared: &Shared, peer: &PublicKey) -> bool {
        let configuration = shared.latest.get_configuration();
        self.listed_keys.contains(peer)
            || configuration.is_node_key(peer)
            || configuration.get_accounts().find_current_issuer(peer).is_some()
            || self.sponsorships.lock().sponsors_by_peer.contains_key(peer)
            || self.permits_blocks(shared, peer)
    }

    pub fn permits_blocks(&self, shared: &Shared, reader: &PublicKey) -> bool {
        let policy = self.policy.read();
        // The node that a change replaces still needs the last blocks of its epoch.
        shared.configuration.settlement_nodes.contains(reader)
            || policy.permits_blocks(&shared.latest.get_configuration(), reader)
    }

    pub fn permits_query(&self, shared: &Shared, reader: &PublicKey, query: &Query) -> bool {
        let (configuration, ledger_time_ms) =
            (shared.latest.get_configuration(), shared.store_reader.get_ledger_time_ms());
        self.policy.read().permits_query(&configuration, ledger_time_ms, reader, query)
            || self.permits_blocks(shared, reader)
    }

    /// A challenger that connects under the key of its bond account sponsors itself.
    pub fn handle_connect(&self, shared: &Shared, peer: PublicKey) {
        if has_bond(shared, &peer) && !self.is_known(shared, &peer) {
            self.add_sponsorship(shared, peer, peer);
        }
    }

    pub fn handle_disconnect(&self, shared: &Shared, peer: &PublicKey) {
        let mut sponsorships = self.sponsorships.lock();
        if let Some(sponsor) = sponsorships.sponsors_by_peer.remove(peer) {
            sponsorships.sponsors.remove(&sponsor);
            shared.endpoint.set_peer_quota(peer, None);
        }
        self.policy.write().remove_reader(peer);
    }

    pub fn add_capabilities(&self, shared: &Shared, reader: PublicKey, capabilities: &[ReadCapability]) {
        match Grant::verify(shared.configuration.get_network_id(), reader, capabilities, &mut rand::rng()) {
            Ok(grant) => self.policy.write().add_grant(grant),
            Err(error) => tracing::debug!(%reader, %error, "dropping capabilities"),
        }
        // The reader may have left while its request was queued.
        if !shared.endpoint.is_connected(&reader) {
            self.handle_disconnect(shared, &reader);
        }
    }

    /// Looks for a sponsor among the accounts that have signed `peer` a capability.
    pub fn find_sponsor(&self, shared: &Shared, peer: PublicKey) -> anyhow::Result<()> {
        let Some(state) = shared.store_reader.find_state(shared.get_certified_height()) else {
            return Ok(());
        };
        let candidates = {
            let (sponsorships, policy) = (self.sponsorships.lock(), self.policy.read());
            (policy.list_signing_grantors(&peer).filter(|account| !sponsorships.sponsors.contains(account)))
                .collect::<Vec<_>>()
        };
        let is_open = |account: &PublicKey| {
            state.get_record_count(Stream::Account(*account)) > 0 || has_bond(shared, account)
        };
        for account in candidates.into_iter().filter(is_open).sample(&mut rand::rng(), MAX_EXAMINED_ACCOUNTS)
        {
            if has_bond(shared, &account) || is_opened_by_deposit(shared, account)? {
                self.add_sponsorship(shared, peer, account);
                break;
            }
        }
        Ok(())
    }

    fn add_sponsorship(&self, shared: &Shared, peer: PublicKey, sponsor: PublicKey) {
        let Sponsorships { sponsors_by_peer, sponsors } = &mut *self.sponsorships.lock();
        if !sponsors_by_peer.contains_key(&peer)
            && !sponsors.contains(&sponsor)
            && shared.endpoint.set_peer_quota(&peer, Some(PeerQuota::MEMBER))
        {
            sponsors.insert(sponsor);
            sponsors_by_peer.insert(peer, sponsor);
            self.policy.write().pin_reader(peer);
        }
    }
}

fn has_bond(shared: &Shared, account: &PublicKey) -> bool {
    let bond = shared.store_reader.get_bond(account);
    bond.available + bond.locked >= shared.configuration.parameters.challenge_bond
}

fn is_opened_by_deposit(shared: &Shared, account: PublicKey) -> anyhow::Result<bool> {
    let cursors = vec![Cursor { stream: Stream::Account(account), sequence: 0 }];
    let query = Query::Records { cursors, max_record_count: 1, with_counts: false };
    let Some(ReadResult::Records { blocks, .. }) = shared.store_reader.answer_query(&query)? else {
        return Ok(false);
    };
    let mut events = blocks.iter().flat_map(|block| &block.records).map(|proved| &proved.record.event);
    Ok(matches!(events.next(), Some(Event::PaymentApplied(payment)) if payment.kind == PaymentKind::Deposit))
}
