//! FROST signing: the primitives, a signer's nonces, and the attempts of the member that collects the shares.

mod coordinator;
mod frost;
mod nonce_pool;

pub(crate) use self::coordinator::Coordinator;
pub use self::{frost::*, nonce_pool::NoncePool};
