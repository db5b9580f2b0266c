//! Re-verifies a history from genesis, without trusting the settlement committee for any height that has its proofs.
//!
//! Such a height is executed again, and must give the certified header. Any other is applied from its certified
//! records. Nullifier uniqueness and bond conservation are checked at every height, apart from the ledger's rules.

use std::{
    collections::{HashMap, HashSet},
    convert::Infallible,
    io::Read,
    sync::{Arc, mpsc},
    thread,
};

use vireo_ledger_rules::{BlockInput, Ledger, LedgerError, MemoryStorage, StateTree, ValidationError};
use vireo_protocol::{
    BondChange, ChangeError, Configuration, Event, Header, Nullifier, ReceiptError, Record, StateKey,
    StateValue,
};

use crate::{
    HistoryError, HistoryReader, ProofGaps,
    verification::{VerifiedBlock, verify_chunk},
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("the header in its position has height {0}")]
    WrongHeight(u64),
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
    #[error("bond accounts total {actual}, but opening bonds, top-ups and withdrawals total {expected}")]
    BondsNotConserved { expected: i128, actual: i128 },
}

#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error(transparent)]
    History(#[from] HistoryError),
    #[error("the audit fails at height {height}")]
    Violation {
        height: u64,
        #[source]
        violation: Violation,
    },
}

/// Describes a history in which no check has failed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AuditReport {
    pub last_header: Header,
    /// Settled at once, or accepted as a claim.
    pub trade_count: u64,
    /// The part of `trade_count` at heights within `proof_gaps`.
    pub unproved_trade_count: u64,
    pub challenged_claim_count: u64,
    pub rejected_claim_count: u64,
    pub payment_count: u64,
    pub verified_submission_count: u64,
    /// Of orders, payments, bond operations and spent notes.
    pub nullifier_count: u64,
    pub bond_total: i128,
    pub proof_gaps: ProofGaps,
}

struct Auditor {
    ledger: Ledger<MemoryStorage>,
    nullifiers: HashSet<Nullifier>,
    /// Available plus locked, for each bond account of the state tree.
    bond_balances: HashMap<StateKey, i128>,
    /// The sum of `bond_balances`.
    state_bond_total: i128,
    report: AuditReport,
}

/// Verifies the next chunk on every core while it executes the previous one on the calling thread.
pub fn audit_history(
    configuration: &Arc<Configuration>,
    mut history: HistoryReader<impl Read + Send>,
) -> Result<AuditReport, AuditError> {
    let mut auditor = Auditor::new(configuration);
    thread::scope(|scope| {
        let (sender, chunks) = mpsc::sync_channel(0);
        scope.spawn(move || {
            let mut configuration = configuration.clone();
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
                let height = block.certified.certificate.header.height;
                auditor
                    .audit_block(&block)
                    .map_err(|violation| AuditError::Violation { height, violation })?;
            }
        }
        Ok(AuditReport { nullifier_count: auditor.nullifiers.len() as u64, ..auditor.report })
    })
}

impl Auditor {
    fn new(configuration: &Arc<Configuration>) -> Self {
        let bond_total = configuration.opening_bonds.iter().map(|bond| i128::from(bond.amount)).sum();
        let mut auditor = Self {
            ledger: Ledger::new(configuration.clone(), MemoryStorage::default()),
            nullifiers: HashSet::new(),
            bond_balances: HashMap::new(),
            state_bond_total: 0,
            report: AuditReport { bond_total, ..AuditReport::default() },
        };
        auditor.update_bond_balances(&StateTree::default());
        auditor
    }

    fn audit_block(&mut self, block: &VerifiedBlock) -> Result<(), Violation> {
        let (header, trade_count) = (block.certified.certificate.header, self.report.trade_count);
        block.certified.records.iter().try_for_each(|record| self.audit_record(record))?;
        let previous_tree = self.ledger.get_state().tree.clone();
        if block.has_all_proofs {
            let Header { block_digest, wall_time_ms, .. } = header;
            let input = BlockInput {
                block_digest,
                wall_time_ms,
                certified_height: block.certified_height,
                submissions: &block.submissions,
            };
            if self.ledger.execute_block(input)?.header != header {
                return Err(Violation::WrongExecution);
            }
        } else {
            self.ledger.apply_block(&block.certified)?;
            self.report.proof_gaps.add_height(header.height);
            self.report.unproved_trade_count += self.report.trade_count - trade_count;
        }
        self.update_bond_balances(&previous_tree);
        if self.state_bond_total != self.report.bond_total {
            return Err(Violation::BondsNotConserved {
                expected: self.report.bond_total,
                actual: self.state_bond_total,
            });
        }
        self.report.verified_submission_count += block.submissions.len() as u64;
        self.report.last_header = header;
        Ok(())
    }

    fn audit_record(&mut self, record: &Record) -> Result<(), Violation> {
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
        let duplicate = nullifiers.into_iter().find(|nullifier| !self.nullifiers.insert(**nullifier));
        duplicate.map_or(Ok(()), |nullifier| Err(Violation::DuplicateNullifier(*nullifier)))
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
