//! Restarts a ledger whose committee has lost more than five disks. `journal/committee-recovery.md` has the argument.
//!
//! The survivors are [sealed](Seal) at one header. The operators sign a change that names it, and each survivor executes
//! that change as the next block. A store never executes two blocks at one height, or any after an epoch's last, so once
//! six correct survivors have done so, the other ten keys can certify nothing else. Only then do the lost nodes' keys
//! sign, which completes the certificates.
//!
//! The block also holds what no operator has signed: the list of approvals, and a nonce. The survivors therefore sign in the
//! order of their indexes, and each executes only the block that all earlier ones have signed.

mod seal;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Context as _, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use vireo_crypto::{PublicKey, Signature, SigningKey};
use vireo_protocol::{
    CertifiedHeader, ChangeAction, Configuration, EncodedSubmission, Header, NetworkId, NodeAddress,
    RecoverCommittee, SignedChange, Submission,
    limits::{SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM, SETTLEMENT_WEAK_QUORUM},
};
use vireo_runtime::{ChangeReceipt, FormatVersion};

pub use self::seal::{Seal, SealedState};
use crate::{Block, BlockProofs};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SignedHeader {
    header: Header,
    /// By node index.
    signatures: BTreeMap<u8, Signature>,
}

/// The file that passes from each operator and node to the next.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recovery {
    version: FormatVersion<2, 1>,
    network_id: NetworkId,
    /// The indexes of the sealed nodes.
    pub survivors: BTreeSet<u8>,
    /// The lowest height whose certificate some survivor lacks.
    pub(crate) first_height: u64,
    /// The last header that every survivor has executed.
    pub parent: Header,
    /// `None` if `parent` follows an uncertified change, whose receipt the next change needs. This file then only
    /// certifies that one.
    pub change: Option<SignedChange>,
    /// The block's view, which gives each recovery from the same backups its own history id. The first survivor draws it
    /// if the change accepts a loss. Version 1 has none.
    #[serde(default)]
    pub(crate) nonce: u32,
    /// Without a change, only these show that each survivor was sealed at `parent`.
    seals: Vec<Seal>,
    /// From `first_height` on. It is empty until a survivor has signed.
    headers: Vec<SignedHeader>,
    /// The certified changes so far.
    changes: Vec<ChangeReceipt>,
}

pub(crate) fn find_index(configuration: &Configuration, key: &PublicKey) -> Result<u8> {
    let (index, epoch) = (
        configuration.settlement_nodes.iter().position(|node| node == key),
        configuration.get_current_epoch().number,
    );
    Ok(index.with_context(|| format!("key {key} is not a settlement node's in epoch {epoch}"))? as u8)
}

fn apply_changes(
    configuration: &mut Arc<Configuration>,
    network_id: NetworkId,
    changes: &[ChangeReceipt],
) -> Result<()> {
    let expected = *configuration.get_network_id();
    ensure!(network_id == expected, "the file is for network {network_id}, expected {expected}");
    configuration.apply_receipts(changes.iter().map(|change| change.0.clone()), &mut rand::rng())?;
    Ok(())
}

/// Fails if `configuration` has a change that a ledger of `height` has not executed.
pub(crate) fn check_changes_end_by(configuration: &Configuration, height: u64) -> Result<()> {
    match configuration.list_changes().iter().find(|change| change.get_header().height > height) {
        Some(change) => bail!(
            "change {} is certified at height {}, and the ledger ends at height {height}",
            change.get_change().number,
            change.get_header().height
        ),
        None => Ok(()),
    }
}

fn list_other_indexes(indexes: &BTreeSet<u8>) -> Vec<u8> {
    (0..SETTLEMENT_NODE_COUNT as u8).filter(|index| !indexes.contains(index)).collect()
}

fn check_survivor_count(survivor_count: usize, is_loss_accepted: bool) -> Result<()> {
    ensure!(
        survivor_count >= SETTLEMENT_WEAK_QUORUM || (is_loss_accepted && survivor_count > 0),
        "only {survivor_count} survivors count, and below {SETTLEMENT_WEAK_QUORUM} final receipts may be lost; that takes --accept-loss"
    );
    Ok(())
}

