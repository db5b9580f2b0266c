//! Honest and tampered histories and disclosures.

mod disclosures;
mod histories;
