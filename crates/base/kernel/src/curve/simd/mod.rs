//! The vector instructions on which the field arithmetic is written.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod portable;

pub(crate) use self::portable::Portable;
#[cfg(target_arch = "x86_64")]
pub(crate) use self::{avx2::Avx2, ifma::Ifma};
use super::radix::Radix;

pub(super) const MAX_LANE_COUNT: usize = 8;

/// One value for each lane. A backend with fewer lanes uses a prefix.
pub(super) type PerLane<T> = [T; MAX_LANE_COUNT];

/// The 15 words of each of 8 table entries, indexed by word and then by entry.
pub(super) type TableWords = [[u64; 8]; 15];

/// Wrapping arithmetic on 64-bit lanes. A test implements it on intervals, to bound every limb.
pub(super) trait Arithmetic: Copy {
    type Vector: Copy;

    fn splat(self, word: u64) -> Self::Vector;
    fn add(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;
    fn subtract(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;
    fn shift_left(self, vector: Self::Vector, bit_count: usize) -> Self::Vector;
    fn shift_right(self, vector: Self::Vector, bit_count: usize) -> Self::Vector;
    fn keep_low_bits(self, vector: Self::Vector, bit_count: usize) -> Self::Vector;

    /// Multiplies by `2^255 mod p`.
    #[inline(always)]
    fn multiply_by_19(self, vector: Self::Vector) -> Self::Vector {
        self.add(self.add(vector, self.shift_left(vector, 1)), self.shift_left(vector, 4))
    }
}

/// An instruction set. No method's branches or memory addresses depend on the contents of a vector.
pub(super) trait Simd: Arithmetic {
    const LANE_COUNT: usize;
    /// Fewer exponentiations than this are faster without vectors.
    const MIN_POWER_COUNT: usize = 0;
    type Radix: Radix<Self>;

    fn run_with_features<T>(self, operation: impl FnOnce() -> T) -> T;
    /// Reads the first `LANE_COUNT` of `words`.
    fn read_vector(self, words: &[u64]) -> Self::Vector;
    /// Overwrites the first `LANE_COUNT` of `words`.
    fn write_vector(self, vector: Self::Vector, words: &mut [u64]);
    /// Copies `source` to `target` in the lanes where `mask` is all ones. Its other lanes are zero.
    fn copy_masked(self, mask: Self::Vector, source: &[Self::Vector], target: &mut [Self::Vector]);
    /// Transposes a matrix of `LANE_COUNT` `rows`.
    fn transpose(self, rows: &mut [Self::Vector]);
    /// Reads, for each lane, the entry that the low 3 bits of `indexes` select.
    fn read_entries(self, table: &TableWords, indexes: Self::Vector) -> [Self::Vector; 15];

    /// Converts `bits`, which are 0 or 1, to a mask.
    #[inline(always)]
    fn create_mask(self, bits: Self::Vector) -> Self::Vector {
        self.subtract(self.splat(0), bits)
    }

    /// Returns the mask of the zero lanes of `vector`, whose lanes are below `2^63`.
    #[inline(always)]
    fn find_zeros(self, vector: Self::Vector) -> Self::Vector {
        self.create_mask(self.shift_right(self.subtract(vector, self.splat(1)), 63))
    }

    #[inline(always)]
    fn split_lanes(self, vector: Self::Vector) -> PerLane<u64> {
        let mut words = [0; _];
        self.write_vector(vector, &mut words);
        words
    }

    fn get_lane_count(self) -> usize {
        Self::LANE_COUNT
    }

    fn get_min_power_count(self) -> usize {
        Self::MIN_POWER_COUNT
    }
}
