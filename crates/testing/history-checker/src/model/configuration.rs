//! The configuration changes: their order, their signatures, which venue keys they leave valid, and which
//! accounts they leave frozen.

use std::collections::{BTreeMap, HashSet};

use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::{
    ChangeAction, GenesisSpec, Header, KeySet, Operators, SignedChange, StateKey, StateValue, VenueCommittee,
    VenueId, VenueRevisions,
};

use crate::{Context, report::require};

const NO_EXPIRY: u64 = u64::MAX;

pub(super) struct ConfigurationModel {
    operators: Operators,
    change_count: u32,
    last_digest: Digest,
    bond_accounts: Vec<PublicKey>,
    retired_count: usize,
    expiries_ms: BTreeMap<KeySet, u64>,
    frozen_accounts: HashSet<PublicKey>,
    /// The ledger treats these as frozen for ever.
    replaced_issuers: HashSet<PublicKey>,
}

impl ConfigurationModel {
    pub fn new(genesis: &GenesisSpec) -> Self {
        let venues = 0..genesis.venues.len() as VenueId;
        let key_sets = venues.flat_map(|venue| VenueRevisions::default().list_key_sets(venue));
        Self {
            operators: genesis.operators.clone(),
            change_count: 0,
            last_digest: Digest::default(),
            bond_accounts: genesis.venues.iter().map(|venue| venue.bond_account).collect(),
            retired_count: 0,
            expiries_ms: key_sets.map(|key_set| (key_set, NO_EXPIRY)).collect(),
            frozen_accounts: HashSet::new(),
            replaced_issuers: HashSet::new(),
        }
    }

    pub fn is_frozen(&self, account: &PublicKey) -> bool {
        self.frozen_accounts.contains(account) || self.replaced_issuers.contains(account)
    }

    pub fn has_frozen_accounts(&self) -> bool {
        !(self.frozen_accounts.is_empty() && self.replaced_issuers.is_empty())
    }

    pub fn find_bond_account(&self, venue: VenueId) -> Option<PublicKey> {
        self.bond_accounts.get(usize::from(venue)).copied()
    }

    pub fn count_active_venues(&self) -> u64 {
        self.bond_accounts.len().saturating_sub(self.retired_count).max(1) as u64
    }

    pub fn is_valid(&self, key_set: &KeySet, ledger_time_ms: u64) -> bool {
        self.expiries_ms.get(key_set).is_some_and(|expiry_ms| ledger_time_ms < *expiry_ms)
    }

    /// Applies a change of the block of `header`, and returns its entries of the state tree.
    pub fn apply_change(
        &mut self,
        context: Context,
        header: &Header,
        signed: &SignedChange,
    ) -> Vec<(StateKey, StateValue)> {
        self.check_change(context, header, signed);
        let mut entries = Vec::new();
        let (venue, committees, overlap_ms) = match signed.change.action {
            ChangeAction::AddVenue { venue, ref keys } => {
                self.bond_accounts.push(keys.bond_account);
                entries.push((StateKey::BondAccount(venue), StateValue::Account(keys.bond_account)));
                (venue, &VenueCommittee::ALL[..], 0)
            }
            ChangeAction::RetireVenue { venue, overlap_ms } => (venue, &VenueCommittee::ALL[..], overlap_ms),
            ChangeAction::ReplaceDecisionNode { venue, overlap_ms, .. } => {
                (venue, &[VenueCommittee::Decision][..], overlap_ms)
            }
            ChangeAction::ReplaceInstructionNode { venue, overlap_ms, .. } => {
                (venue, &[VenueCommittee::Instruction][..], overlap_ms)
            }
            ChangeAction::ReplaceOperators(ref operators) => {
                self.operators = operators.clone();
                return entries;
            }
            ChangeAction::FreezeAccount { account } => {
                self.frozen_accounts.insert(account);
                return vec![(StateKey::IsFrozen(account), StateValue::IsFrozen(true))];
            }
            ChangeAction::UnfreezeAccount { account } => {
                self.frozen_accounts.remove(&account);
                return vec![(StateKey::IsFrozen(account), StateValue::IsFrozen(false))];
            }
            ChangeAction::ReplaceIssuerKey { account, .. } => {
                self.replaced_issuers.insert(account);
                return vec![(StateKey::IssuerRevision(account), StateValue::Revision(signed.change.number))];
            }
            ChangeAction::ReplaceSettlementNode { .. }
            | ChangeAction::RecoverCommittee(_)
            | ChangeAction::ChangeMarket { .. }
            | ChangeAction::AdoptRules(_) => return entries,
        };
        let is_affected =
            |key_set: &KeySet| key_set.venue == venue && committees.contains(&key_set.committee);
        for (_, expiry_ms) in self.expiries_ms.iter_mut().filter(|(key_set, _)| is_affected(key_set)) {
            *expiry_ms = header.ledger_time_ms.saturating_add(overlap_ms).min(*expiry_ms);
        }
        if matches!(signed.change.action, ChangeAction::RetireVenue { .. }) {
            self.retired_count += 1;
        } else {
            let revision = signed.change.number;
            self.expiries_ms.extend(
                committees.iter().map(|&committee| (KeySet { venue, committee, revision }, NO_EXPIRY)),
            );
        }
        let affected = self.expiries_ms.iter().filter(|(key_set, _)| is_affected(key_set));
        entries.extend(
            affected.map(|(key_set, expiry_ms)| (StateKey::KeySet(*key_set), StateValue::Expiry(*expiry_ms))),
        );
        entries
    }

    fn check_change(
        &mut self,
        context: Context,
        header: &Header,
        SignedChange { change, signatures }: &SignedChange,
    ) {
        let (number, digest, height) = (change.number, change.compute_digest(), header.height);
        let expected = (*context.configuration.get_network_id(), self.change_count + 1, self.last_digest);
        let is_next = (change.network_id, number, change.parent) == expected;
        require!(context, P6, is_next, "change {number} at height {height} is not the network's next change");
        let signers: HashSet<_> = (signatures.iter())
            .filter(|signed| self.operators.keys.contains(&signed.operator))
            .filter(|signed| signed.operator.verify(&digest, &signed.signature).is_ok())
            .map(|signed| signed.operator)
            .collect();
        let is_authorized = signers.len() >= usize::from(self.operators.threshold);
        require!(
            context,
            P1,
            is_authorized,
            "change {number} lacks the signatures of a threshold of operators"
        );
        (self.change_count, self.last_digest) = (number, digest);
    }
}
