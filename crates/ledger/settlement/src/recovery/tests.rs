//! Recoveries of stopped nodes with real stores.

use std::{net::Ipv4Addr, ops::Range};

use tempfile::TempDir;
use vireo_crypto::{Digest, ProofScheme};
use vireo_ledger_rules::{BlockInput, verify_submissions};
use vireo_protocol::{
    GENESIS_VERSION, GenesisSpec, Lineage, Operators, PositionError,
    rpc::{InvalidReason, SubmitStatus},
};
use vireo_runtime::{
    CHANGES_FILE, NodeConfig, Role, encode_json, read_changes, write_changes, write_json, write_key_file,
};
use vireo_store::Store;

use super::*;
use crate::{
    Marker, StoppedNode, parse_submission,
    test_support::{
        TestHints, create_digest, create_genesis, create_node_key, create_node_secret, create_replacement,
        create_rng, create_top_up,
    },
};

const OPERATOR_INDEX: usize = 49;
const FIRST_NEW_KEY_INDEX: usize = 100;

struct Committee {
    directory: TempDir,
    genesis: Arc<Configuration>,
}

impl Committee {
    /// Each of `survivors` has executed two blocks, neither of which is certified.
    fn new(survivors: Range<usize>) -> Self {
        Self::with_genesis(create_genesis(), survivors)
    }

    fn with_genesis(genesis: Arc<Configuration>, survivors: Range<usize>) -> Self {
        let committee = Self { directory: tempfile::tempdir().unwrap(), genesis };
        write_json(committee.directory.path().join("genesis.json"), &*committee.genesis).unwrap();
        for index in 0..SETTLEMENT_NODE_COUNT {
            write_key_file(committee.create_config(index).key_file, &create_node_secret(index)).unwrap();
        }
        for index in survivors {
            let key = create_node_key(index).get_public_key();
            Marker::new(committee.create_config(index).get_first_start_file(&key)).create().unwrap();
            (0..2).for_each(|_| committee.execute_block(index, None));
        }
        committee
    }

    fn create_config(&self, index: usize) -> NodeConfig {
        NodeConfig {
            genesis_file: self.directory.path().join("genesis.json"),
            key_file: self.directory.path().join(format!("{index}.key")),
            data_directory: self.directory.path().join(index.to_string()),
            ..NodeConfig::new(index.to_string(), Role::Settlement, (Ipv4Addr::LOCALHOST, 0).into())
        }
    }

    fn open_node(&self, index: usize) -> StoppedNode {
        StoppedNode::open(&self.create_config(index)).unwrap()
    }

    fn open_store(&self, index: usize) -> Store {
        Store::open(self.create_config(index).data_directory.join("ledger"), self.genesis.clone()).unwrap().0
    }

    fn execute_block(&self, index: usize, encoded: Option<EncodedSubmission>) {
        let mut store = self.open_store(index);
        let decoded = Vec::from_iter(encoded.map(|encoded| encoded.decode().unwrap()));
        let results = verify_submissions(&self.genesis, &decoded, &mut create_rng());
        let submissions = Vec::from_iter(results.into_iter().map(|result| Arc::new(result.unwrap())));
        let height = store.get_executed_header().height + 1;
        let input = BlockInput {
            block_digest: create_digest(height),
            wall_time_ms: height,
            certified_height: 0,
            submissions: &submissions,
        };
        store.execute_block(input).and_then(|_| store.sync()).unwrap();
    }

    fn propose_recovery(&self, survivors: Range<usize>, is_loss_accepted: bool) -> Result<Recovery> {
        let create_address = |index| NodeAddress {
            key: create_node_key(FIRST_NEW_KEY_INDEX + index).get_public_key(),
            address: "host:1".into(),
            consensus_address: Some("host:2".into()),
        };
        let new_nodes = (survivors.len()..SETTLEMENT_NODE_COUNT).map(create_address).collect();
        let seals = survivors
            .map(|index| self.open_node(index).seal(is_loss_accepted))
            .collect::<Result<Vec<_>>>()?;
        Recovery::propose(&mut self.genesis.clone(), &seals, new_nodes, is_loss_accepted)
    }

    fn approve_recovery(&self, survivors: Range<usize>) -> Recovery {
        let mut recovery = self.propose_recovery(survivors, false).unwrap();
        recovery.approve(&self.genesis, &create_node_key(OPERATOR_INDEX)).unwrap();
        recovery
    }

    fn sign_as_survivors(&self, recovery: &mut Recovery, mut indexes: Range<usize>) -> Result<()> {
        indexes.try_for_each(|index| self.open_node(index).sign_as_survivor(recovery, &BTreeSet::new()))
    }

