//! Configuration changes: who can make them, their order, and what they do to venues and to certificates.

use std::sync::Arc;

use vireo_crypto::{Digest, ProofScheme, PublicKey};
use vireo_ledger_rules::{BlockInput, ClaimStatus, Ledger, ValidationError, verify_submissions};
use vireo_protocol::{
    BondChange, CertifiedBlock, CertifiedHeader, Change, ChangeAction, ChangeError, Configuration,
    EncodedSubmission, Event, GenesisError, Header, Mode, NetworkId, NodeAddress, Operators, Payment,
    QuorumError, Refusal, Rules, SignedChange, StateKey, Submission, Venue,
};
use vireo_prover::{
    create_evidence_batch,
    testing::{OPENING_BOND, TestNetwork, derive_test_key, derive_test_keys},
};

use crate::chain::{Chain, list_boundary_times, list_refusals};
use crate::encodings::create_versioned_spec;

const OVERLAP_MS: u64 = 5_000;

/// A ledger, with the configuration that its certified changes have produced.
struct Fixture {
    chain: Chain,
    network: TestNetwork,
}

fn create_address(key: PublicKey) -> NodeAddress {
    NodeAddress { key, address: "host:1".into(), consensus_address: Some("host:2".into()) }
}

fn create_market_change(byte: u8) -> ChangeAction {
    ChangeAction::ChangeMarket { digest: Digest([byte; 32]) }
}

fn sign_as(change: &Change, signers: &[&str]) -> SignedChange {
    let mut signed = SignedChange::new(change.clone());
    signers.iter().for_each(|signer| signed.add_signature(&derive_test_keys(signer).signing_key));
    signed
}

fn to_submission(signed: &SignedChange) -> Submission {
    Submission::Change(Box::new(signed.clone()))
}

fn find_error(configuration: &Configuration, submission: Submission) -> Option<ValidationError> {
    verify_submissions(configuration, &[submission], &mut TestNetwork::default().rng).remove(0).err()
}

impl Fixture {
    fn new() -> Self {
        Self { chain: Chain::new(), network: TestNetwork::default() }
    }

    fn find_error(&self, signed: &SignedChange) -> Option<ValidationError> {
        find_error(&self.network.configuration, to_submission(signed))
    }

    /// Executes and certifies a block of `changes`, without advancing time.
    fn execute_changes(&mut self, changes: &[&SignedChange]) -> CertifiedBlock {
        let submissions: Vec<_> = changes
            .iter()
            .map(|signed| self.chain.builder.derive_submission(&to_submission(signed)))
            .collect();
        let input = BlockInput {
            block_digest: Digest::default(),
            wall_time_ms: 0,
            certified_height: 0,
            submissions: &submissions,
        };
        // A change in a block that never becomes final must have no effect.
        self.chain.ledger.prepare_block(BlockInput { block_digest: Digest([u8::MAX; 32]), ..input });
        let executed = self.chain.ledger.execute_block(input).unwrap();
        let block = CertifiedBlock {
            certificate: self.network.certify_header(executed.header),
            records: executed.records,
        };
        self.network.apply_changes(&block);
        self.chain.builder.configuration = self.network.configuration.clone();
        block
    }

    /// Applies `action`, and then restores the ledger from its state, as a restart does.
    fn apply_action(&mut self, action: ChangeAction, new_keys: &[PublicKey]) -> CertifiedBlock {
        let signed = self.network.sign_change(action, new_keys.iter().copied().map(create_address).collect());
        assert_eq!(self.find_error(&signed), None);
        let block = self.execute_changes(&[&signed]);
        assert_eq!(block.records.len(), 1);
        let ledger = &self.chain.ledger;
        self.chain.ledger = Ledger::restore(
            self.network.configuration.clone(),
            ledger.get_storage().clone(),
            ledger.get_state().clone(),
        );
        block
    }

    fn replace_decision_node(&mut self, name: &str, overlap_ms: u64) {
        let key = derive_test_key(name);
        self.apply_action(ChangeAction::ReplaceDecisionNode { venue: 0, index: 0, key, overlap_ms }, &[key]);
    }

    fn replace_group_key(&mut self, overlap_ms: u64) {
        let (key, group_key) = (derive_test_key("instruction-0-0"), derive_test_key("new group key"));
        self.apply_action(
            ChangeAction::ReplaceInstructionNode { venue: 0, index: 0, key, group_key, overlap_ms },
            &[],
        );
    }
}

