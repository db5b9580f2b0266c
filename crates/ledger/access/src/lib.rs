//! Who may read what of the ledger, and the redacted answers that everybody else gets.
//!
//! Nothing here does I/O, so the settlement node, the simulator and the mock committee share it.

mod attestor;
mod block_summaries;
mod grants;
mod holdings;
mod note_visitor;
mod policy;
mod redaction;

pub use attestor::HoldingAttestor;
pub use grants::{CapabilityError, Grant};
pub use policy::ReadPolicy;
pub use redaction::{CertifiedLedger, check_assertion, create_block_records, read_public_page};