    fn sign_offline(
        &self,
        recovery: &mut Recovery,
        mut indexes: Range<usize>,
        absent_indexes: &[u8],
    ) -> Result<()> {
        let absent_indexes = absent_indexes.iter().copied().collect();
        indexes.try_for_each(|index| self.open_node(index).sign_offline(recovery, &absent_indexes, false))
    }
}

#[track_caller]
fn assert_refusal<T>(result: Result<T>, expected: &str) {
    let message = format!("{:#}", result.err().expect("the step is refused"));
    assert!(message.contains(expected), "{expected:?} is missing from: {message}");
}

#[test]
fn certify_the_uncertified_headers_and_the_recovery_under_every_version_of_the_rules() {
    for version in 1..=GENESIS_VERSION {
        let mut spec = GenesisSpec { version, ..create_genesis().get_genesis_spec().clone() };
        spec.parameters.proof_scheme = ProofScheme::BulletproofsPlus;
        check_recovery(&Committee::with_genesis(Arc::new(spec.try_into().unwrap()), 0..6));
    }
}

fn check_recovery(committee: &Committee) {
    let mut recovery = committee.approve_recovery(0..6);
    committee.sign_as_survivors(&mut recovery, 0..6).unwrap();
    committee.sign_as_survivors(&mut recovery, 0..1).unwrap();
    committee.sign_offline(&mut recovery, 6..10, &[]).unwrap();
    assert_refusal(committee.open_node(0).finish_recovery(&recovery), "10 nodes have signed, expected 11");
    committee.sign_offline(&mut recovery, 10..11, &[]).unwrap();
    for index in [0, 0, 5] {
        let configuration = committee.open_node(index).finish_recovery(&recovery).unwrap();
        let epoch = configuration.get_current_epoch();
        assert_eq!(
            (epoch.number, epoch.get_base_height(), committee.open_store(index).get_certified_height()),
            (1, 3, 3)
        );
        assert_eq!(epoch.settlement_nodes[..6], create_genesis().settlement_nodes[..6]);
        assert_eq!(epoch.settlement_nodes[15], create_node_key(FIRST_NEW_KEY_INDEX + 15).get_public_key());
    }
    assert_refusal(committee.sign_as_survivors(&mut recovery, 0..1), "finished or outdated");
}

#[test]
fn refuse_a_proposal_from_too_few_restored_or_differing_survivors() {
    let committee = Committee::new(0..7);
    assert_refusal(committee.propose_recovery(0..5, false), "only 5 survivors");
    assert_refusal(committee.propose_recovery(0..8, false), "holds no ledger");
    Marker::for_lost_votes(&committee.create_config(6).data_directory).create().unwrap();
    assert_refusal(committee.propose_recovery(0..7, false), "node 6 is restored");
    committee.execute_block(7, None);
    assert_refusal(committee.propose_recovery(7..8, false), "node 7 is restored");
    committee.execute_block(5, Some(create_top_up(3)));
    assert_refusal(committee.propose_recovery(0..6, false), "node 5: height 3");
    assert_eq!(committee.propose_recovery(0..5, true).unwrap().parent.height, 2);

    let mut seals = Vec::from_iter((0..6).map(|index| committee.open_node(index).seal(false).unwrap()));
    seals[5].state.executed_header = seals[0].state.executed_header;
    assert_refusal(Recovery::propose(&mut create_genesis(), &seals, Vec::new(), false), "invalid signature");
}

#[test]
fn execute_no_recovery_that_is_unapproved_or_for_another_height_or_network() {
    let committee = Committee::new(0..6);
    let mut unapproved = committee.propose_recovery(0..6, false).unwrap();
    assert_refusal(unapproved.approve(&create_genesis(), &create_node_key(0)), "is not an operator's key");
    assert_refusal(committee.sign_as_survivors(&mut unapproved, 0..1), "have not approved");
    let mut recovery = committee.approve_recovery(0..6);
    let expected = recovery.change.clone();
    recovery.approve(&create_genesis(), &create_node_key(OPERATOR_INDEX)).unwrap();
    assert_eq!(recovery.change, expected);
    let mut foreign = Recovery { network_id: NetworkId([1; 32]), ..recovery.clone() };
    assert_refusal(committee.sign_as_survivors(&mut foreign, 0..1), "is for network");
    let mut altered =
        Recovery { parent: Header { state_root: Digest([1; 32]), ..recovery.parent }, ..recovery.clone() };
    assert_refusal(committee.sign_as_survivors(&mut altered, 0..1), "not the file's parent");
    assert_eq!(committee.open_store(0).get_executed_header(), recovery.parent);
    Marker::for_lost_votes(&committee.create_config(1).data_directory).create().unwrap();
    assert_refusal(committee.sign_as_survivors(&mut recovery, 1..2), "restored since its seal");

    committee.execute_block(0, Some(create_top_up(3)));
    let expected = committee.open_store(0).get_executed_header();
    assert_refusal(committee.sign_as_survivors(&mut recovery, 0..1), "at height 2, but node 0 has executed");
    assert_eq!(committee.open_store(0).get_executed_header(), expected);
}