impl Recovery {
    /// `new_nodes` take the indexes without a seal, in ascending order. `configuration` gains the changes of `seals`.
    pub fn propose(
        configuration: &mut Arc<Configuration>,
        seals: &[Seal],
        new_nodes: Vec<NodeAddress>,
        is_loss_accepted: bool,
    ) -> Result<Self> {
        let height = seals.iter().map(|seal| seal.state.executed_header.height).max().unwrap_or_default();
        check_changes_end_by(configuration, height).context(
            "no seal holds a change in the changes.json beside genesis.json; to discard it, replace that file with a sealed node's, and pass --accept-loss",
        )?;
        seals
            .iter()
            .try_for_each(|seal| apply_changes(configuration, seal.state.network_id, &seal.changes))?;
        check_changes_end_by(configuration, height).context(
            "no seal holds a change in a sealed node's changes.json; to discard it, seal again with --accept-loss",
        )?;
        let mut states = BTreeMap::new();
        for seal in seals {
            let index = seal.verify(configuration)?;
            ensure!(states.insert(index, seal.state).is_none(), "node {index} has two seals");
            ensure!(
                is_loss_accepted || !seal.state.has_lost_votes,
                "node {index} has lost its disk, so it is no survivor; leave its seal out, or pass --accept-loss"
            );
        }
        check_survivor_count(states.len(), is_loss_accepted)?;
        let parent = seals[0].state.executed_header;
        if states.values().any(|state| state.executed_header != parent) {
            let describe_state = |(index, state): (&u8, &SealedState)| {
                let id = state.executed_header.compute_id(&state.network_id);
                format!("\n  node {index}: height {}, header {:.16}", id.height, id.digest)
            };
            bail!(
                "the seals end at different headers; start the sealed nodes, which then catch up with one another, and seal them again{}",
                String::from_iter(states.iter().map(describe_state))
            );
        }
        let is_change_pending = parent.change_count != configuration.get_change_count();
        let intact_count = states.values().filter(|state| !state.has_lost_votes).count();
        ensure!(
            is_change_pending || intact_count < SETTLEMENT_QUORUM,
            "{intact_count} nodes are intact, so the ledger needs no recovery; delete sealed-{} from each data directory, and start them",
            configuration.get_current_epoch().number
        );
        let survivors = BTreeSet::from_iter(states.keys().copied());
        let lost_indexes = list_other_indexes(&survivors);
        ensure!(
            new_nodes.len() == lost_indexes.len(),
            "{} new nodes are named, expected one for each index without a seal: {lost_indexes:?}",
            new_nodes.len()
        );
        let network_id = *configuration.get_network_id();
        let action = ChangeAction::RecoverCommittee(RecoverCommittee {
            parent: parent.compute_id(&network_id),
            replacements: lost_indexes.into_iter().zip(new_nodes.iter().map(|node| node.key)).collect(),
            is_loss_accepted,
        });
        let change = (!is_change_pending)
            .then(|| configuration.create_change(action, new_nodes).map(SignedChange::new))
            .transpose()?;
        let certified_height =
            states.values().map(|state| state.certified_height).fold(parent.height, u64::min);
        let recovery = Self {
            version: FormatVersion,
            network_id,
            survivors,
            first_height: certified_height.saturating_add(1),
            parent,
            change,
            nonce: 0,
            seals: seals.iter().map(Seal::copy_without_changes).collect(),
            headers: Vec::new(),
            changes: configuration.list_receipts_after(0).map(ChangeReceipt).collect(),
        };
        recovery.verify(configuration)?;
        Ok(recovery)
    }

    /// Checks everything except the operators' signatures, and adds the file's changes to `configuration`.
    pub fn verify(&self, configuration: &mut Arc<Configuration>) -> Result<()> {
        apply_changes(configuration, self.network_id, &self.changes)?;
        let (change_count, epoch) = (configuration.get_change_count(), configuration.get_current_epoch());
        ensure!(
            change_count as usize == self.changes.len(),
            "the recovery is finished or outdated: it follows {} changes, and the ledger has {change_count}; if it is meant to discard the others, replace the changes.json beside genesis.json with a sealed node's",
            self.changes.len()
        );
        ensure!(
            self.parent.height > 0 && self.first_height > epoch.get_base_height() && self.count_headers() > 0,
            "first_height {} and the parent at height {} do not fit epoch {}",
            self.first_height,
            self.parent.height,
            epoch.number
        );
        if let Some(signed) = &self.change {
            configuration.check_next_change(&signed.change)?;
            let ChangeAction::RecoverCommittee(action) = &signed.change.action else {
                bail!("the file's change is not a recovery")
            };
            ensure!(
                action.parent == self.parent.compute_id(&self.network_id)
                    && self.parent.change_count == change_count,
                "the change names header {:.16} at height {}, which is not the file's parent",
                action.parent.digest,
                action.parent.height
            );
            let replaced_indexes = action.replacements.iter().map(|(index, _)| *index).collect();
            ensure!(
                self.survivors.iter().eq(&list_other_indexes(&replaced_indexes)),
                "the survivors are not the nodes that the change keeps"
            );
        }
        self.verify_seals(configuration)?;
        self.verify_headers(configuration)
    }

