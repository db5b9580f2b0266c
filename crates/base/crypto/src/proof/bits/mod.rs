//! The `bits` scheme. `docs/reference/proofs.md` specifies it and argues its soundness. It is unaudited.
//!
//! The prover commits to rows of bits `b_k`, which are the values of a polynomial `b(X)` at the nodes `0..K`. The
//! constraints `Q` hold on every row exactly if `Q(b(X))` is a multiple of `Z(X) = Π(X − k)`. The prover commits to
//! the quotient `h`, and shows `Q(b(β)) = Z(β)·h(β)` at a random `β`, with `b(β)` and `h` masked.

mod constraints;
#[cfg(test)]
pub(super) mod forgery;
mod lagrange;
mod layout;
mod prover;
mod rows;
mod transcript;
mod verifier;

pub(super) use self::prover::prove;
pub(super) use self::verifier::{Verifier, list_points};
