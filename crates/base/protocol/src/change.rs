//! The numbered changes to a network's configuration, each signed by a threshold of operators.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vireo_crypto::{Digest, PublicKey, Signature, SigningKey, hash};

use crate::{GenesisError, HeaderId, NetworkId, Operators, ReceiptError, Venue, VenueId};

/// The number of the change that gave a venue's committee or an issuer its keys, or 0 for those of the genesis file.
pub type Revision = u32;

/// The two committees of a venue, each of which has its own revisions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum VenueCommittee {
    Decision,
    Instruction,
}

impl VenueCommittee {
    pub const ALL: [Self; 2] = [Self::Decision, Self::Instruction];
}

/// Names one set of keys that a venue has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct KeySet {
    pub venue: VenueId,
    pub committee: VenueCommittee,
    pub revision: Revision,
}

/// The keys on which an instruction batch relies. It executes only while both sets are valid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct VenueRevisions {
    /// The oldest revision among the certificates of the batch's decisions, claims included.
    pub decision: Revision,
    /// The revision whose group key signs the batch.
    pub instruction: Revision,
}

impl VenueRevisions {
    pub fn list_key_sets(self, venue: VenueId) -> [KeySet; 2] {
        [(VenueCommittee::Decision, self.decision), (VenueCommittee::Instruction, self.instruction)]
            .map(|(committee, revision)| KeySet { venue, committee, revision })
    }
}

/// Names one signing key that an issuer has had. The key of revision 0 is `account` itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct IssuerKeyId {
    pub account: PublicKey,
    pub revision: Revision,
}

/// Rotating a node's key is the same action as replacing the node.
///
/// Superseded venue keys stay valid for `overlap_ms` of ledger time, so that trades in flight complete.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum ChangeAction {
    /// Ends the epoch with the block that executes it.
    ReplaceSettlementNode {
        index: u8,
        key: PublicKey,
    },
    /// `venue` is the next unused id. Its bond account starts empty.
    AddVenue {
        venue: VenueId,
        keys: Box<Venue>,
    },
    /// The venue keeps its id, and its pending claims run their course.
    RetireVenue {
        venue: VenueId,
        overlap_ms: u64,
    },
    ReplaceDecisionNode {
        venue: VenueId,
        index: u8,
        key: PublicKey,
        overlap_ms: u64,
    },
    /// `key` may be the present one, to renew only the FROST `group_key`.
    ReplaceInstructionNode {
        venue: VenueId,
        index: u8,
        key: PublicKey,
        group_key: PublicKey,
        overlap_ms: u64,
    },
    ReplaceOperators(Operators),
    /// Commits to the next change of the members, instruments or business date. `digest` must be salted.
    ChangeMarket {
        digest: Digest,
    },
    /// A submission that names earlier rules stays valid, so that trades and disputes in flight complete.
    AdoptRules(crate::Rules),
    /// Forms a block by itself, outside consensus, and ends the epoch with it.
    RecoverCommittee(RecoverCommittee),
    /// Execution then refuses with [`crate::Refusal::AccountFrozen`]. Deposits, pending claims, releases and bonds go on.
    FreezeAccount {
        account: PublicKey,
    },
    UnfreezeAccount {
        account: PublicKey,
    },
    /// `key` signs for the issuer's `account` and identifies its node. Earlier keys have no overlap.
    ReplaceIssuerKey {
        account: PublicKey,
        key: PublicKey,
    },
}

impl ChangeAction {
    pub fn ends_epoch(&self) -> bool {
        matches!(self, Self::ReplaceSettlementNode { .. } | Self::RecoverCommittee(_))
    }
}

/// Restarts a ledger that has halted for good, since more than five settlement nodes have lost their disks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecoverCommittee {
    /// The only header that the change's block can follow.
    pub parent: HeaderId,
    /// The index and the new key of each node that is no survivor, in ascending order of index.
    pub replacements: Vec<(u8, PublicKey)>,
    /// Whether fewer than six survivors vouch for `parent`, so that final receipts may be lost.
    pub is_loss_accepted: bool,
}

/// Where a node that a change introduces listens, as `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeAddress {
    pub key: PublicKey,
    /// An issuer with a standby has two, separated by a comma.
    pub address: String,
    /// For a settlement node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub consensus_address: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    pub network_id: NetworkId,
    /// The first change has number 1.
    pub number: u32,
    /// The digest of the previous change, or zero. A signature is thus void if another change takes its number.
    pub parent: Digest,
    pub action: ChangeAction,
    /// One for each node key that `action` introduces.
    pub addresses: Vec<NodeAddress>,
}