    fn verify_seals(&self, configuration: &Configuration) -> Result<()> {
        let parent_seals = self.seals.iter().filter(|seal| seal.state.executed_header == self.parent);
        let sealed_indexes = parent_seals.map(|seal| seal.verify(configuration)).collect::<Result<_>>()?;
        match self.survivors.difference(&sealed_indexes).next() {
            Some(index) => bail!("survivor {index} has no seal at the file's parent"),
            None => Ok(()),
        }
    }

    fn count_headers(&self) -> u64 {
        self.parent
            .height
            .saturating_add(1 + u64::from(self.change.is_some()))
            .saturating_sub(self.first_height)
    }

    fn verify_headers(&self, configuration: &Configuration) -> Result<()> {
        if self.headers.is_empty() {
            return Ok(());
        }
        let (header_count, expected_count) = (self.headers.len() as u64, self.count_headers());
        ensure!(
            header_count == expected_count,
            "the file has {header_count} headers, expected {expected_count}"
        );
        let mut expected_digest = self.parent.compute_digest(&self.network_id);
        let block_digest = self.create_block().map(|proofs| proofs.block.compute_digest(&self.network_id));
        for (offset, SignedHeader { header, signatures }) in self.headers.iter().enumerate().rev() {
            let (height, digest) =
                (self.first_height + offset as u64, header.compute_digest(&self.network_id));
            let is_linked = if height > self.parent.height {
                header.parent == expected_digest
                    && Some(header.block_digest) == block_digest
                    && header.is_last_of_epoch
            } else {
                digest == std::mem::replace(&mut expected_digest, header.parent)
            };
            ensure!(
                is_linked
                    && (header.height, header.epoch) == (height, configuration.get_current_epoch().number),
                "the header at height {height} does not belong to this recovery"
            );
            for (&index, signature) in signatures {
                let key = configuration.settlement_nodes.get(usize::from(index));
                ensure!(
                    key.is_some_and(|key| key.verify(&digest, signature).is_ok()),
                    "the signature of node {index} at height {height} is invalid"
                );
            }
        }
        Ok(())
    }

    /// Like [`Self::verify`], and also checks the operators' signatures.
    pub(crate) fn verify_approved(&self, configuration: &mut Arc<Configuration>) -> Result<()> {
        self.verify(configuration)?;
        let Some(signed) = &self.change else { return Ok(()) };
        configuration.check_signed_change(signed).context("the operators have not approved the recovery")?;
        // Any other list of the same approvals would give another block.
        let threshold = configuration.operators.threshold;
        ensure!(
            signed.signatures.len() == usize::from(threshold)
                && signed.signatures.is_sorted_by_key(|signature| signature.operator),
            "the file's approvals are altered: expected exactly {threshold}, in ascending order of key"
        );
        Ok(())
    }

    /// Adds an operator's signature. The block commits to the set of signatures, so that ends at the threshold.
    pub fn approve(&mut self, configuration: &Configuration, operator_key: &SigningKey) -> Result<()> {
        let signed =
            self.change.as_mut().context("the file holds no change, so it needs no operator's approval")?;
        let (operator, operators) = (operator_key.get_public_key(), &configuration.operators);
        ensure!(operators.keys.contains(&operator), "{operator} is not an operator's key");
        ensure!(
            signed.signatures.len() < usize::from(operators.threshold)
                || signed.signatures.iter().any(|signature| signature.operator == operator),
            "the file already has its {} approvals",
            operators.threshold
        );
        signed.add_signature(operator_key);
        signed.signatures.sort_by_key(|signature| signature.operator);
        Ok(())
    }

    /// Returns the block that holds only the change. It adds 1 ms of ledger time, and starts no window.
    pub(crate) fn create_block(&self) -> Option<BlockProofs> {
        let encoded = EncodedSubmission::new(&Submission::Change(Box::new(self.change.clone()?)));
        let block = Block {
            view: self.nonce.into(),
            parent: self.parent.block_digest,
            height: self.parent.height.saturating_add(1),
            wall_time_ms: self.parent.wall_time_ms.saturating_add(1),
            certified_height: 0,
            submissions: vec![encoded.compute_digest()],
        };
        Some(BlockProofs { block, submissions: vec![encoded] })
    }