#[test]
fn require_a_threshold_of_distinct_operators() {
    let fixture = Fixture::new();
    let change = fixture.network.configuration.create_change(create_market_change(1), Vec::new()).unwrap();
    let valid = sign_as(&change, &["operator-2", "operator-0"]);
    assert_eq!(fixture.find_error(&valid), None);

    let operator = derive_test_key("operator-2");
    let repeated = SignedChange { signatures: vec![valid.signatures[0]; 2], ..valid.clone() };
    let altered =
        SignedChange { change: Change { action: create_market_change(2), ..change.clone() }, ..valid };
    for (signed, expected) in [
        (sign_as(&change, &["operator-0"]), ChangeError::TooFewSignatures { threshold: 2, actual: 1 }),
        (sign_as(&change, &["operator-0", "issuer"]), ChangeError::UnknownSigner(derive_test_key("issuer"))),
        (repeated, ChangeError::UnknownSigner(operator)),
        (altered, ChangeError::InvalidSignature(operator)),
    ] {
        assert_eq!(fixture.find_error(&signed), Some(expected.into()));
    }
}

#[test]
fn refuse_a_change_for_another_network_or_position() {
    let fixture = Fixture::new();
    let change = fixture.network.configuration.create_change(create_market_change(1), Vec::new()).unwrap();
    let (network_id, parent) = (NetworkId([1; 32]), Digest([1; 32]));
    for (change, expected) in [
        (
            Change { network_id, ..change.clone() },
            ChangeError::WrongNetwork { expected: change.network_id, actual: network_id }.into(),
        ),
        (
            Change { parent, ..change.clone() },
            ChangeError::WrongParent { expected: change.parent, actual: parent }.into(),
        ),
        (Change { number: 0, ..change.clone() }, ChangeError::WrongNumber { expected: 1, actual: 0 }.into()),
        (
            Change { number: 2, ..change.clone() },
            ValidationError::UnknownChange { required_count: 1, change_count: 0 },
        ),
    ] {
        assert_eq!(fixture.find_error(&sign_as(&change, &["operator-0", "operator-1"])), Some(expected));
    }
}

#[test]
fn apply_each_number_once_and_void_what_follows_the_loser() {
    let (mut fixture, mut other) = (Fixture::new(), Fixture::new());
    let [winner, loser] =
        [1, 2].map(|byte| fixture.network.sign_change(create_market_change(byte), Vec::new()));
    let block = fixture.execute_changes(&[&winner, &loser, &winner]);
    assert_eq!(
        block.records.iter().map(|record| record.event.find_change()).collect::<Vec<_>>(),
        [Some(&winner)]
    );
    assert_eq!(fixture.execute_changes(&[&winner, &loser]).records, []);
    assert_eq!(fixture.chain.ledger.get_header().change_count, 1);
    // A node that knows the change must agree with one that does not.
    assert_eq!([&winner, &loser].map(|signed| fixture.find_error(signed)), [None, None]);

    other.execute_changes(&[&loser]);
    let successor = other.network.sign_change(create_market_change(3), Vec::new());
    assert!(matches!(
        fixture.find_error(&successor),
        Some(ValidationError::Change(ChangeError::WrongParent { .. }))
    ));
}

#[test]
fn hand_authority_to_new_operators() {
    let mut fixture = Fixture::new();
    let operators = Operators { keys: vec![derive_test_key("successor")], threshold: 1 };
    let block = fixture.apply_action(ChangeAction::ReplaceOperators(operators), &[]);
    let change = fixture.network.configuration.create_change(create_market_change(1), Vec::new()).unwrap();
    assert!(fixture.find_error(&sign_as(&change, &["operator-0", "operator-1"])).is_some());
    assert_eq!(fixture.find_error(&sign_as(&change, &["successor"])), None);
    assert_eq!(fixture.find_error(block.records[0].event.find_change().unwrap()), None);
}

