//! Ledger wire types: notes, authorizations, instructions, disputes, receipts and genesis.
