//! A network's genesis file together with the certified changes so far. Every verifier takes one.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    ops::Deref,
    sync::Arc,
};

use commonware_utils::Hostname;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use vireo_crypto::{Digest, PublicKey, hash};

use crate::{
    AccountRegistry, Change, ChangeAction, ChangeError, Event, GenesisError, GenesisSpec, Header, HeaderId,
    KeySet, NetworkId, NodeAddress, Operators, Receipt, Revision, SignedChange, Venue, VenueCommittee,
    VenueId, VenueRevisions,
    limits::{MAX_ADDRESS_BYTES, MAX_OVERLAP_MS, SETTLEMENT_NODE_COUNT, SETTLEMENT_WEAK_QUORUM},
};

/// The heights for which one settlement committee is responsible.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Epoch {
    /// The first epoch has number 0.
    pub number: u32,
    /// The last header of the previous epoch.
    pub base: Option<Header>,
    pub settlement_nodes: [PublicKey; SETTLEMENT_NODE_COUNT],
}

impl Epoch {
    /// Returns the height above which the epoch's blocks begin.
    pub fn get_base_height(&self) -> u64 {
        self.base.map_or(0, |header| header.height)
    }
}

/// A change that the ledger has executed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertifiedChange(Arc<Receipt>);

impl CertifiedChange {
    pub fn get_receipt(&self) -> &Arc<Receipt> {
        &self.0
    }

    pub fn get_header(&self) -> &Header {
        self.0.get_header()
    }

    pub fn get_signed_change(&self) -> &SignedChange {
        self.0.get_event().find_change().expect("Configuration::apply_receipt checked the event")
    }

    pub fn get_change(&self) -> &Change {
        &self.get_signed_change().change
    }
}

/// A node's position in a venue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot {
    pub venue: VenueId,
    pub committee: VenueCommittee,
    pub index: usize,
}

/// Dereferences to the *current* keys. Earlier ones remain available by epoch and by revision.
///
/// Any two configurations of a network agree as far as both reach, unless a recovery has discarded a change. The
/// serialized form is the genesis file, without the changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "GenesisSpec", into = "GenesisSpec")]
pub struct Configuration {
    network_id: NetworkId,
    genesis: Arc<GenesisSpec>,
    current: GenesisSpec,
    changes: Vec<CertifiedChange>,
    epochs: Vec<Epoch>,
    /// Each venue as it was when the key set took effect.
    key_sets: BTreeMap<KeySet, Venue>,
    retired_venues: BTreeSet<VenueId>,
    rules_revision: Revision,
    /// Every key that a settlement node or a venue's node has ever had.
    node_keys: BTreeSet<PublicKey>,
    accounts: AccountRegistry,
}

impl Configuration {
    pub fn get_network_id(&self) -> &NetworkId {
        &self.network_id
    }

    /// Returns the content of the genesis file, which no change affects.
    pub fn get_genesis_spec(&self) -> &GenesisSpec {
        &self.genesis
    }

    /// Returns the changes in order. The one at index `i` has number `i + 1`.
    pub fn list_changes(&self) -> &[CertifiedChange] {
        &self.changes
    }

    /// Returns the receipts of the changes whose number is above `change_count`.
    pub fn list_receipts_after(&self, change_count: u32) -> impl Iterator<Item = Arc<Receipt>> {
        self.changes.iter().skip(change_count as usize).map(|change| change.0.clone())
    }

    pub fn get_change_count(&self) -> u32 {
        self.changes.len() as u32
    }

    /// Returns the number of the change that adopted the latest rules, or 0 for those of the genesis file.
    pub fn get_rules_revision(&self) -> Revision {
        self.rules_revision
    }

    pub fn get_accounts(&self) -> &AccountRegistry {
        &self.accounts
    }

    pub fn get_current_epoch(&self) -> &Epoch {
        self.epochs.last().expect("epoch 0 always exists")
    }

