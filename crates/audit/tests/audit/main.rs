//! Honest and doctored histories and disclosures.

mod disclosures;
mod histories;