#[test]
fn sign_offline_only_after_every_survivor_that_is_not_declared_absent() {
    let committee = Committee::new(0..7);
    let mut recovery = committee.approve_recovery(0..7);
    committee.sign_as_survivors(&mut recovery, 0..6).unwrap();
    assert_refusal(committee.sign_offline(&mut recovery, 7..8, &[]), "survivors {6} have not signed");
    assert_refusal(committee.sign_offline(&mut recovery, 7..8, &[5, 6]), "only 5 survivors");
    assert_refusal(committee.sign_offline(&mut recovery, 0..1, &[6]), "node 0 is a survivor");
    let mut forged = recovery.clone();
    forged.headers[2].header.state_root = Digest([1; 32]);
    assert_refusal(
        committee.sign_offline(&mut forged, 7..8, &[6]),
        "signature of node 0 at height 3 is invalid",
    );
    committee.sign_offline(&mut recovery, 6..8, &[6]).unwrap();
    assert_eq!(recovery.list_signers(), (0..8).collect());
}

#[test]
fn sign_only_one_of_two_recoveries_of_an_epoch() {
    let committee = Committee::new(0..12);
    let [mut first, mut overlapping, mut disjoint] =
        [0..6, 5..11, 6..12].map(|survivors| committee.approve_recovery(survivors));
    committee.sign_as_survivors(&mut first, 0..6).unwrap();
    assert_refusal(committee.sign_as_survivors(&mut overlapping, 5..6), "another recovery");
    committee.sign_as_survivors(&mut disjoint, 6..12).unwrap();
    committee.sign_offline(&mut first, 12..13, &[]).unwrap();
    assert_refusal(
        committee.sign_offline(&mut disjoint, 12..13, &[]),
        "has signed another recovery of epoch 0",
    );
}

#[test]
fn certify_a_pending_change_of_the_committee_before_the_recovery() {
    let committee = Committee::new(0..6);
    (0..6).for_each(|index| committee.execute_block(index, Some(create_replacement().encoded)));
    let mut pending = committee.propose_recovery(0..6, false).unwrap();
    assert_eq!(pending.change, None);
    committee.sign_as_survivors(&mut pending, 0..6).unwrap();
    committee.sign_offline(&mut pending, 6..11, &[]).unwrap();
    let configuration = committee.open_node(5).finish_recovery(&pending).unwrap();
    assert_refusal(committee.propose_recovery(0..6, false), "the seal of node 0 precedes epoch 1");
    (0..5).for_each(|index| drop(committee.open_node(index).finish_recovery(&pending).unwrap()));

    let mut recovery = committee.propose_recovery(0..6, false).unwrap();
    recovery.approve(&configuration, &create_node_key(OPERATOR_INDEX)).unwrap();
    committee.sign_as_survivors(&mut recovery, 0..6).unwrap();
    committee.sign_offline(&mut recovery, 6..11, &[]).unwrap();
    let configuration = committee.open_node(0).finish_recovery(&recovery).unwrap();
    assert_eq!(
        Vec::from_iter(configuration.list_epochs().iter().map(|epoch| epoch.get_base_height())),
        [0, 3, 4]
    );
}

