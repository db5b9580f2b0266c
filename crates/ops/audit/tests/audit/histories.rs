//! Each tampered history is signed by a whole quorum, so only the audit's own checks can expose it.

use std::path::Path;

use vireo_audit::{
    ArchiveError, ArchiveReader, ArchiveWriter, AuditError, AuditReport, Auditor, HistoryBlock, HistoryError,
    HistoryReader, HistoryWriter, StateError, Violation,
};
use vireo_crypto::Digest;
use vireo_ledger_rules::ValidationError;
use vireo_mock_settlement::{NettedTrade, TestChain, TestMembers};
use vireo_protocol::{
    BondChange, BondOperation, ChangeAction, EncodedSubmission, Event, Header, LineAssets, Mode,
    NettingAction, Nullifier, Parameters, Record, SetKind, Side, Signed, Submission, build_record_tree,
};
use vireo_prover::{
    ActionDraft, create_evidence_batch,
    testing::{BOND_ID, TestNetwork, create_genesis_spec, derive_test_key, derive_test_keys},
};
use vireo_settlement::Block;

struct History {
    chain: TestChain,
    blocks: Vec<HistoryBlock>,
}

impl History {
    fn new() -> Self {
        let parameters =
            Parameters { challenge_window_ms: 3_000, response_window_ms: 3_000, ..Parameters::default() };
        Self { chain: TestChain::new(TestNetwork::new(create_genesis_spec(parameters))), blocks: Vec::new() }
    }

    /// Has a proven trade at height 1, a defended and a rejected claim at height 2, and a bond top-up.
    fn with_trading_day() -> Self {
        let mut history = Self::new();
        let batch = history.create_proven_trade("proven");
        history.add_block(vec![batch]);
        let network = &mut history.chain.network;
        let auctions = ["defended", "rejected"].map(|order_id| network.create_bond_auction(order_id));
        let (draft, defences) = network.create_batch_draft(0, &auctions, Mode::Optimistic);
        let batch = Submission::Instructions(network.complete_batch(draft));
        let evidence =
            create_evidence_batch(&network.configuration, &defences[..1], &mut network.rng).unwrap();
        let (account, change) = (derive_test_key("challenger"), BondChange::TopUp(500));
        let body = BondOperation {
            account,
            change,
            operation_tag: Digest::default(),
            expiry_ms: network.expiry_ms,
            issuer_revision: 0,
        };
        let signature = derive_test_keys("issuer")
            .signing_key
            .sign(&body.compute_digest(network.configuration.get_network_id()));
        history.add_block(vec![batch]);
        history.add_block(
            defences.iter().map(|defence| history.chain.create_challenge(defence.claim)).collect(),
        );
        history.add_block(vec![Submission::Evidence(evidence), Submission::Bond(Signed { body, signature })]);
        (0..3).for_each(|_| history.add_block(Vec::new()));
        history
    }

    /// Member 0 buys twice, and tenders each trade at height 2. Returns the settlement of one set, which no block has yet.
    fn with_open_sets() -> (Self, vireo_protocol::Netting) {
        let (mut history, mut members) = (Self::new(), TestMembers::new(2));
        let network = &mut history.chain.network;
        let [cash_asset, traded_asset] = ["USD", BOND_ID].map(|asset| network.get_asset_id(asset));
        members.create_deposit(network, 0, cash_asset, 100);
        members.create_deposit(network, 1, traded_asset, 100);
        let assets = LineAssets { side: Side::Buy, traded_asset, cash_asset };
        let booking = members.create_booking(
            network,
            &[NettedTrade { client: 0, dealer: 1, assets, quantity: 10, cash: 9 }; 2],
        );
        history.add_block(vec![booking]);
        members.apply_blocks(&mut history.chain);
        let nullifiers = members.get_book(0).list_obligations().map(|booked| booked.obligation.nullifier);
        let sets =
            nullifiers.map(|nullifier| members.create_set(0, SetKind::Settlement, &[nullifier])).collect();
        let tender = members.sign_action(&mut history.chain.network, 0, ActionDraft::Tender(sets)).unwrap();
        history.add_block(vec![Submission::Netting(tender)]);
        members.apply_blocks(&mut history.chain);
        let action = members.create_settlement(1, &members.list_sets(1)[..1]);
        let settlement = members.sign_action(&mut history.chain.network, 1, action).unwrap();
        (history, settlement)
    }

    fn create_proven_trade(&mut self, order_id: &str) -> Submission {
        let network = &mut self.chain.network;
        let auction = network.create_bond_auction(order_id);
        let (draft, _) = network.create_batch_draft(0, &[auction], Mode::Proven);
        Submission::Instructions(network.complete_batch(draft))
    }

