//! Workload directories: parsing, validation and seeded generation.
//!
//! A workload describes a trading period in CSV files and `scenario.toml`. [`Workload::load`] returns one
//! that is consistent and within [`limits`], or an [`InputError`] that names the file, line and column.

mod credit_file;
mod generator;
pub mod limits;
mod model;
mod order_files;
mod reference_data;
mod reference_files;
mod scenario;
mod writer;

pub use generator::{GeneratorError, GeneratorOptions, generate_workload};
pub use model::{CreditLine, Holding, Member, NettedTerms, Order, OrderLine, Quote, Workload};
pub use scenario::{
    ChallengeFlood, ChallengeTiming, Committee, FalseClaims, Fault, FaultAction, ReplicaChoice, Roll,
    Scenario, Sites,
};
pub use vireo_tables::{InputError, Keyword, TableOptions};
pub use writer::WriteError;