#[test]
fn recover_from_ledgers_that_end_below_a_known_change() {
    let committee = Committee::new(0..7);
    committee.execute_block(6, Some(create_replacement().encoded));
    let mut pending = committee.propose_recovery(6..7, true).unwrap();
    committee.sign_as_survivors(&mut pending, 6..7).unwrap();
    (7..SETTLEMENT_NODE_COUNT).chain([0]).for_each(|index| {
        committee.open_node(index).sign_offline(&mut pending, &BTreeSet::new(), true).unwrap()
    });
    let mut later = committee.open_node(6).finish_recovery(&pending).unwrap();
    let seals = Vec::from_iter((1..6).map(|index| committee.open_node(index).seal(true).unwrap()));
    assert_refusal(
        Recovery::propose(&mut later.clone(), &seals, Vec::new(), true),
        "changes.json beside genesis.json",
    );

    let (shared_file, own_file) =
        (committee.directory.path().join(CHANGES_FILE), committee.create_config(1).get_changes_file());
    write_changes(&own_file, &later).unwrap();
    assert_refusal(committee.propose_recovery(1..6, true), "seal again with --accept-loss");
    assert_eq!(committee.open_node(1).discard_later_changes().unwrap().len(), 1);
    write_changes(&shared_file, &later).unwrap();
    assert_refusal(committee.open_node(1).discard_later_changes(), "change 1 is certified at height 3");
    std::fs::copy(own_file, shared_file).unwrap();

    assert!(committee.open_node(1).discard_later_changes().unwrap().is_empty());
    let mut recovery = committee.propose_recovery(1..6, true).unwrap();
    recovery.approve(&committee.genesis, &create_node_key(OPERATOR_INDEX)).unwrap();
    committee.sign_as_survivors(&mut recovery, 1..6).unwrap();
    for index in 8..14 {
        std::fs::remove_dir_all(committee.create_config(index).data_directory).unwrap();
        committee.open_node(index).sign_offline(&mut recovery, &BTreeSet::new(), true).unwrap();
    }
    later = committee.open_node(1).finish_recovery(&recovery).unwrap();
    assert_eq!(*later.list_changes()[0].get_change(), recovery.change.unwrap().change);
    assert!(!committee.open_node(1).is_sealed());
}

#[test]
fn refuse_a_recovery_of_a_quorum_of_intact_nodes() {
    let committee = Committee::new(0..11);
    assert_refusal(committee.propose_recovery(0..11, false), "11 nodes are intact");
    assert_refusal(committee.propose_recovery(0..11, true), "11 nodes are intact");
    committee.propose_recovery(0..10, false).unwrap();
    Marker::for_lost_votes(&committee.create_config(10).data_directory).create().unwrap();
    committee.propose_recovery(0..11, true).unwrap();
}

/// Returns 16 restored and sealed nodes, whose ledgers are equal in every call, and their approved recovery.
fn restore_backups() -> (Committee, Recovery) {
    let committee = Committee::new(0..SETTLEMENT_NODE_COUNT);
    for index in 0..SETTLEMENT_NODE_COUNT {
        Marker::for_lost_votes(&committee.create_config(index).data_directory).create().unwrap();
    }
    let mut recovery = committee.propose_recovery(0..SETTLEMENT_NODE_COUNT, true).unwrap();
    recovery.approve(&committee.genesis, &create_node_key(OPERATOR_INDEX)).unwrap();
    (committee, recovery)
}

fn complete_recovery(committee: &Committee, recovery: &mut Recovery) -> Arc<Configuration> {
    committee.sign_as_survivors(recovery, 0..SETTLEMENT_NODE_COUNT).unwrap();
    committee.open_node(0).finish_recovery(recovery).unwrap()
}

#[test]
fn start_another_history_in_a_second_recovery_from_the_same_backups() {
    let ((first_committee, mut first), (second_committee, mut second)) =
        (restore_backups(), restore_backups());
    assert_eq!(encode_json(&first), encode_json(&second));

    let first_history = complete_recovery(&first_committee, &mut first);
    assert_refusal(second_committee.sign_as_survivors(&mut first, 0..1), "has been restored since");
    let second_history = complete_recovery(&second_committee, &mut second);

    let first_id = Lineage::new(&first_history).current;
    assert_ne!(first_id, Lineage::new(&create_genesis()).current);
    assert_eq!(
        Lineage::new(&second_history).find_shared_height(Some(first_id)),
        Err(PositionError::UnknownHistory)
    );
    let receipts = Vec::from_iter(second_history.list_receipts_after(0));
    assert!(first_history.check_recoveries(&receipts, &mut create_rng()).is_err());
    assert_eq!(second_history.check_recoveries(&receipts, &mut create_rng()), Ok(()));
    let first_file = first_committee.create_config(0).get_changes_file();
    assert_refusal(read_changes(&first_file, &mut second_history.clone()).map_err(Into::into), "ledger_fork");
}

#[test]
fn keep_the_nonce_when_the_signers_repeat_their_step_with_the_approved_file() {
    let (committee, mut recovery) = restore_backups();
    let (mut lost_copy, mut without_first) = (recovery.clone(), recovery.clone());
    committee.sign_as_survivors(&mut lost_copy, 0..3).unwrap();

    committee.open_node(1).sign_as_survivor(&mut without_first, &[0].into()).unwrap();
    complete_recovery(&committee, &mut recovery);

    assert_eq!(
        [recovery.list_headers(), without_first.list_headers()],
        [(); 2].map(|()| lost_copy.list_headers())
    );
}