    fn add_block(&mut self, submissions: Vec<Submission>) {
        let submissions = self.chain.prepend_deposits(submissions);
        let encoded: Vec<_> = submissions.iter().map(EncodedSubmission::new).collect();
        let consensus = Block {
            view: 0,
            parent: Digest::default(),
            height: self.chain.get_height() + 1,
            wall_time_ms: self.chain.get_next_wall_time_ms(),
            certified_height: self.chain.get_height(),
            submissions: encoded.iter().map(EncodedSubmission::compute_digest).collect(),
        };
        self.chain.execute_block(
            consensus.compute_digest(self.chain.network.configuration.get_network_id()),
            &submissions,
        );
        self.blocks.push(HistoryBlock {
            certified: self.chain.blocks.last().unwrap().clone(),
            consensus: Some(consensus),
            submissions: encoded.into_iter().map(Some).collect(),
        });
    }

    /// Signs the records of the block at `height` as they are now.
    fn certify_records(&mut self, height: usize) {
        let certified = &mut self.blocks[height - 1].certified;
        let record_root = build_record_tree(&certified.records).get_root();
        certified.certificate =
            self.chain.network.certify_header(Header { record_root, ..certified.certificate.header });
    }

    fn encode_file(&self) -> Vec<u8> {
        let (mut bytes, network_id) = (Vec::new(), *self.chain.network.configuration.get_network_id());
        let mut writer = HistoryWriter::new(&mut bytes, network_id, self.blocks.len() as u64).unwrap();
        self.blocks.iter().for_each(|block| writer.write_block(block).unwrap());
        bytes
    }

    fn audit_file(&self, bytes: &[u8]) -> Result<AuditReport, AuditError> {
        self.resume_audit(bytes, tempfile::tempdir().unwrap().path())
    }

    fn resume_audit(&self, bytes: &[u8], state_directory: &Path) -> Result<AuditReport, AuditError> {
        let configuration = &self.chain.network.configuration;
        Auditor::open(configuration, state_directory)?
            .audit_history(HistoryReader::new(bytes, *configuration.get_network_id())?, |_| {})
    }

    /// Audits each prefix of the history in turn, with one state, and returns the first error or the last report.
    fn audit_each_block(&mut self) -> Result<AuditReport, AuditError> {
        let (directory, mut report) = (tempfile::tempdir().unwrap(), AuditReport::default());
        for block in std::mem::take(&mut self.blocks) {
            self.blocks.push(block);
            report = self.resume_audit(&self.encode_file(), directory.path())?;
        }
        Ok(report)
    }

    fn find_violation(&self) -> (u64, Violation) {
        match self.audit_file(&self.encode_file()) {
            Err(AuditError::Violation { height, violation }) => (height, violation),
            result => panic!("expected a violation, got {result:?}"),
        }
    }
}

#[test]
fn verify_an_honest_history() {
    let history = History::with_trading_day();
    let report = history.audit_file(&history.encode_file()).unwrap();
    let opening_total: u64 =
        history.chain.network.configuration.opening_bonds.iter().map(|bond| bond.amount).sum();
    assert_eq!([report.trade_count, report.challenged_claim_count, report.rejected_claim_count], [3, 2, 1]);
    assert_eq!(
        [report.payment_count, report.verified_submission_count, report.nullifier_count],
        [12, 18, 22]
    );
    assert_eq!((report.last_header.height, report.bond_total), (7, i128::from(opening_total) + 500));
    assert_eq!(report.proof_gaps.count_heights(), 0);
}

#[test]
fn verify_net_settlement_and_reconcile_the_supply_with_an_escrow_open() {
    let (mut history, settlement) = History::with_open_sets();
    history.add_block(vec![Submission::Netting(settlement)]);
    let report = history.audit_file(&history.encode_file()).unwrap();
    assert_eq!([report.booked_trade_count, report.settled_set_count, report.asset_count], [2, 1, 2]);
    assert_eq!(report.proof_gaps.count_heights(), 0);
}

#[test]
fn expose_a_settlement_that_mints_even_without_proofs() {
    let (mut history, mut settlement) = History::with_open_sets();
    let NettingAction::Settle(sets) = &settlement.body.action else { unreachable!() };
    let (asset, commitment) = (sets[0].positions[0].asset, sets[0].positions[0].escrow);
    settlement.body.outputs[0].commitment = commitment;
    history.add_block(vec![Submission::Netting(settlement)]);
    assert!(matches!(history.find_violation(), (3, Violation::InvalidSubmission { .. })));
    history.blocks[2].submissions[0] = None;
    assert_eq!(history.find_violation(), (3, Violation::SupplyNotConserved(asset)));
}

