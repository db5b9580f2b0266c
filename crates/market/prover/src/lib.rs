//! Openings, memos, and the construction of instructions, payments and evidence.

mod authorization;
mod defence;
mod evidence;
mod instruction;
mod keys;
mod memo;
mod netting;
mod notice;
mod order;
mod order_alias;
mod payment;
mod remittance;
mod rotation;
#[cfg(feature = "testing")]
pub mod testing;
mod trade;

pub use authorization::*;
pub use defence::*;
pub use evidence::*;
pub use instruction::*;
pub use keys::*;
pub use memo::*;
pub use netting::*;
pub use notice::*;
pub use order::*;
pub use order_alias::OrderAlias;
pub use payment::*;
pub use remittance::*;
pub use rotation::*;
pub use trade::*;
