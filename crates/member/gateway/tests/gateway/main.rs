//! Gateways in the simulator, with production decision nodes, the production issuer and a real ledger.

mod changes;
mod claim_defence;
mod client;
mod controls;
mod cover_prices;
mod deadlines;
mod dishonest_members;
mod distributions;
mod faults;
mod fixture;
mod late_quotes;
mod migration;
mod missing_notes;
mod modified_gateway;
mod oracles;
mod order_aliases;
mod order_ids;
mod order_limits;
mod orders;
mod payments;
mod price_requests;
mod restarts;
mod spoiled_attempts;
mod venue_faults;
mod venue_lists;
mod watcher;