#[test]
fn give_the_same_report_when_resumed_after_each_block() {
    let (mut with_sets, settlement) = History::with_open_sets();
    with_sets.add_block(vec![Submission::Netting(settlement)]);
    let mut with_gap = History::with_trading_day();
    with_gap.blocks[1].submissions[0] = None;
    for mut history in [History::with_trading_day(), with_sets, with_gap] {
        assert_eq!(history.audit_each_block().unwrap(), history.audit_file(&history.encode_file()).unwrap());
    }
}

#[test]
fn refuse_a_repeated_order_whose_nullifier_is_only_in_the_state() {
    let mut history = History::new();
    let batch = history.create_proven_trade("A1");
    history.add_block(vec![batch]);
    let repeat = history.create_proven_trade("A1");
    history.add_block(vec![repeat]);
    assert_eq!(history.audit_each_block().unwrap().trade_count, 1);
}

#[test]
fn resume_no_audit_on_a_shorter_history_a_fork_or_another_network() {
    let (mut history, directory) = (History::with_trading_day(), tempfile::tempdir().unwrap());
    let (file, mut fork) = (history.encode_file(), History::new());
    let report = history.resume_audit(&file, directory.path()).unwrap();
    history.blocks.pop();
    (0..8).for_each(|_| fork.add_block(Vec::new()));
    let mut other = History::new();
    other.chain = TestChain::new(TestNetwork::new(create_genesis_spec(Parameters::default())));
    other.add_block(Vec::new());
    let errors = [&history, &fork, &other]
        .map(|history| history.resume_audit(&history.encode_file(), directory.path()).unwrap_err());
    assert!(
        matches!(
            errors,
            [
                AuditError::History(HistoryError::EndsBeforeState { block_count: 6, audited_height: 7 }),
                AuditError::Violation { height: 7, violation: Violation::Fork },
                AuditError::State(StateError::WrongNetwork { .. }),
            ]
        ),
        "{errors:?}"
    );
    assert_eq!(history.resume_audit(&file, directory.path()).unwrap(), report);
}

#[test]
fn name_the_heights_that_lack_proofs() {
    let mut history = History::with_trading_day();
    (history.blocks[1].consensus, history.blocks[1].submissions) = (None, Vec::new());
    history.blocks[0].submissions[1] = None;
    history.blocks[3].submissions[0] = None;
    history.blocks[4..].iter_mut().for_each(|block| block.consensus = None);
    let report = history.audit_file(&history.encode_file()).unwrap();
    assert_eq!((report.proof_gaps.to_string(), report.unproved_trade_count), ("1-2, 4".to_owned(), 3));
}

#[test]
fn expose_a_certified_trade_with_the_proof_of_another() {
    let mut history = History::new();
    let batches = ["A1", "A2"].map(|order_id| history.create_proven_trade(order_id));
    let [Submission::Instructions(mut forged), Submission::Instructions(other)] = batches else {
        unreachable!()
    };
    forged.proof = other.proof;
    history.add_block(Vec::new());
    history.add_block(vec![Submission::Instructions(forged)]);
    let violation = history.find_violation();
    assert!(
        matches!(
            violation,
            (2, Violation::InvalidSubmission { index: 0, source: ValidationError::Proof(_) })
        ),
        "{violation:?}"
    );
}

#[test]
fn expose_a_certified_challenge_without_its_signature() {
    let mut history = History::new();
    let Submission::Challenges(mut challenge) = history.chain.create_challenge(Nullifier([1; 32])) else {
        unreachable!()
    };
    challenge.body.expiry_ms += 1;
    history.add_block(vec![Submission::Challenges(challenge)]);
    let source = ValidationError::InvalidSignature;
    assert_eq!(history.find_violation(), (1, Violation::InvalidSubmission { index: 0, source }));
}

#[test]
fn expose_a_nullifier_that_is_consumed_twice_even_without_proofs() {
    let mut history = History::with_trading_day();
    let is_trade = |record: &&Record| matches!(record.event, Event::TradeSettled(_));
    let trade = history.blocks[0].certified.records.iter().find(is_trade).unwrap().clone();
    history.blocks[6].certified.records.push(trade);
    history.blocks[6].consensus = None;
    history.certify_records(7);
    assert!(matches!(history.find_violation(), (7, Violation::DuplicateNullifier(_))));
    assert!(matches!(history.audit_each_block(), Err(AuditError::Violation { height: 7, .. })));
}