    pub fn list_epochs(&self) -> &[Epoch] {
        &self.epochs
    }

    /// Returns the epoch that contains `height`, as far as the changes so far show.
    pub fn find_epoch(&self, height: u64) -> &Epoch {
        &self.epochs[self.epochs[1..].partition_point(|epoch| epoch.get_base_height() < height)]
    }

    /// Returns the latest keys of `venue`, which may be retired.
    pub fn get_venue(&self, venue: VenueId) -> Option<&Venue> {
        self.venues.get(usize::from(venue))
    }

    /// Returns the venue as it was when `key_set` took effect. Only the keys of that committee are meaningful.
    pub fn get_key_set(&self, key_set: &KeySet) -> Option<&Venue> {
        self.key_sets.get(key_set)
    }

    /// Returns the latest revisions of `venue`, or zeros if it does not exist.
    pub fn get_revisions(&self, venue: VenueId) -> VenueRevisions {
        let find_revision = |committee| {
            let [first, last] = [0, Revision::MAX].map(|revision| KeySet { venue, committee, revision });
            self.key_sets.range(first..=last).next_back().map_or(0, |(key_set, _)| key_set.revision)
        };
        VenueRevisions {
            decision: find_revision(VenueCommittee::Decision),
            instruction: find_revision(VenueCommittee::Instruction),
        }
    }

    /// Returns the slot that `node_key` holds or has held. No key ever has two.
    pub fn find_slot(&self, node_key: &PublicKey) -> Option<Slot> {
        self.key_sets.iter().find_map(|(&KeySet { venue, committee, .. }, keys)| {
            let nodes = match committee {
                VenueCommittee::Decision => &keys.decision_nodes,
                VenueCommittee::Instruction => &keys.instruction_nodes,
            };
            Some(Slot { venue, committee, index: nodes.iter().position(|key| key == node_key)? })
        })
    }

    /// Returns the ledger time from which `key_set` is invalid, or `u64::MAX` if no change has superseded it.
    pub fn find_expiry_ms(&self, key_set: &KeySet) -> u64 {
        let find_expiry_ms = |certified: &CertifiedChange| {
            let (venue, overlap_ms) = match (&certified.get_change().action, key_set.committee) {
                (&ChangeAction::RetireVenue { venue, overlap_ms }, _)
                | (&ChangeAction::ReplaceDecisionNode { venue, overlap_ms, .. }, VenueCommittee::Decision)
                | (
                    &ChangeAction::ReplaceInstructionNode { venue, overlap_ms, .. },
                    VenueCommittee::Instruction,
                ) => (venue, overlap_ms),
                _ => return None,
            };
            (venue == key_set.venue).then(|| certified.get_header().ledger_time_ms.saturating_add(overlap_ms))
        };
        self.changes
            .iter()
            .skip(key_set.revision as usize)
            .filter_map(find_expiry_ms)
            .min()
            .unwrap_or(u64::MAX)
    }

    pub fn is_venue_active(&self, venue: VenueId) -> bool {
        self.get_venue(venue).is_some() && !self.retired_venues.contains(&venue)
    }

    /// Returns the cap on one venue's pending evidence weight.
    pub fn get_venue_weight_cap(&self) -> u64 {
        self.parameters.compute_venue_weight_cap((self.venues.len() - self.retired_venues.len()) as u64)
    }

    /// Returns whether `key` is, or ever was, that of a settlement node or of a venue's node.
    pub fn is_node_key(&self, key: &PublicKey) -> bool {
        self.node_keys.contains(key)
    }

    /// Returns the addresses that the changes have carried.
    pub fn list_addresses(&self) -> impl Iterator<Item = &NodeAddress> {
        self.changes.iter().flat_map(|change| &change.get_change().addresses)
    }