#[test]
fn refuse_an_action_that_would_break_the_network() {
    let mut fixture = Fixture::new();
    let (key, retired_key) = (derive_test_key("new"), derive_test_key("decision-0-0"));
    fixture.replace_decision_node("successor", 0);
    fixture.apply_action(ChangeAction::RetireVenue { venue: 1, overlap_ms: 0 }, &[]);
    let replace_node = |index, key| ChangeAction::ReplaceSettlementNode { index, key };
    let retire_venue = |venue, overlap_ms| ChangeAction::RetireVenue { venue, overlap_ms };
    let set_threshold = |threshold| ChangeAction::ReplaceOperators(Operators { keys: vec![key], threshold });
    let (identity, address) =
        (PublicKey(std::array::from_fn(|index| u8::from(index == 0))), create_address(key));
    for (action, address, expected) in [
        (replace_node(16, key), Some(address.clone()), "index must be below 16"),
        (replace_node(0, retired_key), Some(create_address(retired_key)), "has already belonged to a node"),
        (replace_node(0, identity), Some(create_address(identity)), "is not a valid Ed25519 public key"),
        (replace_node(0, key), None, "addresses has 0 entries"),
        (
            replace_node(0, key),
            Some(NodeAddress { consensus_address: None, ..address.clone() }),
            "needs consensus_address",
        ),
        (
            replace_node(0, key),
            Some(NodeAddress { address: "\u{1b}[2J:1".into(), ..address.clone() }),
            "needs address",
        ),
        (create_market_change(1), Some(address), "addresses has 1 entries"),
        (retire_venue(0, 0), None, "is the last active venue"),
        (retire_venue(0, u64::MAX), None, "overlap_ms must be at most"),
        (retire_venue(1, 0), None, "does not exist or is retired"),
        (set_threshold(0), None, "operators.threshold must be from 1 to 1"),
        (set_threshold(2), None, "operators.threshold must be from 1 to 1"),
    ] {
        let error = fixture
            .network
            .configuration
            .create_change(action, Vec::from_iter(address))
            .unwrap_err()
            .to_string();
        assert!(error.contains(expected), "{error:?} lacks {expected:?}");
    }
}

#[test]
fn execute_batches_of_superseded_keys_only_during_the_overlap() {
    let supersessions: [fn(&mut Fixture); 3] = [
        |fixture| fixture.replace_decision_node("new", OVERLAP_MS),
        |fixture| fixture.replace_group_key(OVERLAP_MS),
        |fixture| {
            _ = fixture.apply_action(ChangeAction::RetireVenue { venue: 0, overlap_ms: OVERLAP_MS }, &[])
        },
    ];
    for supersede in supersessions {
        for (time_ms, is_before) in list_boundary_times(OVERLAP_MS) {
            let mut fixture = Fixture::new();
            let trades = fixture.chain.create_trades(2);
            let old_batch = fixture.chain.create_batch(&trades[0], Mode::Proven);
            supersede(&mut fixture);
            assert_eq!(!fixture.chain.execute_at(time_ms, &[old_batch]).is_empty(), is_before);

            let latest_batch = fixture.chain.create_batch(&trades[1], Mode::Proven);
            let is_valid = is_before || fixture.network.configuration.is_venue_active(0);
            assert_eq!(!fixture.chain.execute_now(&[latest_batch]).is_empty(), is_valid);
        }
    }
}

#[test]
fn end_an_earlier_overlap_together_with_a_later_one() {
    let mut fixture = Fixture::new();
    let trade = fixture.chain.create_trade();
    let oldest_batch = fixture.chain.create_batch(&trade, Mode::Proven);
    fixture.replace_decision_node("second", OVERLAP_MS);
    fixture.replace_decision_node("third", 0);
    assert_eq!(fixture.chain.execute_now(&[oldest_batch]), []);
}

#[test]
fn verify_a_batch_against_the_revisions_that_it_signs() {
    let mut fixture = Fixture::new();
    let create_batch = |network: &mut TestNetwork| {
        let auction = network.create_bond_auction("order");
        let (draft, _) = network.create_batch_draft(0, &[auction], Mode::Proven);
        network.complete_batch(draft)
    };
    let (genesis, old_batch) = (fixture.network.configuration.clone(), create_batch(&mut fixture.network));
    fixture.replace_decision_node("new", 0);
    let new_batch = create_batch(&mut fixture.network);
    fixture.replace_group_key(0);
    let find_batch_error = |configuration, batch| find_error(configuration, Submission::Instructions(batch));
    let latest = &*fixture.network.configuration;
    assert_eq!(find_batch_error(latest, old_batch.clone()), None);
    assert_eq!(find_batch_error(latest, new_batch.clone()), None);
    let expected = ValidationError::UnknownChange { required_count: 1, change_count: 0 };
    assert_eq!(find_batch_error(&genesis, new_batch.clone()), Some(expected));

    let (mut relabelled, mut backdated, mut stale) = (new_batch.clone(), new_batch, old_batch);
    (relabelled.revisions.instruction, backdated.revisions.decision, stale.revisions.decision) = (2, 0, 1);
    assert_eq!(find_batch_error(latest, relabelled), Some(ValidationError::InvalidSignature));
    assert_eq!(find_batch_error(latest, backdated), Some(ValidationError::InvalidSignature));
    assert_eq!(
        find_batch_error(latest, stale),
        Some(ValidationError::OlderCertificate { min_revision: 1, actual: 0 })
    );
}

