//! Ledger client that verifies receipts and reads against the genesis keys.
