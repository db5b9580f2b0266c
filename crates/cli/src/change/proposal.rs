//! The kinds of change, built from the descriptors that firms have published.

use std::{collections::BTreeSet, path::PathBuf};

use anyhow::{Context, Result, ensure};
use vireo_ceremony::{
    GroupKeyAttestation, KeyDescriptor, KeyPurpose, Layout, VenuePlan, assemble_venue, read_descriptor,
};
use vireo_commands::change::read_node;
use vireo_crypto::{ProofScheme, PublicKey};
use vireo_market::MemberId;
use vireo_protocol::{
    ChangeAction, NodeAddress, Operators, RULES_VERSION, Rules, VenueId, limits::VENUE_COMMITTEE_SIZE,
};
use vireo_runtime::Role;

use crate::{connection::NetworkFiles, output::InvalidArgument};

/// Each NAME is that of a file in the network directory's descriptors/, without .json
#[derive(clap::Subcommand)]
pub enum Proposal {
    /// Replace a settlement node, or rotate its key
    ReplaceSettlementNode(Replacement),
    /// Replace a decision node, or rotate its key
    ReplaceDecisionNode {
        #[command(flatten)]
        venue: VenueArguments,
        #[command(flatten)]
        replacement: Replacement,
    },
    /// Replace an instruction node, or rotate its key, together with the quorum's group key
    ReplaceInstructionNode {
        #[command(flatten)]
        venue: VenueArguments,
        #[command(flatten)]
        replacement: Replacement,
        /// Each new quorum member's attestation of the group key
        #[arg(long, value_name = "FILE", num_args = VENUE_COMMITTEE_SIZE, required = true)]
        attestations: Vec<PathBuf>,
    },
    /// Add a venue whose quorum has generated its group key. Its bond account starts empty
    AddVenue {
        #[arg(long, value_name = "NAME", num_args = VENUE_COMMITTEE_SIZE, required = true)]
        decision_nodes: Vec<String>,
        #[arg(long, value_name = "NAME", num_args = VENUE_COMMITTEE_SIZE, required = true)]
        instruction_nodes: Vec<String>,
        #[arg(long, value_name = "NAME")]
        bond_account: String,
    },
    /// Retire a venue. Its pending claims run their course
    RetireVenue(VenueArguments),
    /// Replace all operator keys and their threshold
    ReplaceOperators {
        #[arg(long, value_name = "NAME", num_args = 1.., required = true)]
        operators: Vec<String>,
        #[arg(long, value_name = "COUNT")]
        threshold: u8,
    },
    /// Stop a member's trades, payments and withdrawals, and transfers to it. The ledger enforces that
    FreezeMember(FrozenAccount),
    /// End a freeze
    UnfreezeMember(FrozenAccount),
    /// Give an issuer another signing key and node. It keeps its assets, its used ids and its pending withdrawals
    ReplaceIssuerKey {
        /// The issuer's position in the genesis file, from 0
        #[arg(long)]
        index: u8,
        /// The descriptor of the new node
        #[arg(long, value_name = "NAME")]
        node: String,
    },
    /// Adopt this release's ledger rules. Every node must run this release first
    AdoptRules {
        /// The scheme of new proofs [default: the network's present one]
        #[arg(long, value_name = "SCHEME")]
        proof_scheme: Option<ProofScheme>,
    },
}

#[derive(clap::Args)]
pub struct Replacement {
    /// The position of the old node in its committee, from 0
    #[arg(long)]
    index: u8,
    /// The descriptor of the new node
    #[arg(long, value_name = "NAME")]
    node: String,
}

