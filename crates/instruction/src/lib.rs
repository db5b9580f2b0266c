//! The instruction quorum node, which proves and threshold-signs certified decisions.

mod key_generation;
mod key_share;

pub use key_generation::*;
pub use key_share::*;