    /// Returns the unsigned next change, if `action` applies to this configuration.
    pub fn create_change(
        &self,
        action: ChangeAction,
        addresses: Vec<NodeAddress>,
    ) -> Result<Change, ChangeError> {
        let (number, parent) = (self.get_change_count() + 1, self.compute_parent_digest());
        let change = Change { network_id: self.network_id, number, parent, action, addresses };
        self.check_next_change(&change)?;
        Ok(change)
    }

    /// Checks everything about the next change except its signatures.
    pub fn check_next_change(&self, change: &Change) -> Result<(), ChangeError> {
        self.compute_next_spec(change).map(drop)
    }

    /// Checks `signed` against the configuration that precedes its number, so the result is the same at every
    /// node that knows that configuration.
    pub fn check_signed_change(&self, signed: &SignedChange) -> Result<(), ChangeError> {
        let change = &signed.change;
        let earlier_changes = (change.number.checked_sub(1))
            .and_then(|change_count| self.changes.get(..change_count as usize))
            .ok_or(ChangeError::WrongNumber {
                expected: self.get_change_count() + 1,
                actual: change.number,
            })?;
        self.check_network(change)?;
        signed.check_signatures(find_operators(earlier_changes).unwrap_or(&self.genesis.operators))?;
        if earlier_changes.len() == self.changes.len() {
            return self.check_next_change(change);
        }
        self.copy_first_changes(earlier_changes.len()).check_next_change(change)
    }

    /// Returns the configuration as it was after `change_count` changes.
    pub(crate) fn copy_first_changes(&self, change_count: usize) -> Self {
        let mut earlier = Self::from_valid_spec(self.genesis.clone());
        for certified in &self.changes[..change_count] {
            earlier.append_change(certified.clone()).expect("the same changes have applied before");
        }
        earlier
    }

    /// Verifies and applies the receipt of the next change. Returns false if its number is already known.
    pub fn apply_receipt(
        &mut self,
        receipt: Arc<Receipt>,
        rng: &mut impl CryptoRng,
    ) -> Result<bool, ChangeError> {
        let Event::ConfigurationChanged(signed) = receipt.get_event() else {
            return Err(ChangeError::WrongEvent);
        };
        let number = signed.change.number;
        if number <= self.get_change_count() {
            return Ok(false);
        }
        if let Some(rules) = receipt.get_event().find_unsupported_rules() {
            receipt.verify(self, rng).map_err(|source| ChangeError::InvalidReceipt { number, source })?;
            return Err(ChangeError::UnsupportedRules(rules));
        }
        self.check_signed_change(signed)?;
        let &Header { height, parent, .. } = receipt.get_header();
        if let ChangeAction::RecoverCommittee(recovery) = &signed.change.action
            && recovery.parent != (HeaderId { height: height.saturating_sub(1), digest: parent })
        {
            return Err(ChangeError::WrongRecoveryParent { height });
        }
        receipt.verify(self, rng).map_err(|source| ChangeError::InvalidReceipt { number, source })?;
        self.append_change(CertifiedChange(receipt))?;
        Ok(true)
    }

    /// Applies `receipts` in order to a shared configuration, and returns whether any was new. After an error,
    /// the receipts before the invalid one remain applied.
    pub fn apply_receipts(
        self: &mut Arc<Self>,
        receipts: impl IntoIterator<Item = Arc<Receipt>>,
        rng: &mut impl CryptoRng,
    ) -> Result<bool, ChangeError> {
        let change_count = self.get_change_count();
        for receipt in receipts {
            if receipt.get_event().find_change().is_none_or(|signed| signed.change.number > change_count) {
                Arc::make_mut(self).apply_receipt(receipt, rng)?;
            }
        }
        Ok(self.get_change_count() > change_count)
    }