#[test]
fn let_a_former_committee_defend_only_the_claims_of_its_time() {
    let mut fixture = Fixture::new();
    let ((earlier, effects), later) = (fixture.chain.accept_claim(), fixture.chain.create_trade());
    let evidence = [&earlier, &later].map(|trade| fixture.chain.create_evidence(trade));
    fixture.chain.execute_at(1, &[]);
    fixture.replace_decision_node("new", 0);
    fixture.chain.execute_now(&[fixture.chain.create_batch(&later, Mode::Optimistic)]);
    fixture.apply_action(ChangeAction::RetireVenue { venue: 0, overlap_ms: 0 }, &[]);

    let chain = &mut fixture.chain;
    chain.execute_at(10_000, &[&earlier, &later].map(|trade| chain.create_challenge("challenger", trade)));
    chain.execute_now(&evidence);
    let statuses = [&earlier, &later].map(|trade| chain.get_claim_status(trade));
    assert_eq!(statuses, [Some(ClaimStatus::Defended), Some(ClaimStatus::Challenged)]);
    let expected = Event::ClaimSettled { reference: effects.reference, was_challenged: true };
    assert_eq!(chain.execute_at(chain.parameters.challenge_window_ms, &[]), [expected]);
    assert_eq!(chain.get_bond("venue-0").available, OPENING_BOND + 100 - 1_000);
}

#[test]
fn let_a_new_venue_claim_once_it_has_a_bond_but_not_reuse_a_nullifier() {
    let mut fixture = Fixture::new();
    let mut trades = fixture.chain.create_trades(2);
    fixture.chain.execute_now(&[fixture.chain.create_batch(&trades[0], Mode::Proven)]);
    let nodes: [_; 14] = std::array::from_fn(|index| derive_test_key(&format!("new-{index}")));
    let keys = Venue {
        decision_nodes: nodes[..7].try_into().unwrap(),
        instruction_nodes: nodes[7..].try_into().unwrap(),
        instruction_key: derive_test_key("quorum-2"),
        bond_account: derive_test_key("venue-2"),
    };
    fixture.apply_action(ChangeAction::AddVenue { venue: 2, keys: Box::new(keys) }, &nodes);

    let chain = &mut fixture.chain;
    trades.iter_mut().for_each(|trade| trade.order.body.venues = vec![2]);
    let events = chain.execute_now(&[chain.builder.create_batch(2, &trades, Mode::Optimistic)]);
    assert_eq!(list_refusals(&events), [Refusal::DuplicateNullifier, Refusal::InsufficientBond]);
    let top_up = chain.builder.create_bond_operation(derive_test_key("venue-2"), BondChange::TopUp(1_000));
    chain.execute_now(&[top_up, chain.builder.create_batch(2, &trades[1..], Mode::Optimistic)]);
    assert_eq!(
        (chain.get_claim_status(&trades[1]), chain.get_bond("venue-2").locked),
        (Some(ClaimStatus::Pending), 1_000)
    );
}

#[test]
fn accept_a_certificate_only_from_the_committee_of_its_height() {
    let (mut fixture, mut old_network) = (Fixture::new(), TestNetwork::default());
    let key = derive_test_key("new");
    let last = fixture.apply_action(ChangeAction::ReplaceSettlementNode { index: 0, key }, &[key]);
    let next = fixture.execute_changes(&[]).certificate;
    assert_eq!((last.certificate.header.is_last_of_epoch, next.header.epoch), (true, 1));
    let (genesis, latest) = (old_network.configuration.clone(), fixture.network.configuration);
    assert_eq!(genesis.get_network_id(), latest.get_network_id());

    let old_keys = old_network.certify_header(next.header);
    let old_epoch = old_network.certify_header(Header { epoch: 0, ..next.header });
    let mut verify = |certificate: &CertifiedHeader, configuration| {
        certificate.verify(configuration, &mut old_network.rng)
    };
    assert_eq!(
        [&genesis, &latest].map(|configuration| verify(&last.certificate, configuration)),
        [Ok(()), Ok(())]
    );
    assert_eq!(verify(&next, &latest), Ok(()));
    assert_eq!(verify(&next, &genesis), Err(QuorumError::UnknownEpoch(1)));
    assert_eq!(verify(&old_keys, &latest), Err(QuorumError::InvalidSignature));
    assert_eq!(verify(&old_epoch, &latest), Err(QuorumError::WrongEpoch { expected: 1, actual: 0 }));
}