impl Change {
    /// Returns the digest that operators sign.
    pub fn compute_digest(&self) -> Digest {
        hash("vireo/change", self)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorSignature {
    pub operator: PublicKey,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedChange {
    pub change: Change,
    pub signatures: Vec<OperatorSignature>,
}

impl SignedChange {
    pub fn new(change: Change) -> Self {
        Self { change, signatures: Vec::new() }
    }

    /// Adds the signature of `signing_key`, in place of any earlier one by that key.
    pub fn add_signature(&mut self, signing_key: &SigningKey) {
        let (operator, signature) =
            (signing_key.get_public_key(), signing_key.sign(&self.change.compute_digest()));
        self.signatures.retain(|earlier| earlier.operator != operator);
        self.signatures.push(OperatorSignature { operator, signature });
    }

    /// Checks that every signature is valid and from another of `operators`, and that they reach the threshold.
    pub fn check_signatures(&self, operators: &Operators) -> Result<(), ChangeError> {
        let (actual, threshold) = (self.signatures.len(), operators.threshold);
        if actual < usize::from(threshold) {
            return Err(ChangeError::TooFewSignatures { threshold, actual });
        }
        let digest = self.change.compute_digest();
        let mut remaining_keys = operators.keys.clone();
        for &OperatorSignature { operator, signature } in &self.signatures {
            let index = remaining_keys.iter().position(|key| *key == operator);
            remaining_keys.swap_remove(index.ok_or(ChangeError::UnknownSigner(operator))?);
            operator.verify(&digest, &signature).map_err(|_| ChangeError::InvalidSignature(operator))?;
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    #[error("the change is for network {actual}, expected {expected}")]
    WrongNetwork { expected: NetworkId, actual: NetworkId },
    #[error("the change has number {actual}, expected {expected}")]
    WrongNumber { expected: u32, actual: u32 },
    #[error("the change has parent {actual}, but the previous change has digest {expected}")]
    WrongParent { expected: Digest, actual: Digest },
    #[error("the change has {actual} signatures, the threshold is {threshold}")]
    TooFewSignatures { threshold: u8, actual: usize },
    #[error("key {0} is not an operator's, or has signed twice")]
    UnknownSigner(PublicKey),
    #[error("the signature of operator {0} is invalid")]
    InvalidSignature(PublicKey),
    #[error("index must be below {node_count}, got {index}")]
    IndexOutOfRange { index: u8, node_count: usize },
    #[error("the indexes of a recovery's replacements must ascend")]
    UnorderedReplacements,
    #[error("a recovery replaces {actual} nodes, the limit is {max}")]
    TooManyReplacements { max: usize, actual: usize },
    #[error("the recovery names another parent than that of its block at height {height}")]
    WrongRecoveryParent { height: u64 },
    #[error("venue {0} does not exist or is retired")]
    InactiveVenue(VenueId),
    #[error("the new venue has id {actual}, expected {expected}")]
    WrongVenueId { expected: usize, actual: VenueId },
    #[error("venue {0} is the last active venue")]
    LastVenue(VenueId),
    #[error("the network already has these rules, or a version later than {0}")]
    RulesNotNew(u32),
    #[error("this kind of change requires ledger rules 4, but the network has rules {0}; adopt them first")]
    RulesTooOld(u32),
    #[error("account {0} is already frozen")]
    AlreadyFrozen(PublicKey),
    #[error("account {0} is not frozen")]
    NotFrozen(PublicKey),
    #[error("account {0} is not an issuer's")]
    UnknownIssuer(PublicKey),
    #[error("overlap_ms must be at most {max}, got {actual}")]
    OverlapTooLong { max: u64, actual: u64 },
    #[error("key {0} is not a valid Ed25519 public key")]
    InvalidKey(PublicKey),
    #[error("key {0} has already belonged to a node")]
    ReusedKey(PublicKey),
    #[error("addresses has {actual} entries, expected one for each of the {expected} new node keys")]
    WrongAddressCount { expected: usize, actual: usize },
    #[error("node {key} needs {field} in the form host:port")]
    InvalidAddress { key: PublicKey, field: &'static str },
    #[error(transparent)]
    InvalidResult(#[from] GenesisError),
    /// The receipt of their adoption is valid.
    #[error(transparent)]
    UnsupportedRules(crate::UnsupportedRules),
    #[error("the receipt is not that of a change")]
    WrongEvent,
    #[error("the receipt of change {number} is invalid: {source}")]
    InvalidReceipt { number: u32, source: ReceiptError },
}