#[test]
fn expose_a_bond_that_no_submission_paid_for() {
    let mut history = History::with_trading_day();
    history.blocks.truncate(4);
    for record in &mut history.blocks[3].certified.records {
        if let Event::BondChanged { change, .. } = &mut record.event {
            *change = BondChange::TopUp(501);
        }
    }
    history.certify_records(4);
    assert_eq!(history.find_violation(), (4, Violation::WrongExecution));
    history.blocks[3].submissions[1] = None;
    assert!(matches!(history.find_violation(), (4, Violation::Ledger(_))));
}

#[test]
fn expose_a_claim_that_settles_before_its_deadline() {
    let mut history = History::with_trading_day();
    let settlement = history.blocks[5].certified.records[0].clone();
    assert!(matches!(settlement.event, Event::ClaimSettled { .. }));
    // Height 5 has the claim's earliest deadline, but its window started one block after it.
    history.blocks.truncate(5);
    history.blocks[4].certified.records = vec![settlement];
    history.blocks[4].consensus = None;
    history.certify_records(5);
    assert_eq!(history.find_violation(), (5, Violation::WrongExecution));
}

#[test]
fn expose_a_missing_block_and_a_weak_certificate() {
    let mut history = History::with_trading_day();
    history.blocks.remove(4);
    assert_eq!(history.find_violation(), (5, Violation::WrongHeight(6)));
    history.blocks[2].certified.certificate.signatures.pop();
    assert!(matches!(history.find_violation(), (3, Violation::Uncertified(_))));
}

#[test]
fn refuse_a_submission_with_decoding_hints() {
    let mut history = History::new();
    let Submission::Instructions(mut batch) = history.create_proven_trade("A1") else { unreachable!() };
    history.add_block(Vec::new());
    batch.hints.trades.push(Default::default());
    history.add_block(vec![Submission::Instructions(batch)]);
    assert_eq!(history.find_violation(), (2, Violation::WrongSubmission { index: 0 }));
}

#[test]
fn read_exports_of_versions_1_and_2_only() {
    const VERSION_OFFSET: usize = 8;
    let history = History::with_trading_day();
    let mut bytes = history.encode_file();
    assert_eq!(bytes[VERSION_OFFSET], 2);
    let results = [0, 1, 2, 3].map(|version| {
        bytes[VERSION_OFFSET] = version;
        history.audit_file(&bytes).is_ok()
    });
    assert_eq!(results, [false, true, true, false]);
}

#[test]
fn upgrade_an_archive_of_version_1_before_appending_and_refuse_version_3() {
    let (directory, network_id) = (tempfile::tempdir().unwrap(), vireo_protocol::NetworkId([1; 32]));
    drop(ArchiveWriter::open(directory.path(), network_id).unwrap());
    let path = directory.path().join("archive.json");
    let read_format = || std::fs::read_to_string(&path).unwrap();
    let current_format = read_format();
    let write_version = |version: u32| {
        let format = current_format.replace("\"version\": 2", &format!("\"version\": {version}"));
        std::fs::write(&path, format).unwrap();
    };

    write_version(1);
    ArchiveReader::open(directory.path(), network_id).unwrap();
    assert_ne!(read_format(), current_format);
    drop(ArchiveWriter::open(directory.path(), network_id).unwrap());
    assert_eq!(read_format(), current_format);

    write_version(3);
    assert!(matches!(
        ArchiveWriter::open(directory.path(), network_id),
        Err(ArchiveError::UnsupportedVersion(3))
    ));
}

#[test]
fn refuse_every_damaged_or_truncated_file() {
    let history = History::with_trading_day();
    let bytes = history.encode_file();
    for index in (0..60).chain((60..bytes.len()).step_by(bytes.len() / 150)) {
        let mut damaged = bytes.clone();
        damaged[index] ^= 0x40;
        assert!(history.audit_file(&damaged).is_err(), "byte {index} is not checked");
        assert!(matches!(history.audit_file(&bytes[..index]), Err(AuditError::History(_))), "length {index}");
    }
    let extended = [&bytes[..], &[0]].concat();
    assert!(matches!(history.audit_file(&extended), Err(AuditError::History(HistoryError::TrailingBytes))));
}

