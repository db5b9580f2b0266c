//! The identifiers, public keys and tokens of members.
//!
//! These types appear in the files of a firm's directory, which a settlement firm's tools read too. None holds an
//! order, an amount or an asset's id.

mod identifier;
mod member;
pub mod text_encoding;
mod token;

pub use identifier::*;
pub use member::{Address, EncryptionKey, Member, MemberRole};
pub use token::Token;