/// Returns six survivors and a recovery that two of three operators have approved. The first survivor has signed it.
fn start_recovery_of_three_operators() -> (Committee, Recovery) {
    let mut spec = create_genesis().get_genesis_spec().clone();
    let keys = [0, 1, 2].map(|offset| create_node_key(OPERATOR_INDEX + offset).get_public_key()).into();
    spec.operators = Operators { keys, threshold: 2 };
    let committee = Committee::with_genesis(Arc::new(spec.try_into().unwrap()), 0..6);
    let mut recovery = committee.approve_recovery(0..6);
    recovery.approve(&committee.genesis, &create_node_key(OPERATOR_INDEX + 1)).unwrap();
    committee.sign_as_survivors(&mut recovery, 0..1).unwrap();
    (committee, recovery)
}

/// Returns what a lying survivor can pass on in place of `recovery`.
fn alter_approvals(recovery: &Recovery, alter: impl FnOnce(&mut SignedChange)) -> Recovery {
    let mut altered = Recovery { headers: Vec::new(), ..recovery.clone() };
    alter(altered.change.as_mut().unwrap());
    altered
}

fn replace_last_approval(signed: &mut SignedChange) {
    signed.signatures.pop();
    signed.add_signature(&create_node_key(OPERATOR_INDEX + 2));
    signed.signatures.sort_by_key(|signature| signature.operator);
}

#[test]
fn execute_no_recovery_with_reordered_or_additional_approvals() {
    let (committee, mut recovery) = start_recovery_of_three_operators();
    let third_operator = create_node_key(OPERATOR_INDEX + 2);
    assert_refusal(recovery.approve(&committee.genesis, &third_operator), "already has its 2 approvals");
    let reordered = alter_approvals(&recovery, |signed| signed.signatures.reverse());
    let extended = alter_approvals(&recovery, |signed| {
        signed.add_signature(&create_node_key(OPERATOR_INDEX + 2));
        signed.signatures.sort_by_key(|signature| signature.operator);
    });
    for mut altered in [reordered, extended] {
        assert_refusal(committee.sign_as_survivors(&mut altered, 1..2), "approvals are altered");
    }
    committee.sign_as_survivors(&mut recovery, 1..6).unwrap();
}

#[test]
fn join_survivors_after_a_lying_operator_has_replaced_an_approval() {
    let (committee, mut recovery) = start_recovery_of_three_operators();
    let mut altered = alter_approvals(&recovery, replace_last_approval);
    assert_refusal(committee.sign_as_survivors(&mut altered, 1..2), "survivors {0} must sign before node 1");
    committee.sign_as_survivors(&mut recovery, 1..6).unwrap();
}

#[test]
fn join_survivors_after_the_first_has_signed_a_false_header_and_is_declared_absent() {
    let committee = Committee::new(0..7);
    let mut recovery = committee.approve_recovery(0..7);
    committee.sign_as_survivors(&mut recovery, 0..1).unwrap();
    let mut headers = recovery.list_headers();
    headers[2].state_root = Digest([1; 32]);
    recovery.headers.clear();
    recovery.sign_headers(&headers, 0, &create_node_key(0)).unwrap();
    assert_refusal(committee.sign_as_survivors(&mut recovery, 1..2), "one side is faulty");

    (1..7).for_each(|index| committee.open_node(index).sign_as_survivor(&mut recovery, &[0].into()).unwrap());
    committee.sign_offline(&mut recovery, 7..12, &[0]).unwrap();

    assert_eq!(committee.open_node(1).finish_recovery(&recovery).unwrap().get_current_epoch().number, 1);
}

/// Without the change, no operator's signature covers `survivors`.
#[test]
fn sign_offline_no_recovery_that_is_stripped_of_its_change_and_of_a_survivor() {
    let committee = Committee::new(0..7);
    let mut recovery = committee.approve_recovery(0..7);
    committee.sign_as_survivors(&mut recovery, 0..6).unwrap();
    let parent = recovery.headers[2].header;
    let mut stripped = Recovery { change: None, parent, survivors: (0..6).collect(), ..recovery };
    assert_refusal(committee.sign_offline(&mut stripped, 7..8, &[]), "has no seal at the file's parent");
}

#[test]
fn vote_for_no_block_that_holds_a_recovery() {
    let proofs = Committee::new(0..6).approve_recovery(0..6).create_block().unwrap();
    let candidate =
        parse_submission(&create_genesis(), &TestHints::default(), &proofs.submissions[0]).unwrap();
    let expected = SubmitStatus::Invalid { reason: InvalidReason::RecoveryThroughConsensus };
    assert_eq!((candidate.refusal, candidate.is_prohibited), (Some(expected), true));
}