#[test]
fn continue_an_archive_after_a_torn_write_and_refuse_a_block_that_does_not_extend_it() {
    let (history, directory) = (History::with_trading_day(), tempfile::tempdir().unwrap());
    let network_id = *history.chain.network.configuration.get_network_id();
    let mut writer = ArchiveWriter::open(directory.path(), network_id).unwrap();
    history.blocks[..2].iter().for_each(|block| writer.append_block(block).unwrap());
    writer.sync().unwrap();
    assert!(matches!(ArchiveWriter::open(directory.path(), network_id), Err(ArchiveError::File(_))));
    drop(writer);
    let path = directory.path().join("blocks/0000000000.segment");
    let mut bytes = std::fs::read(&path).unwrap();
    // A crash within the block's write precedes its commit marker, which has 28 bytes.
    bytes.truncate(bytes.iter().rposition(|byte| *byte != 0).unwrap() - 28 - 5);
    std::fs::write(path, bytes).unwrap();

    let mut writer = ArchiveWriter::open(directory.path(), network_id).unwrap();
    assert_eq!(writer.get_height(), 1);
    assert!(matches!(
        writer.append_block(&history.blocks[2]),
        Err(ArchiveError::WrongParent { height: 3, .. })
    ));
    history.blocks[1..].iter().for_each(|block| writer.append_block(block).unwrap());
    writer.sync().unwrap();

    let (reader, mut blocks) = (ArchiveReader::open(directory.path(), network_id).unwrap(), Vec::new());
    let collect_block = |block| {
        blocks.push(block);
        Ok::<_, ArchiveError>(())
    };
    reader.visit_blocks(1..=reader.get_height(), collect_block).unwrap();
    assert_eq!(blocks, history.blocks);
    let other_network = ArchiveReader::open(directory.path(), vireo_protocol::NetworkId([1; 32]));
    assert!(matches!(other_network, Err(ArchiveError::WrongNetwork { .. })));
}

#[test]
fn refuse_an_archive_whose_last_sync_is_damaged_and_leave_it_unchanged() {
    let (history, directory) = (History::with_trading_day(), tempfile::tempdir().unwrap());
    let network_id = *history.chain.network.configuration.get_network_id();
    let mut writer = ArchiveWriter::open(directory.path(), network_id).unwrap();
    history.blocks.iter().for_each(|block| writer.append_block(block).unwrap());
    writer.sync().unwrap();
    drop(writer);
    let path = directory.path().join("blocks/0000000000.segment");
    let bytes = std::fs::read(&path).unwrap();
    let end_offset = bytes.iter().rposition(|byte| *byte != 0).unwrap();
    for offset in [20, end_offset / 2, end_offset - 40] {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 1;
        std::fs::write(&path, &damaged).unwrap();
        assert!(matches!(ArchiveReader::open(directory.path(), network_id), Err(ArchiveError::Log(_))));
        assert!(matches!(ArchiveWriter::open(directory.path(), network_id), Err(ArchiveError::Log(_))));
        assert!(std::fs::read(&path).unwrap() == damaged, "offset={offset}");
    }
}

#[test]
fn create_an_archive_beside_a_temporary_file_but_not_beside_other_data() {
    let (directory, network_id) = (tempfile::tempdir().unwrap(), vireo_protocol::NetworkId([1; 32]));
    for name in [".tmpA1b2C3", "lost+found", "notes.txt"] {
        std::fs::write(directory.path().join(name), "").unwrap();
    }
    assert!(matches!(ArchiveWriter::open(directory.path(), network_id), Err(ArchiveError::NotAnArchive(_))));
    std::fs::remove_file(directory.path().join("notes.txt")).unwrap();
    assert_eq!(ArchiveWriter::open(directory.path(), network_id).unwrap().get_height(), 0);
}

#[test]
fn refuse_a_history_without_blocks() {
    let history = History::new();
    assert_eq!(
        history.audit_file(&history.encode_file()).unwrap_err().to_string(),
        "the history has no block"
    );
}

#[test]
fn report_a_trade_of_a_frozen_account_at_a_height_without_proofs() {
    let mut history = History::new();
    let batch = history.create_proven_trade("frozen");
    let action = ChangeAction::FreezeAccount { account: derive_test_key("dealer-1") };
    let freeze = Submission::Change(Box::new(history.chain.network.sign_change(action, Vec::new())));
    history.add_block(vec![batch, freeze]);
    let batch = history.create_proven_trade("refused");
    history.add_block(vec![batch]);
    assert_eq!(history.audit_file(&history.encode_file()).unwrap().trade_count, 1);

    // The committee certifies the trade after the freeze. Their streams are disjoint, so every sequence stays valid.
    history.blocks.truncate(1);
    let block = &mut history.blocks[0];
    let freeze = block.certified.records.pop().unwrap();
    block.certified.records.insert(0, freeze);
    block.submissions.fill(None);
    history.certify_records(1);

    assert_eq!(history.find_violation(), (1, Violation::FrozenAccount(derive_test_key("dealer-1"))));
}