#[test]
fn follow_only_a_gapless_chain_of_certified_and_signed_changes() {
    let mut fixture = Fixture::new();
    let genesis = fixture.network.configuration.clone();
    let [first, second] = [1, 2].map(|byte| fixture.apply_action(create_market_change(byte), &[]));
    let (mut uncertified, mut unsigned) = (first.clone(), first.clone());
    uncertified.certificate.header.wall_time_ms += 1;
    let change = &first.records[0].event.find_change().unwrap().change;
    unsigned.records[0].event = Event::ConfigurationChanged(Box::new(sign_as(change, &["operator-0"])));
    let record_root = vireo_protocol::build_record_tree(&unsigned.records).get_root();
    unsigned.certificate = fixture.network.certify_header(Header { record_root, ..first.certificate.header });

    let mut configuration = Arc::clone(&genesis);
    let mut apply_block = |block: &CertifiedBlock| {
        configuration.apply_receipts(block.list_change_receipts(), &mut fixture.network.rng)
    };
    assert_eq!(apply_block(&second), Err(ChangeError::WrongNumber { expected: 1, actual: 2 }));
    assert!(matches!(apply_block(&uncertified), Err(ChangeError::InvalidReceipt { .. })));
    assert!(matches!(apply_block(&unsigned), Err(ChangeError::TooFewSignatures { .. })));
    assert_eq!([&first, &first, &second].map(apply_block), [Ok(true), Ok(false), Ok(true)]);
    assert_eq!(configuration, fixture.network.configuration);
}

#[test]
fn verify_each_proof_under_the_rules_that_its_submission_names() {
    let spec = create_versioned_spec(1);
    let network = TestNetwork::new(spec);
    let mut fixture = Fixture { chain: Chain::from_genesis(network.configuration.clone()), network };
    let create_submissions = |network: &mut TestNetwork| {
        let auction = network.create_bond_auction("order");
        let (draft, defences) = network.create_batch_draft(0, &[auction], Mode::Optimistic);
        let evidence = create_evidence_batch(&network.configuration, &defences, &mut network.rng).unwrap();
        [
            Submission::Instructions(network.complete_batch(draft)),
            Submission::Evidence(evidence),
            Submission::Payment(network.deposits.pop().unwrap()),
        ]
        .map(|submission| EncodedSubmission::new(&submission).decode().unwrap())
    };
    let (earlier, earlier_submissions) =
        (fixture.network.configuration.clone(), create_submissions(&mut fixture.network));
    let rules = Rules { version: 2, proof_scheme: ProofScheme::BulletproofsPlus };
    fixture.apply_action(ChangeAction::AdoptRules(rules), &[]);
    fixture.apply_action(create_market_change(1), &[]);
    let later_submissions = create_submissions(&mut fixture.network);

    let TestNetwork { configuration, rng, .. } = &mut fixture.network;
    assert_eq!(configuration.get_network_id(), earlier.get_network_id());
    let results =
        verify_submissions(configuration, &[earlier_submissions, later_submissions.clone()].concat(), rng);
    assert!(results.iter().all(Result::is_ok));
    for submission in later_submissions.clone() {
        let expected = ValidationError::UnknownChange { required_count: 1, change_count: 0 };
        assert_eq!(find_error(&earlier, submission), Some(expected));
    }
    let [_, _, Submission::Payment(payment)] = later_submissions else { unreachable!() };
    let rename_rules = |rules_revision| Submission::Payment(Payment { rules_revision, ..payment.clone() });
    assert!(matches!(find_error(configuration, rename_rules(0)), Some(ValidationError::Proof(_))));
    assert_eq!(find_error(configuration, rename_rules(2)), Some(ValidationError::UnknownRules(2)));
    for version in [1, 2, vireo_protocol::RULES_VERSION + 1] {
        assert!(
            configuration
                .create_change(ChangeAction::AdoptRules(Rules { version, ..rules }), Vec::new())
                .is_err()
        );
    }
    assert!(fixture.chain.ledger.get_state().tree.get_value(&StateKey::Salt).is_some());
}

