//! Tests of net settlement through the prover, validation, execution and the wallet.

mod attacks;
mod booking;
mod fixture;
mod freezes;
mod histories;
mod settlement;
