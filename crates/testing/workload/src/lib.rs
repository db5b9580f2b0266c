//! Workload directories: parsing, validation and seeded generation.
//!
//! A workload describes a trading period in five CSV files and `scenario.toml`. [`Workload::load`] returns one
//! that is consistent and within [`limits`], or an [`InputError`] that names the file, line and column.

mod error;
mod generator;
mod id_index;
pub mod limits;
mod model;
mod order_files;
mod reference_files;
mod scenario;
mod source;
pub mod table;
mod writer;

pub use error::InputError;
pub use generator::{GeneratorError, GeneratorOptions, generate_workload};
pub use model::{Holding, Member, Order, OrderLine, Quote, Workload};
pub use reference_files::load_instruments;
pub use scenario::{ChallengeFlood, ChallengeTiming, Committee, FalseClaims, Fault, FaultAction, Scenario};
pub use writer::WriteError;
