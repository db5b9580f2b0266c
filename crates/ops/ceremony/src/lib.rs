//! The steps by which independent firms create a network without sharing a secret.
//!
//! 1. The firms agree on a [`Plan`], which names the holder of each slot and no key.
//! 2. Each creates its own nodes, keys and members, and publishes a signed [`Descriptor`] of each.
//! 3. Each instruction quorum generates its key over the network, and every member attests the result.
//! 4. Each firm builds the genesis, address and market files from the descriptors, and compares their digests.
//!
//! A signature proves possession of a key, and not who holds it. The comparison supplies that: a firm builds from
//! its own copy of its own descriptors, so equal digests show that every slot has the key of the firm that the plan
//! names.

mod key_share;
mod market;
mod members;
mod roles;
mod stored_market;

pub use key_share::{generate_key_share, renew_key_share};
pub use market::{MarketPlan, PRICE_PUBLISHER_KEY_NAME, write_market};
pub use members::{AddedMember, NewMember, add_members};
pub use roles::AllRoles;
pub use stored_market::{LoadMarket, read_latest_market};
pub use vireo_genesis::*;