    pub(crate) fn permits_restored_nodes(&self) -> bool {
        self.change.as_ref().is_none_or(|signed| signed.change.accepts_loss())
    }

    /// Discards the headers if only `absent_indexes` vouch for them. Returns whether the next signer is the first.
    pub(crate) fn discard_absent_signers(&mut self, absent_indexes: &BTreeSet<u8>) -> bool {
        if self.list_signers().is_subset(absent_indexes) {
            self.headers.clear();
        }
        self.headers.is_empty()
    }

    /// Checks that node `index`, whose ledger ends at the parent, may execute the block.
    pub(crate) fn check_signing_order(&self, index: u8, absent_indexes: &BTreeSet<u8>) -> Result<()> {
        let signers = self.list_signers();
        ensure!(
            !signers.contains(&index),
            "node {index} has signed this file, and has been restored since; a further recovery begins with `recovery seal`"
        );
        let earlier_indexes = BTreeSet::from_iter(self.survivors.range(..index).copied());
        let missing_indexes = &(&earlier_indexes - absent_indexes) - &signers;
        ensure!(
            missing_indexes.is_empty(),
            "survivors {missing_indexes:?} must sign before node {index}; pass --absent for one that cannot or will not"
        );
        Ok(())
    }

    pub(crate) fn list_headers(&self) -> Vec<Header> {
        self.headers.iter().map(|signed| signed.header).collect()
    }

    /// Signs `headers`, which begin at `first_height`, as node `index`.
    pub(crate) fn sign_headers(
        &mut self,
        headers: &[Header],
        index: u8,
        signing_key: &SigningKey,
    ) -> Result<()> {
        if self.headers.is_empty() {
            self.headers =
                headers.iter().map(|&header| SignedHeader { header, signatures: BTreeMap::new() }).collect();
        }
        ensure!(
            self.list_headers() == headers,
            "node {index} has executed other headers than nodes {:?}, so one side is faulty",
            self.list_signers()
        );
        for SignedHeader { header, signatures } in &mut self.headers {
            signatures.insert(index, signing_key.sign(&header.compute_digest(&self.network_id)));
        }
        Ok(())
    }

    /// Returns the nodes that have signed every header.
    pub fn list_signers(&self) -> BTreeSet<u8> {
        let candidates = self.headers.first().into_iter().flat_map(|first| first.signatures.keys().copied());
        candidates
            .filter(|index| self.headers.iter().all(|signed| signed.signatures.contains_key(index)))
            .collect()
    }

    /// Checks that the key of a lost node may sign: each survivor outside `absent_indexes` has, and they are at least six.
    ///
    /// Any six are not enough. If liars are among them, the one correct survivor that has signed another header could be missing.
    pub(crate) fn check_survivor_signatures(
        &self,
        absent_indexes: &BTreeSet<u8>,
        is_loss_accepted: bool,
    ) -> Result<()> {
        let (signers, required) = (self.list_signers(), &self.survivors - absent_indexes);
        let missing_indexes = &required - &signers;
        ensure!(missing_indexes.is_empty(), "survivors {missing_indexes:?} have not signed yet");
        check_survivor_count(required.len(), is_loss_accepted)
    }

    /// Returns a verified certificate for each header.
    pub(crate) fn create_certificates(
        &self,
        configuration: &mut Arc<Configuration>,
    ) -> Result<Vec<CertifiedHeader>> {
        apply_changes(configuration, self.network_id, &self.changes)?;
        let signer_count = self.list_signers().len();
        ensure!(
            signer_count >= SETTLEMENT_QUORUM,
            "{signer_count} nodes have signed, expected {SETTLEMENT_QUORUM}"
        );
        let create_certificate = |SignedHeader { header, signatures }: &SignedHeader| {
            let signatures = signatures.clone().into_iter().take(SETTLEMENT_QUORUM).collect();
            let certificate = CertifiedHeader::new(*header, signatures);
            (certificate.verify(configuration, &mut rand::rng()))
                .with_context(|| format!("the certificate at height {} is invalid", header.height))?;
            Ok(certificate)
        };
        self.headers.iter().map(create_certificate).collect()
    }
}