    fn from_valid_spec(genesis: Arc<GenesisSpec>) -> Self {
        let mut configuration = Self {
            network_id: NetworkId(hash("vireo/genesis", &*genesis).0),
            current: GenesisSpec::clone(&genesis),
            changes: Vec::new(),
            epochs: vec![Epoch { number: 0, base: None, settlement_nodes: genesis.settlement_nodes }],
            key_sets: BTreeMap::new(),
            retired_venues: BTreeSet::new(),
            rules_revision: 0,
            node_keys: genesis.list_node_keys().copied().collect(),
            accounts: AccountRegistry::new(&genesis),
            genesis,
        };
        for venue in 0..configuration.venues.len() as VenueId {
            configuration.add_key_sets(venue, &VenueCommittee::ALL, 0);
        }
        configuration
    }

    fn add_key_sets(&mut self, venue: VenueId, committees: &[VenueCommittee], revision: Revision) {
        for &committee in committees {
            let keys = self.current.venues[usize::from(venue)].clone();
            self.key_sets.insert(KeySet { venue, committee, revision }, keys);
        }
    }

    fn append_change(&mut self, certified: CertifiedChange) -> Result<(), ChangeError> {
        let change = certified.get_change();
        self.current = self.compute_next_spec(change)?;
        self.node_keys.extend(self.current.list_node_keys());
        match change.action {
            ChangeAction::ReplaceSettlementNode { .. } | ChangeAction::RecoverCommittee(_) => {
                self.epochs.push(Epoch {
                    number: self.epochs.len() as u32,
                    base: Some(*certified.get_header()),
                    settlement_nodes: self.current.settlement_nodes,
                })
            }
            ChangeAction::AddVenue { venue, .. } => {
                self.add_key_sets(venue, &VenueCommittee::ALL, change.number);
            }
            ChangeAction::RetireVenue { venue, .. } => _ = self.retired_venues.insert(venue),
            ChangeAction::ReplaceDecisionNode { venue, .. } => {
                self.add_key_sets(venue, &[VenueCommittee::Decision], change.number);
            }
            ChangeAction::ReplaceInstructionNode { venue, .. } => {
                self.add_key_sets(venue, &[VenueCommittee::Instruction], change.number);
            }
            ChangeAction::AdoptRules(_) => self.rules_revision = change.number,
            ChangeAction::FreezeAccount { .. }
            | ChangeAction::UnfreezeAccount { .. }
            | ChangeAction::ReplaceIssuerKey { .. } => self.accounts.apply_change(change),
            ChangeAction::ReplaceOperators(_) | ChangeAction::ChangeMarket { .. } => {}
        }
        self.changes.push(certified);
        Ok(())
    }

    fn compute_parent_digest(&self) -> Digest {
        self.changes.last().map(|last| last.get_change().compute_digest()).unwrap_or_default()
    }

    fn check_network(&self, change: &Change) -> Result<(), ChangeError> {
        if change.network_id == self.network_id {
            return Ok(());
        }
        Err(ChangeError::WrongNetwork { expected: self.network_id, actual: change.network_id })
    }

    /// Returns the keys after `change`, or why it cannot be the next change.
    fn compute_next_spec(&self, change: &Change) -> Result<GenesisSpec, ChangeError> {
        self.check_network(change)?;
        let (number, parent) = (self.get_change_count() + 1, self.compute_parent_digest());
        if change.number != number {
            return Err(ChangeError::WrongNumber { expected: number, actual: change.number });
        }
        if change.parent != parent {
            return Err(ChangeError::WrongParent { expected: parent, actual: change.parent });
        }
        let mut spec = self.current.clone();
        let new_keys = self.apply_action(&change.action, &mut spec)?;
        // Earlier rules let a node take an issuer's key, and their stored changes must stay valid.
        let is_issuer_key = |key| {
            self.get_rules().allows_account_changes() && self.accounts.find_issuer_account(key).is_some()
        };
        if let Some(&key) = new_keys.iter().find(|key| self.node_keys.contains(key) || is_issuer_key(key)) {
            return Err(ChangeError::ReusedKey(key));
        }
        check_keys(&new_keys)?;
        check_addresses(change, &new_keys)?;
        spec.validate()?;
        Ok(spec)
    }

