//! Validation and the pure state machine of notes, nullifiers, claims, bonds and ledger time.
