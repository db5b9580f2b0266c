//! Decides whether a reader may have the answer to a query.

use std::collections::BTreeMap;

use vireo_crypto::PublicKey;
use vireo_protocol::{
    Configuration, KeySet, StateKey, Stream, Venue, VenueCommittee, VenueId,
    rpc::{Cursor, PublicQuery, Query, Selection},
};

use crate::grants::{Grant, Grants, Signer};

/// A reader has the rights of its own transport key, and those of each key that has signed it a capability.
///
/// | key | may read |
/// | --- | --- |
/// | any | headers, changes, bonds, venues' totals, the public feed, and the stream of its own account |
/// | a venue's node | that venue's streams and trades, and the count of its batches |
/// | a current decision node | whether a note is unspent, given its id |
/// | a current settlement node, or a listed auditor | everything |
#[derive(Default)]
pub struct ReadPolicy {
    auditor_keys: Vec<PublicKey>,
    grants: Grants,
}

impl ReadPolicy {
    pub fn new(auditor_keys: Vec<PublicKey>) -> Self {
        Self { auditor_keys, grants: Grants::default() }
    }

    pub fn add_grant(&mut self, grant: Grant) {
        self.grants.add_grant(grant);
    }

    /// Keeps the grants of `reader` however many others arrive. The caller bounds the number of such readers.
    pub fn pin_reader(&mut self, reader: PublicKey) {
        self.grants.pin_reader(reader);
    }

    pub fn remove_reader(&mut self, reader: &PublicKey) {
        self.grants.remove_reader(reader);
    }

    /// Returns the keys that have signed `reader` a capability themselves, and not through a delegate.
    pub fn list_signing_grantors(&self, reader: &PublicKey) -> impl Iterator<Item = PublicKey> {
        let grantors = self.grants.get_grantors(reader).into_iter().flatten();
        grantors.filter(|(_, signer)| **signer == Signer::Grantor).map(|(grantor, _)| *grantor)
    }

    /// Returns whether `reader` may read whole blocks, and their proofs.
    pub fn permits_blocks(&self, configuration: &Configuration, reader: &PublicKey) -> bool {
        let keys = self.get_keys(reader);
        keys.contains_any(&configuration.settlement_nodes) || keys.contains_any(&self.auditor_keys)
    }

    /// The result never depends on an account's records, so a refusal reveals nothing of them.
    pub fn permits_query(
        &self,
        configuration: &Configuration,
        ledger_time_ms: u64,
        reader: &PublicKey,
        query: &Query,
    ) -> bool {
        let keys = self.get_keys(reader);
        let permits_stream = |stream: &Stream| match *stream {
            Stream::Account(account) => keys.contains_any(&[account]),
            Stream::Disputes(venue) | Stream::Batches(venue) => {
                keys.contains_venue_node(configuration, ledger_time_ms, venue)
            }
            Stream::Changes => true,
        };
        let permits_cursor = |cursor: &Cursor| permits_stream(&cursor.stream);
        let permits_key = |key: &StateKey| match key {
            StateKey::RecordCount(stream @ (Stream::Account(_) | Stream::Batches(_))) => {
                permits_stream(stream)
            }
            _ => matches!(
                key,
                StateKey::RecordCount(_)
                    | StateKey::Bond(_)
                    | StateKey::Venue(_)
                    | StateKey::BondAccount(_)
                    | StateKey::KeySet(_)
            ),
        };
        let permits_page = |query: &PublicQuery| match query.selection {
            Selection::Trades { venue, .. } => ReaderKeys { drop_copy_time_ms: Some(ledger_time_ms), ..keys }
                .contains_venue_node(configuration, ledger_time_ms, venue),
            Selection::Blocks { .. } | Selection::Disputes { .. } | Selection::Nullifier { .. } => true,
        };
        let is_permitted = match query {
            Query::Records { cursors, .. } => cursors.iter().all(permits_cursor),
            Query::State { keys } => keys.iter().all(permits_key),
            Query::Holdings(query) => permits_stream(&Stream::Account(query.account)),
            Query::Notes(_) => configuration.venues.iter().any(|venue| venue.decision_nodes.contains(reader)),
            Query::Blocks { .. } | Query::BlockPage { .. } => false,
            Query::Public(query) => permits_page(query),
            Query::Locate(_) => true,
            Query::Confirm(assertion) => {
                assertion.entries.iter().all(|(key, _)| permits_key(key))
                    && assertion.withheld.iter().all(|(_, position)| permits_cursor(position))
                    && assertion.page.iter().all(|(query, _)| permits_page(query))
            }
        };
        is_permitted || self.permits_blocks(configuration, reader)
    }

    fn get_keys<'a>(&'a self, reader: &'a PublicKey) -> ReaderKeys<'a> {
        ReaderKeys { reader, grantors: self.grants.get_grantors(reader), drop_copy_time_ms: None }
    }
}

/// The keys whose rights one reader has.
struct ReaderKeys<'a> {
    reader: &'a PublicKey,
    grantors: Option<&'a BTreeMap<PublicKey, Signer>>,
    /// The ledger time at which a drop copy's capability must be valid, or `None` if its scope excludes the query.
    drop_copy_time_ms: Option<u64>,
}

impl ReaderKeys<'_> {
    fn contains_any(&self, keys: &[PublicKey]) -> bool {
        let is_in_scope = |signer: &Signer| match *signer {
            Signer::DropCopyGrantor { expiry_ms } => {
                self.drop_copy_time_ms.is_some_and(|time_ms| time_ms < expiry_ms)
            }
            Signer::Grantor | Signer::Delegate => true,
        };
        keys.iter().any(|key| {
            key == self.reader
                || self.grantors.and_then(|grantors| grantors.get(key)).is_some_and(is_in_scope)
        })
    }

    /// A replaced node counts until the last claim that it may have to defend is final.
    fn contains_venue_node(
        &self,
        configuration: &Configuration,
        ledger_time_ms: u64,
        venue: VenueId,
    ) -> bool {
        let is_member = |keys: Option<&Venue>, committee| match (keys, committee) {
            (Some(keys), VenueCommittee::Decision) => self.contains_any(&keys.decision_nodes),
            (Some(keys), VenueCommittee::Instruction) => self.contains_any(&keys.instruction_nodes),
            (None, _) => false,
        };
        let dispute_ms = configuration.parameters.get_max_claim_lifetime_ms();
        let is_recent_member = |committee| {
            (0..configuration.get_change_count()).map(|revision| KeySet { venue, committee, revision }).any(
                |key_set| {
                    is_member(configuration.get_key_set(&key_set), committee)
                        && ledger_time_ms < configuration.find_expiry_ms(&key_set).saturating_add(dispute_ms)
                },
            )
        };
        VenueCommittee::ALL.into_iter().any(|committee| is_member(configuration.get_venue(venue), committee))
            || VenueCommittee::ALL.into_iter().any(is_recent_member)
    }
}
