//! Who may read what of the ledger, and the redacted answers that everybody else gets.
//!
//! Everything here is pure, so the settlement node, the simulator and the mock committee share it.

mod grants;
mod holdings;
mod policy;
mod redaction;

pub use grants::{CapabilityError, Grant};
pub use holdings::attest_holdings;
pub use policy::ReadPolicy;
pub use redaction::{CertifiedLedger, check_assertion, create_block_records, read_public_page};