    /// Applies `action` to `spec`, and returns the node keys that it introduces.
    fn apply_action(
        &self,
        action: &ChangeAction,
        spec: &mut GenesisSpec,
    ) -> Result<Vec<PublicKey>, ChangeError> {
        Ok(match *action {
            ChangeAction::ReplaceSettlementNode { index, key } => {
                replace_key(&mut spec.settlement_nodes, index, key)?;
                vec![key]
            }
            ChangeAction::RecoverCommittee(ref recovery) => {
                let replacements = &recovery.replacements;
                let min_survivor_count = if recovery.is_loss_accepted { 1 } else { SETTLEMENT_WEAK_QUORUM };
                let (max, actual) = (SETTLEMENT_NODE_COUNT - min_survivor_count, replacements.len());
                if actual > max {
                    return Err(ChangeError::TooManyReplacements { max, actual });
                }
                if !replacements.is_sorted_by(|left, right| left.0 < right.0) {
                    return Err(ChangeError::UnorderedReplacements);
                }
                for &(index, key) in replacements {
                    replace_key(&mut spec.settlement_nodes, index, key)?;
                }
                replacements.iter().map(|&(_, key)| key).collect()
            }
            ChangeAction::AddVenue { venue, ref keys } => {
                if usize::from(venue) != spec.venues.len() {
                    return Err(ChangeError::WrongVenueId { expected: spec.venues.len(), actual: venue });
                }
                check_keys([&keys.instruction_key, &keys.bond_account])?;
                spec.venues.push(Venue::clone(keys));
                [keys.decision_nodes, keys.instruction_nodes].concat()
            }
            ChangeAction::RetireVenue { venue, overlap_ms } => {
                self.check_supersession(venue, overlap_ms)?;
                if self.retired_venues.len() + 1 == spec.venues.len() {
                    return Err(ChangeError::LastVenue(venue));
                }
                Vec::new()
            }
            ChangeAction::ReplaceDecisionNode { venue, index, key, overlap_ms } => {
                self.check_supersession(venue, overlap_ms)?;
                replace_key(&mut spec.venues[usize::from(venue)].decision_nodes, index, key)?;
                vec![key]
            }
            ChangeAction::ReplaceInstructionNode { venue, index, key, group_key, overlap_ms } => {
                self.check_supersession(venue, overlap_ms)?;
                check_keys([&group_key])?;
                let keys = &mut spec.venues[usize::from(venue)];
                keys.instruction_key = group_key;
                let previous_key = replace_key(&mut keys.instruction_nodes, index, key)?;
                Vec::from_iter((key != previous_key).then_some(key))
            }
            ChangeAction::ReplaceOperators(ref operators) => {
                spec.operators = operators.clone();
                spec.validate()?;
                check_keys(&operators.keys)?;
                Vec::new()
            }
            ChangeAction::ChangeMarket { .. } => Vec::new(),
            ChangeAction::AdoptRules(rules) => {
                if rules == spec.get_rules() || rules.version < spec.version.max(2) {
                    return Err(ChangeError::RulesNotNew(rules.version));
                }
                (spec.version, spec.parameters.proof_scheme) = (rules.version, rules.proof_scheme);
                Vec::new()
            }
            ChangeAction::FreezeAccount { .. } | ChangeAction::UnfreezeAccount { .. } => {
                self.check_account_change(action)?;
                Vec::new()
            }
            ChangeAction::ReplaceIssuerKey { key, .. } => {
                self.check_account_change(action)?;
                vec![key]
            }
        })
    }

    fn check_account_change(&self, action: &ChangeAction) -> Result<(), ChangeError> {
        if !self.get_rules().allows_account_changes() {
            return Err(ChangeError::RulesTooOld(self.version));
        }
        self.accounts.check_action(action)
    }

