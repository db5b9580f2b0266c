//! A settlement node's durable ledger state, receipts and read service.
