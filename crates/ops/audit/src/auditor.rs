//! Re-verifies a history from genesis or from an earlier audit, without trusting the settlement committee for any height that has its proofs.
//!
//! Such a height is executed again, and must give the certified header. Any other is applied from its certified
//! records. Nullifier uniqueness, freezes and bond conservation are checked at every height, apart from the ledger's rules, and
//! the supply of each asset at the last one.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    convert::Infallible,
    io::Read,
    path::Path,
    sync::{Arc, mpsc},
    thread,
};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{InvalidCommitment, PublicKey};
use vireo_ledger_rules::{
    BlockInput, Claim, Ledger, LedgerError, LedgerState, SetHash, StateTree, ValidationError,
};
use vireo_protocol::{
    AssetId, BondChange, ChangeError, Configuration, Event, Header, NetworkId, Nullifier, Receipt,
    ReceiptError, Record, StateKey, StateValue, compute_obligation_ids, wire::encode,
};

use crate::{
    HistoryError, HistoryReader, ProofGaps, StateError,
    freezes::FrozenAccounts,
    state::AuditStorage,
    supply::Supply,
    verification::{VerifiedBlock, verify_chunk},
};

const CHECKPOINT_VERSION: u32 = 1;
/// A checkpoint follows this many nullifiers and blocks, or as many as there are unspent notes, which it rewrites.
const MIN_CHECKPOINT_INTERVAL: usize = 200_000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("the header in its position has height {0}")]
    WrongHeight(u64),
    #[error("its header is not the one that the earlier audit has verified")]
    Fork,
    #[error(transparent)]
    Uncertified(#[from] ReceiptError),
    #[error(transparent)]
    InvalidChange(#[from] ChangeError),
    #[error("the consensus block is not the one that the header names")]
    WrongConsensusBlock,
    #[error("submission {index} is malformed, or is not the one that the consensus block names")]
    WrongSubmission { index: usize },
    #[error("submission {index} is invalid")]
    InvalidSubmission { index: usize, source: ValidationError },
    #[error("executing the submissions does not give the certified header")]
    WrongExecution,
    #[error(transparent)]
    Ledger(#[from] LedgerError<Infallible>),
    #[error("nullifier {0} is consumed twice")]
    DuplicateNullifier(Nullifier),
    #[error("account {0} takes part in a trade, a payment or a netting set while it is frozen")]
    FrozenAccount(PublicKey),
    #[error("bond accounts total {actual}, but opening bonds, top-ups and withdrawals total {expected}")]
    BondsNotConserved { expected: i128, actual: i128 },
    #[error("the notes and escrows of asset {0} do not total its deposits minus its withdrawals")]
    SupplyNotConserved(AssetId),
    #[error(transparent)]
    InvalidCommitment(#[from] InvalidCommitment),
}

#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error(transparent)]
    History(#[from] HistoryError),
    #[error(transparent)]
    State(#[from] StateError),
    #[error("the audit fails at height {height}")]
    Violation {
        height: u64,
        #[source]
        violation: Violation,
    },
}

/// Describes a history in which no check has failed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuditReport {
    pub last_header: Header,
    /// Settled at once, accepted as a claim, or booked.
    pub trade_count: u64,
    /// The part of `trade_count` at heights within `proof_gaps`.
    pub unproved_trade_count: u64,
    /// The part of `trade_count` that is netted.
    pub booked_trade_count: u64,
    pub settled_set_count: u64,
    /// The assets whose supply is reconciled, which are all.
    pub asset_count: u64,
    pub challenged_claim_count: u64,
    pub rejected_claim_count: u64,
    pub payment_count: u64,
    pub verified_submission_count: u64,
    /// Of orders, payments, bond operations, netting submissions, and spent notes, obligations and sets.
    pub nullifier_count: u64,
    pub bond_total: i128,
    pub proof_gaps: ProofGaps,
}

/// The state after one block, apart from the nullifiers.
#[derive(BorshSerialize, BorshDeserialize)]
struct Checkpoint {
    network_id: NetworkId,
    report: AuditReport,
    entries: Vec<(StateKey, StateValue)>,
    set_hash: SetHash,
    notes: BTreeSet<Nullifier>,
    claims: BTreeMap<Nullifier, Arc<Claim>>,
    change_receipts: Vec<Arc<Receipt>>,
    supply: Supply,
}

pub struct Auditor {
    ledger: Ledger<AuditStorage>,
    /// The height at which a record has consumed each nullifier since the last checkpoint.
    recorded_heights: BTreeMap<Nullifier, u64>,
    checkpoint_height: u64,
    change_receipts: Vec<Arc<Receipt>>,
    /// Available plus locked, for each bond account of the state tree.
    bond_balances: HashMap<StateKey, i128>,
    /// The sum of `bond_balances`.
    state_bond_total: i128,
    supply: Supply,
    frozen_accounts: FrozenAccounts,
    report: AuditReport,
}

fn convert_ledger_error(height: u64, error: LedgerError<lsm_tree::Error>) -> AuditError {
    let error = match error {
        LedgerError::Storage(error) => return StateError::from(error).into(),
        LedgerError::WrongParent { height, local_height } => {
            LedgerError::WrongParent { height, local_height }
        }
        LedgerError::Diverged { height, cause } => LedgerError::Diverged { height, cause },
        LedgerError::UnsupportedRules(rules) => LedgerError::UnsupportedRules(rules),
    };
    AuditError::Violation { height, violation: error.into() }
}

impl Auditor {
    /// Continues from the last checkpoint in `state_directory`, or from genesis if it has none.
    pub fn open(configuration: &Arc<Configuration>, state_directory: &Path) -> Result<Self, StateError> {
        let mut storage = AuditStorage::open(state_directory)?;
        let bytes = storage.read_checkpoint()?;
        let (mut state, mut change_receipts, mut supply) =
            (LedgerState::from_genesis(configuration), Vec::new(), Supply::default());
        let bond_total = configuration.opening_bonds.iter().map(|bond| i128::from(bond.amount)).sum();
        let mut report = AuditReport { bond_total, ..AuditReport::default() };
        if !bytes.is_empty() {
            let Ok((CHECKPOINT_VERSION, checkpoint)) = borsh::from_slice::<(u32, Checkpoint)>(&bytes) else {
                return Err(StateError::UnknownFormat(state_directory.to_owned()));
            };
            let (expected, actual) = (*configuration.get_network_id(), checkpoint.network_id);
            if actual != expected {
                return Err(StateError::WrongNetwork { expected, actual });
            }
            let tree = StateTree::default().update(checkpoint.entries);
            state =
                LedgerState { header: checkpoint.report.last_header, tree, set_hash: checkpoint.set_hash };
            (storage.sets.notes, storage.sets.claims) = (checkpoint.notes, checkpoint.claims);
            (report, change_receipts, supply) =
                (checkpoint.report, checkpoint.change_receipts, checkpoint.supply);
        }
        let mut auditor = Self {
            checkpoint_height: state.header.height,
            ledger: Ledger::restore(configuration.clone(), storage, state),
            recorded_heights: BTreeMap::new(),
            frozen_accounts: FrozenAccounts::from_changes(&change_receipts),
            change_receipts,
            bond_balances: HashMap::new(),
            state_bond_total: 0,
            supply,
            report,
        };
        auditor.update_bond_balances(&StateTree::default());
        Ok(auditor)
    }

    /// Describes the heights that earlier runs have verified.
    pub fn get_report(&self) -> &AuditReport {
        &self.report
    }

    /// Verifies the later heights of `history`, and passes each to `report_progress`.
    ///
    /// It verifies the next chunk on every core while it executes the previous one on the calling thread.
    pub fn audit_history(
        mut self,
        mut history: HistoryReader<impl Read + Send>,
        mut report_progress: impl FnMut(u64),
    ) -> Result<AuditReport, AuditError> {
        let (mut configuration, height) = (self.ledger.get_configuration().clone(), self.checkpoint_height);
        if height > 0
            && history.skip_to_block(height)?.certified.certificate.header != self.report.last_header
        {
            return Err(AuditError::Violation { height, violation: Violation::Fork });
        }
        (configuration.apply_receipts(self.change_receipts.iter().cloned(), &mut rand::rng()))
            .map_err(|error| AuditError::Violation { height, violation: error.into() })?;
        thread::scope(|scope| {
            let (sender, chunks) = mpsc::sync_channel(0);
            scope.spawn(move || {
                loop {
                    let chunk = verify_chunk(&mut configuration, &mut history);
                    let is_last = chunk.as_ref().map_or(true, Vec::is_empty);
                    if sender.send(chunk).is_err() || is_last {
                        return;
                    }
                }
            });
            for chunk in chunks {
                for block in chunk? {
                    self.audit_block(&block)?;
                    let height = self.report.last_header.height;
                    let interval = self.recorded_heights.len() + (height - self.checkpoint_height) as usize;
                    if interval >= MIN_CHECKPOINT_INTERVAL.max(self.ledger.get_storage().sets.notes.len()) {
                        self.write_checkpoint()?;
                    }
                    report_progress(height);
                }
            }
            Ok::<_, AuditError>(())
        })?;
        self.write_checkpoint()?;
        let height = self.report.last_header.height;
        let asset_count = self
            .supply
            .reconcile_assets()
            .map_err(|violation| AuditError::Violation { height, violation })?;
        Ok(AuditReport { asset_count, ..self.report })
    }

    fn write_checkpoint(&mut self) -> Result<(), AuditError> {
        let (storage, state) = (self.ledger.get_storage(), self.ledger.get_state());
        if let Some((height, nullifier)) = storage.find_duplicate(&self.recorded_heights)? {
            return Err(AuditError::Violation {
                height,
                violation: Violation::DuplicateNullifier(nullifier),
            });
        }
        let checkpoint = Checkpoint {
            network_id: *self.ledger.get_configuration().get_network_id(),
            report: self.report.clone(),
            entries: state.tree.list_entries(),
            set_hash: state.set_hash.clone(),
            notes: storage.sets.notes.clone(),
            claims: storage.sets.claims.clone(),
            change_receipts: self.change_receipts.clone(),
            supply: std::mem::take(&mut self.supply),
        };
        let bytes = encode(&(CHECKPOINT_VERSION, &checkpoint));
        (self.supply, self.checkpoint_height) = (checkpoint.supply, state.header.height);
        Ok(self
            .ledger
            .get_storage_mut()
            .write_checkpoint(std::mem::take(&mut self.recorded_heights), &bytes)?)
    }

    fn audit_block(&mut self, block: &VerifiedBlock) -> Result<(), AuditError> {
        let (header, trade_count) = (block.certified.certificate.header, self.report.trade_count);
        let create_error = |violation| AuditError::Violation { height: header.height, violation };
        let convert_error = |error| convert_ledger_error(header.height, error);
        self.report.last_header = header;
        block
            .certified
            .records
            .iter()
            .try_for_each(|record| self.audit_record(record))
            .map_err(create_error)?;
        let previous_tree = self.ledger.get_state().tree.clone();
        if block.has_all_proofs {
            let Header { block_digest, wall_time_ms, .. } = header;
            let input = BlockInput {
                block_digest,
                wall_time_ms,
                certified_height: block.certified_height,
                submissions: &block.submissions,
            };
            if self.ledger.execute_block(input).map_err(convert_error)?.header != header {
                return Err(create_error(Violation::WrongExecution));
            }
        } else {
            self.ledger.apply_block(&block.certified).map_err(convert_error)?;
            self.report.proof_gaps.add_height(header.height);
            self.report.unproved_trade_count += self.report.trade_count - trade_count;
        }
        (block.certified.records.iter())
            .try_for_each(|record| self.supply.apply_event(&record.event))
            .map_err(create_error)?;
        self.update_bond_balances(&previous_tree);
        let (expected, actual) = (self.report.bond_total, self.state_bond_total);
        if actual != expected {
            return Err(create_error(Violation::BondsNotConserved { expected, actual }));
        }
        self.change_receipts.extend(block.certified.list_change_receipts());
        self.report.verified_submission_count += block.submissions.len() as u64;
        Ok(())
    }

    fn audit_record(&mut self, record: &Record) -> Result<(), Violation> {
        self.frozen_accounts.apply_event(&record.event)?;
        let report = &mut self.report;
        match &record.event {
            Event::TradeSettled(effects) | Event::ClaimAccepted { effects, .. } => {
                report.trade_count += 1;
                let spent_notes = effects.client.spent_notes.iter().chain(&effects.dealer.spent_notes);
                return self.consume_nullifiers(spent_notes.chain([&effects.reference.nullifier]));
            }
            Event::PaymentApplied(effects) => {
                report.payment_count += 1;
                return self.consume_nullifiers(effects.spent_notes.iter().chain([&effects.nullifier]));
            }
            Event::BondChanged { nullifier, change, .. } => {
                report.bond_total += match *change {
                    BondChange::TopUp(amount) => i128::from(amount),
                    BondChange::Withdrawal(amount) => -i128::from(amount),
                };
                return self.consume_nullifiers([nullifier]);
            }
            Event::TradeBooked(effects) => {
                report.trade_count += 1;
                report.booked_trade_count += 1;
                return self.consume_nullifiers([&effects.reference.nullifier]);
            }
            Event::SetTendered(tendered) => {
                return self.consume_nullifiers(&compute_obligation_ids(tendered.references.iter().copied()));
            }
            Event::SetSettled(set) | Event::SetCancelled(set) => {
                report.settled_set_count += u64::from(matches!(record.event, Event::SetSettled(_)));
                return self.consume_nullifiers([&set.compute_id()]);
            }
            Event::SetReleased { released, .. } => {
                return self.consume_nullifiers([&released.set.compute_id()]);
            }
            Event::NettingApplied(effects) => {
                return self.consume_nullifiers(effects.spent_notes.iter().chain([&effects.nullifier]));
            }
            Event::ClaimChallenged { .. } => report.challenged_claim_count += 1,
            Event::ClaimRejected { .. } => report.rejected_claim_count += 1,
            Event::ClaimDefended { .. }
            | Event::ClaimSettled { .. }
            | Event::InstructionRefused { .. }
            | Event::BatchExecuted { .. }
            | Event::OperationRefused { .. }
            | Event::ConfigurationChanged(_)
            | Event::WindowsStarted { .. } => {}
        }
        Ok(())
    }

    fn consume_nullifiers<'a>(
        &mut self,
        nullifiers: impl IntoIterator<Item = &'a Nullifier>,
    ) -> Result<(), Violation> {
        for nullifier in nullifiers {
            if self.recorded_heights.insert(*nullifier, self.report.last_header.height).is_some() {
                return Err(Violation::DuplicateNullifier(*nullifier));
            }
            self.report.nullifier_count += 1;
        }
        Ok(())
    }

    fn update_bond_balances(&mut self, previous_tree: &StateTree) {
        for (key, value) in self.ledger.get_state().tree.list_changes_since(previous_tree) {
            if let StateValue::Bond(balance) = value {
                let total = i128::from(balance.available) + i128::from(balance.locked);
                self.state_bond_total += total - self.bond_balances.insert(key, total).unwrap_or(0);
            }
        }
    }
}
