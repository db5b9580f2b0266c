//! What a third party can verify offline, from the genesis file: a receipt, a disclosed trade, a whole history.

mod archive;
mod auditor;
mod disclosure;
mod documents;
mod history;
mod verification;

pub use archive::{ArchiveError, ArchiveReader, ArchiveWriter};
pub use auditor::{AuditError, AuditReport, Violation, audit_history};
pub use disclosure::{CertifiedAuction, DisclosedQuote, DisclosedTrade, Disclosure, DisclosureError};
pub use documents::{
    DisclosureFile, read_disclosure_file, read_receipt_file, write_disclosure_file, write_receipt_file,
};
pub use history::{HistoryBlock, HistoryError, HistoryReader, HistoryWriter, ProofGaps};
