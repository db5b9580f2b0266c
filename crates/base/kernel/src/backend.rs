//! The instruction sets for which the kernel is compiled.

use pulp::Arch;

#[cfg(target_arch = "x86_64")]
use crate::curve::simd::{Avx2, Ifma};

/// An instruction set that this CPU has. Every backend computes the same results.
#[derive(Clone, Copy, Debug)]
pub struct Backend(pub(crate) InstructionSet);

#[derive(Clone, Copy, Debug)]
pub(crate) enum InstructionSet {
    #[cfg(target_arch = "x86_64")]
    Ifma(Ifma),
    #[cfg(target_arch = "x86_64")]
    Avx2(Avx2),
    Portable,
}

impl Backend {
    /// The backend without vector instructions.
    pub const PORTABLE: Self = Self(InstructionSet::Portable);

    /// Lists the backends of this CPU, fastest first.
    pub fn list_available() -> Vec<Self> {
        let candidates = [
            #[cfg(target_arch = "x86_64")]
            Ifma::try_new().map(InstructionSet::Ifma),
            #[cfg(target_arch = "x86_64")]
            Avx2::try_new().map(InstructionSet::Avx2),
            Some(InstructionSet::Portable),
        ];
        candidates.into_iter().flatten().map(Self).collect()
    }

    /// Returns `ifma`, `avx2` or `portable`.
    pub fn get_name(self) -> &'static str {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Ifma(_) => "ifma",
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx2(_) => "avx2",
            InstructionSet::Portable => "portable",
        }
    }

    /// Returns the instructions with which this backend hashes.
    pub fn get_hash_arch(self) -> Arch {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Ifma(_) => Arch::new(),
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx2(_) => pulp::x86::V3::try_new().map_or(Arch::Scalar, Arch::V3),
            InstructionSet::Portable => Arch::Scalar,
        }
    }
}