    fn check_supersession(&self, venue: VenueId, overlap_ms: u64) -> Result<(), ChangeError> {
        if !self.is_venue_active(venue) {
            return Err(ChangeError::InactiveVenue(venue));
        }
        if overlap_ms > MAX_OVERLAP_MS {
            return Err(ChangeError::OverlapTooLong { max: MAX_OVERLAP_MS, actual: overlap_ms });
        }
        Ok(())
    }
}

/// Returns the operators that the latest of `changes` to replace them has named.
fn find_operators(changes: &[CertifiedChange]) -> Option<&Operators> {
    changes.iter().rev().find_map(|certified| match &certified.get_change().action {
        ChangeAction::ReplaceOperators(operators) => Some(operators),
        _ => None,
    })
}

/// Returns the previous key at `index`.
fn replace_key(keys: &mut [PublicKey], index: u8, key: PublicKey) -> Result<PublicKey, ChangeError> {
    let error = ChangeError::IndexOutOfRange { index, node_count: keys.len() };
    keys.get_mut(usize::from(index)).map(|entry| std::mem::replace(entry, key)).ok_or(error)
}

fn check_keys<'a>(keys: impl IntoIterator<Item = &'a PublicKey>) -> Result<(), ChangeError> {
    keys.into_iter().find(|key| !key.is_valid()).map_or(Ok(()), |&key| Err(ChangeError::InvalidKey(key)))
}

fn check_addresses(change: &Change, new_keys: &[PublicKey]) -> Result<(), ChangeError> {
    let (expected, actual) = (new_keys.len(), change.addresses.len());
    if actual != expected {
        return Err(ChangeError::WrongAddressCount { expected, actual });
    }
    let is_settlement_node = change.action.ends_epoch();
    let max_process_count =
        if matches!(change.action, ChangeAction::ReplaceIssuerKey { .. }) { 2 } else { 1 };
    let is_valid = |entry: &NodeAddress| entry.address.splitn(max_process_count, ',').all(is_valid_address);
    for &key in new_keys {
        let entry = (change.addresses.iter().find(|entry| entry.key == key && is_valid(entry)))
            .ok_or(ChangeError::InvalidAddress { key, field: "address" })?;
        if !entry.consensus_address.as_deref().map_or(!is_settlement_node, is_valid_address) {
            return Err(ChangeError::InvalidAddress { key, field: "consensus_address" });
        }
    }
    Ok(())
}

/// A host name follows the rule of the consensus network, since no settlement node starts with one that breaks it.
fn is_valid_address(address: &str) -> bool {
    let is_named = |(host, port): (&str, &str)| Hostname::new(host).is_ok() && port.parse::<u16>().is_ok();
    address.len() <= MAX_ADDRESS_BYTES
        && (address.parse::<SocketAddr>().is_ok() || address.rsplit_once(':').is_some_and(is_named))
}

impl Deref for Configuration {
    type Target = GenesisSpec;

    fn deref(&self) -> &GenesisSpec {
        &self.current
    }
}

impl From<Configuration> for GenesisSpec {
    fn from(configuration: Configuration) -> Self {
        Arc::unwrap_or_clone(configuration.genesis)
    }
}

impl TryFrom<GenesisSpec> for Configuration {
    type Error = GenesisError;

    fn try_from(spec: GenesisSpec) -> Result<Self, GenesisError> {
        spec.validate()?;
        Ok(Self::from_valid_spec(Arc::new(spec)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accept_only_addresses_that_a_node_can_dial() {
        assert!(["node-3.example.com:7000", "10.0.0.3:7000", "[::1]:7000"].into_iter().all(is_valid_address));
        assert!(
            !["node_3:7000", "node..com:7000", "::1:7000", "node:70000", "node"]
                .into_iter()
                .any(is_valid_address)
        );
    }
}
