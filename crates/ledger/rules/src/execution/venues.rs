//! What execution needs to know of the venues: an index of the genesis file and of the state tree's entries.

use std::collections::BTreeMap;

use vireo_crypto::PublicKey;
use vireo_protocol::{
    Change, ChangeAction, GenesisSpec, KeySet, Revision, StateKey, StateValue, VenueCommittee, VenueId,
    VenueRevisions,
};

/// The expiry of a key set that no change has superseded.
const NO_EXPIRY: u64 = u64::MAX;

type Entry = (StateKey, StateValue);

#[derive(Clone, Debug)]
pub(super) struct VenueTable {
    bond_accounts: BTreeMap<VenueId, PublicKey>,
    /// No key set expires later than a newer one of the same committee.
    expiries_ms: BTreeMap<KeySet, u64>,
    active_count: u64,
}

impl VenueTable {
    pub fn new(genesis: &GenesisSpec, entries: &[Entry]) -> Self {
        let venues = (0..).zip(&genesis.venues);
        let key_sets = venues.clone().flat_map(|(venue, _)| VenueRevisions::default().list_key_sets(venue));
        let mut table = Self {
            bond_accounts: venues.map(|(venue, keys)| (venue, keys.bond_account)).collect(),
            expiries_ms: key_sets.map(|key_set| (key_set, NO_EXPIRY)).collect(),
            active_count: 0,
        };
        table.insert_entries(entries);
        table
    }

    pub fn get_bond_account(&self, venue: VenueId) -> Option<PublicKey> {
        self.bond_accounts.get(&venue).copied()
    }

    pub fn get_active_count(&self) -> u64 {
        self.active_count
    }

    pub fn is_valid(&self, key_set: &KeySet, ledger_time_ms: u64) -> bool {
        self.expiries_ms.get(key_set).is_some_and(|&expiry_ms| ledger_time_ms < expiry_ms)
    }

    /// Applies `change` at ledger time `now_ms`, and returns the entries that the state tree must take.
    pub fn apply_change(&mut self, change: &Change, now_ms: u64) -> Vec<Entry> {
        let start_keys = |venue, committee| {
            let key_set = KeySet { venue, committee, revision: change.number };
            (StateKey::KeySet(key_set), StateValue::Expiry(NO_EXPIRY))
        };
        let expire_keys = |venue, committee, overlap_ms: u64| {
            let [first, last] = [0, Revision::MAX].map(|revision| KeySet { venue, committee, revision });
            let expiry_ms = now_ms.saturating_add(overlap_ms);
            (self.expiries_ms.range(first..=last))
                .filter(move |&(_, &previous_ms)| previous_ms > expiry_ms)
                .map(move |(&key_set, _)| (StateKey::KeySet(key_set), StateValue::Expiry(expiry_ms)))
        };
        let replace_keys = |venue, committee, overlap_ms| {
            expire_keys(venue, committee, overlap_ms).chain([start_keys(venue, committee)]).collect()
        };
        let entries: Vec<Entry> = match change.action {
            ChangeAction::AddVenue { venue, ref keys } => {
                let key_sets = VenueCommittee::ALL.map(|committee| start_keys(venue, committee));
                let account = (StateKey::BondAccount(venue), StateValue::Account(keys.bond_account));
                key_sets.into_iter().chain([account]).collect()
            }
            ChangeAction::RetireVenue { venue, overlap_ms } => (VenueCommittee::ALL.into_iter())
                .flat_map(|committee| expire_keys(venue, committee, overlap_ms))
                .collect(),
            ChangeAction::ReplaceDecisionNode { venue, overlap_ms, .. } => {
                replace_keys(venue, VenueCommittee::Decision, overlap_ms)
            }
            ChangeAction::ReplaceInstructionNode { venue, overlap_ms, .. } => {
                replace_keys(venue, VenueCommittee::Instruction, overlap_ms)
            }
            ChangeAction::ReplaceSettlementNode { .. }
            | ChangeAction::RecoverCommittee(_)
            | ChangeAction::ReplaceOperators(_)
            | ChangeAction::AdoptRules(_)
            | ChangeAction::FreezeAccount { .. }
            | ChangeAction::UnfreezeAccount { .. }
            | ChangeAction::ReplaceIssuerKey { .. }
            | ChangeAction::ChangeMarket { .. } => Vec::new(),
        };
        self.insert_entries(&entries);
        entries
    }

    fn insert_entries(&mut self, entries: &[Entry]) {
        for &entry in entries {
            match entry {
                (StateKey::BondAccount(venue), StateValue::Account(account)) => {
                    self.bond_accounts.insert(venue, account);
                }
                (StateKey::KeySet(key_set), StateValue::Expiry(expiry_ms)) => {
                    self.expiries_ms.insert(key_set, expiry_ms);
                }
                _ => {}
            }
        }
        let current_count = self.expiries_ms.values().filter(|&&expiry_ms| expiry_ms == NO_EXPIRY).count();
        self.active_count = (current_count / VenueCommittee::ALL.len()) as u64;
    }
}
