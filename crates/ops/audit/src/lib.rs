//! What a third party can verify offline, from the genesis file: a receipt, a disclosed trade, a whole history.

mod archive;
mod auditor;
mod disclosure;
mod documents;
mod freezes;
mod history;
mod state;
mod supply;
mod verification;

pub use archive::{ArchiveError, ArchiveReader, ArchiveWriter};
pub use auditor::{AuditError, AuditReport, Auditor, Violation};
pub use disclosure::{CertifiedAuction, DisclosedQuote, DisclosedTrade, Disclosure, DisclosureError};
pub use documents::{
    DisclosureFile, ReceiptDocument, encode_inclusion, read_disclosure_file, read_receipt_file,
    write_disclosure_file, write_receipt_file,
};
pub use history::{HistoryBlock, HistoryError, HistoryReader, HistoryWriter, ProofGaps};
pub use state::StateError;
pub use vireo_wallet::{SettlementReceipt, SettlementReceiptError};