#[derive(clap::Args)]
pub struct VenueArguments {
    #[arg(long, value_name = "ID")]
    venue: VenueId,
    /// How long the old keys stay valid, so that trades in flight complete. Use 0 if they are compromised
    #[arg(long, value_name = "MS", default_value_t = 30_000)]
    overlap_ms: u64,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct FrozenAccount {
    id: Option<MemberId>,
    /// An account's key instead of a member, such as one to which a thief has transferred
    #[arg(long, value_name = "KEY")]
    account: Option<PublicKey>,
}

impl FrozenAccount {
    fn find_key(self, network: &NetworkFiles) -> Result<PublicKey> {
        let Some(id) = self.id else { return self.account.context("expected ID or --account") };
        let account = network.load_market()?.get_member(&id).map(|member| member.address.account);
        Ok(account.ok_or_else(|| InvalidArgument::new("ID", format!("{id} is not a member")))?)
    }
}

fn read_operator(layout: &Layout, name: &str) -> Result<PublicKey> {
    let KeyDescriptor { key, purpose, .. } = read_descriptor(&layout.get_descriptor_file(name))?;
    ensure!(purpose == KeyPurpose::Operator, "key {name} has purpose {purpose}, expected operator");
    Ok(key)
}

/// Returns the group key that every member of `quorum` attests in one of `files`.
fn read_group_key(files: &[PathBuf], quorum: [PublicKey; VENUE_COMMITTEE_SIZE]) -> Result<PublicKey> {
    let (mut agreed_key, mut attesters) = (None, BTreeSet::new());
    for file in files {
        let (attestation, path): (GroupKeyAttestation, _) = (read_descriptor(file)?, file.display());
        ensure!(
            attestation.quorum == quorum,
            "{path} attests another quorum than the venue's with the new node"
        );
        ensure!(
            attesters.insert(attestation.node_key),
            "{path} repeats the attestation of {}",
            attestation.node_key
        );
        let (actual, expected) = (attestation.group_key, *agreed_key.get_or_insert(attestation.group_key));
        ensure!(actual == expected, "{path} attests group key {actual}, expected {expected}");
    }
    agreed_key.context("no attestation was given")
}

impl Proposal {
    /// Returns the action, and the addresses of the nodes that it introduces.
    pub(super) fn create_action(self, network: &NetworkFiles) -> Result<(ChangeAction, Vec<NodeAddress>)> {
        let (layout, configuration) = (&network.layout, &network.configuration);
        Ok(match self {
            Self::ReplaceSettlementNode(Replacement { index, node }) => {
                let node = read_node(layout, &node, Role::Settlement)?;
                (ChangeAction::ReplaceSettlementNode { index, key: node.key }, vec![node])
            }
            Self::ReplaceDecisionNode { venue: VenueArguments { venue, overlap_ms }, replacement } => {
                let (index, node) =
                    (replacement.index, read_node(layout, &replacement.node, Role::Decision)?);
                (ChangeAction::ReplaceDecisionNode { venue, index, key: node.key, overlap_ms }, vec![node])
            }
            Self::ReplaceInstructionNode {
                venue: VenueArguments { venue, overlap_ms },
                replacement,
                attestations,
            } => {
                let (index, node) =
                    (replacement.index, read_node(layout, &replacement.node, Role::Instruction)?);
                let mut quorum = (configuration.get_venue(venue).map(|keys| keys.instruction_nodes))
                    .ok_or_else(|| {
                        InvalidArgument::new("--venue", format!("venue {venue} does not exist"))
                    })?;
                let entry = (quorum.get_mut(usize::from(index))).ok_or_else(|| {
                    InvalidArgument::new("--index", format!("{index} is not below {VENUE_COMMITTEE_SIZE}"))
                })?;
                let (key, is_new) = (node.key, std::mem::replace(entry, node.key) != node.key);
                let group_key = read_group_key(&attestations, quorum)?;
                let action =
                    ChangeAction::ReplaceInstructionNode { venue, index, key, group_key, overlap_ms };
                (action, Vec::from_iter(is_new.then_some(node)))
            }
            Self::AddVenue { decision_nodes, instruction_nodes, bond_account } => {
                let nodes = (decision_nodes.iter().map(|name| read_node(layout, name, Role::Decision)))
                    .chain(instruction_nodes.iter().map(|name| read_node(layout, name, Role::Instruction)));
                let addresses = nodes.collect::<Result<_>>()?;
                let plan = VenuePlan { decision_nodes, instruction_nodes, bond_account, opening_bond: 0 };
                let (venue, keys) = (configuration.venues.len() as VenueId, assemble_venue(layout, &plan)?);
                (ChangeAction::AddVenue { venue, keys: Box::new(keys) }, addresses)
            }
            Self::RetireVenue(VenueArguments { venue, overlap_ms }) => {
                (ChangeAction::RetireVenue { venue, overlap_ms }, Vec::new())
            }
            Self::FreezeMember(member) => {
                (ChangeAction::FreezeAccount { account: member.find_key(network)? }, Vec::new())
            }
            Self::UnfreezeMember(member) => {
                (ChangeAction::UnfreezeAccount { account: member.find_key(network)? }, Vec::new())
            }
            Self::ReplaceIssuerKey { index, node } => {
                let (node, issuers) = (read_node(layout, &node, Role::Issuer)?, &configuration.issuers);
                let &account = issuers.get(usize::from(index)).ok_or_else(|| {
                    InvalidArgument::new("--index", format!("{index} is not below {}", issuers.len()))
                })?;
                (ChangeAction::ReplaceIssuerKey { account, key: node.key }, vec![node])
            }
            Self::AdoptRules { proof_scheme } => {
                let proof_scheme = proof_scheme.unwrap_or(configuration.parameters.proof_scheme);
                (ChangeAction::AdoptRules(Rules { version: RULES_VERSION, proof_scheme }), Vec::new())
            }
            Self::ReplaceOperators { operators, threshold } => {
                let keys = operators.iter().map(|name| read_operator(layout, name)).collect::<Result<_>>()?;
                (ChangeAction::ReplaceOperators(Operators { keys, threshold }), Vec::new())
            }
        })
    }
}