#[test]
fn refuse_the_bits_scheme_in_a_genesis_file_of_version_1() {
    for (version, expected) in [(1, Some(GenesisError::UnsupportedProofScheme(ProofScheme::Bits))), (2, None)]
    {
        let mut spec = create_versioned_spec(version);
        spec.parameters.proof_scheme = ProofScheme::Bits;
        assert_eq!(Configuration::try_from(spec).err(), expected);
    }
}

#[test]
fn derive_the_first_salt_from_state_that_no_member_knows() {
    let [first, second] = [1, 2].map(|note_count| {
        let network = TestNetwork::new(create_versioned_spec(1));
        let mut fixture = Fixture { chain: Chain::from_genesis(network.configuration.clone()), network };
        fixture.chain.create_trades(note_count);
        fixture.apply_action(
            ChangeAction::AdoptRules(Rules { version: 2, proof_scheme: ProofScheme::Lookup }),
            &[],
        );
        fixture.chain.ledger.get_state().tree.get_value(&StateKey::Salt).unwrap()
    });
    assert_ne!(first, second);
}

#[test]
fn keep_the_deadline_of_a_claim_that_is_pending_when_rules_are_adopted() {
    let network = TestNetwork::new(create_versioned_spec(1));
    let mut fixture = Fixture { chain: Chain::from_genesis(network.configuration.clone()), network };
    let (_, earlier) = fixture.chain.accept_claim();
    fixture.chain.execute_at(100, &[]);
    fixture
        .apply_action(ChangeAction::AdoptRules(Rules { version: 2, proof_scheme: ProofScheme::Lookup }), &[]);
    let chain = &mut fixture.chain;
    let later = chain.accept_uncertified_claim();
    chain.start_windows(400);

    let expected = Event::ClaimSettled { reference: earlier.reference, was_challenged: false };
    assert_eq!(chain.execute_at(19_999, &[]), []);
    assert_eq!(chain.execute_at(20_000, &[]), [expected]);
    assert_eq!(chain.execute_at(20_499, &[]), []);
    chain.execute_at(20_500, &[]);
    assert_eq!(chain.get_claim_status(&later), None);
}

#[test]
fn refuse_a_certified_block_that_hides_a_sequence() {
    let Fixture { mut chain, mut network } = Fixture::new();
    let deposit = chain.builder.create_deposit(derive_test_key("client-0"), network.get_asset_id("USD"), 1).0;
    let submissions = [chain.builder.derive_submission(&deposit)];
    let input = BlockInput {
        block_digest: Digest::default(),
        wall_time_ms: 0,
        certified_height: 0,
        submissions: &submissions,
    };
    let executed = chain.ledger.execute_block(input).unwrap();
    let mut block =
        CertifiedBlock { certificate: network.certify_header(executed.header), records: executed.records };
    assert_eq!(block.verify(&network.configuration, &mut network.rng), Ok(()));
    block.records[0].hide_accounts(|_| false);
    assert_eq!(
        block.verify(&network.configuration, &mut network.rng),
        Err(vireo_protocol::ReceiptError::HiddenAccount)
    );
}

#[test]
fn keep_freezes_and_replaced_issuer_keys_across_a_restart() {
    let (mut fixture, account, key) =
        (Fixture::new(), derive_test_key("dealer-0"), derive_test_key("new key"));
    let trades = fixture.chain.create_trades(2);
    fixture.apply_action(ChangeAction::FreezeAccount { account }, &[]);
    let events = fixture.chain.execute_now(&[fixture.chain.create_batch(&trades[0], Mode::Proven)]);
    assert_eq!(list_refusals(&events), [Refusal::AccountFrozen]);

    fixture.apply_action(ChangeAction::UnfreezeAccount { account }, &[]);
    let events = fixture.chain.execute_now(&[fixture.chain.create_batch(&trades[1], Mode::Proven)]);
    assert!(matches!(events[0], Event::TradeSettled(_)));

    fixture.apply_action(ChangeAction::ReplaceIssuerKey { account: derive_test_key("issuer"), key }, &[key]);
    let top_up = fixture.chain.builder.create_bond_operation(account, BondChange::TopUp(1));
    assert_eq!(fixture.chain.execute_now(&[top_up]), []);
}
