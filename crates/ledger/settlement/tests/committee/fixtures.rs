//! A genesis file with derived keys, and submissions that need no proof.

use std::sync::{Arc, LazyLock};

use vireo_crypto::{Secret, SigningKey, hash};
use vireo_protocol::{
    BondChange, BondOperation, ChangeAction, Configuration, EncodedSubmission, GENESIS_VERSION, GenesisSpec,
    NodeAddress, Operators, Parameters, Signed, SignedChange, Submission, Venue,
};

pub const EXPIRY_MS: u64 = 3_600_000;
pub const OPERATOR_INDEX: usize = 49;
const BOND_ISSUER_INDEX: usize = 50;
/// The key of the account that [`create_top_up`] credits.
pub const ACCOUNT_INDEX: usize = 51;

/// The settlement nodes have the indexes 0 to 15.
pub fn create_node_secret(index: usize) -> Secret {
    Secret::from_bytes(hash("test/node", &(index as u64)).0)
}

pub fn create_node_key(index: usize) -> SigningKey {
    SigningKey::from_secret(&create_node_secret(index))
}

pub fn create_genesis() -> Arc<Configuration> {
    static GENESIS: LazyLock<Arc<Configuration>> = LazyLock::new(|| {
        let get_key = |index| create_node_key(index).get_public_key();
        let venue = Venue {
            decision_nodes: std::array::from_fn(|index| get_key(20 + index)),
            instruction_nodes: std::array::from_fn(|index| get_key(30 + index)),
            instruction_key: get_key(40),
            bond_account: get_key(41),
        };
        let spec = GenesisSpec {
            version: GENESIS_VERSION,
            parameters: Parameters::default(),
            operators: Operators { keys: vec![get_key(OPERATOR_INDEX)], threshold: 1 },
            settlement_nodes: std::array::from_fn(get_key),
            venues: vec![venue],
            issuers: vec![get_key(42)],
            bond_issuer: get_key(BOND_ISSUER_INDEX),
            opening_bonds: Vec::new(),
        };
        Arc::new(spec.try_into().unwrap())
    });
    GENESIS.clone()
}

/// Returns a top-up of 1 unit, signed by the key with `signer_index`.
pub fn sign_top_up(operation_index: u64, signer_index: usize) -> EncodedSubmission {
    let body = BondOperation {
        account: create_node_key(ACCOUNT_INDEX).get_public_key(),
        change: BondChange::TopUp(1),
        operation_tag: hash("test/operation", &operation_index),
        expiry_ms: EXPIRY_MS,
        issuer_revision: 0,
    };
    let signature =
        create_node_key(signer_index).sign(&body.compute_digest(create_genesis().get_network_id()));
    EncodedSubmission::new(&Submission::Bond(Signed { body, signature }))
}

/// Returns a valid top-up of 1 unit.
pub fn create_top_up(operation_index: u64) -> EncodedSubmission {
    sign_top_up(operation_index, BOND_ISSUER_INDEX)
}

/// Returns the next change of `configuration`, which gives `index` to the key with `key_index`.
pub fn sign_replacement(
    configuration: &Configuration,
    index: usize,
    key_index: usize,
    [address, consensus_address]: [String; 2],
) -> EncodedSubmission {
    let key = create_node_key(key_index).get_public_key();
    let action = ChangeAction::ReplaceSettlementNode { index: index as u8, key };
    let addresses = vec![NodeAddress { key, address, consensus_address: Some(consensus_address) }];
    let mut signed = SignedChange::new(configuration.create_change(action, addresses).unwrap());
    signed.add_signature(&create_node_key(OPERATOR_INDEX));
    EncodedSubmission::new(&Submission::Change(Box::new(signed)))
}
