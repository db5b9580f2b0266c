//! Arithmetic on edwards25519 for many ristretto255 or Ed25519 operations at once. `docs/kernel.md` describes it.
//!
//! The public functions are not generic, so that all vector code is compiled with this crate's settings.

#![expect(clippy::needless_range_loop, reason = "closures would not inherit the target features")]

/// Compiles `$body` with the target features of `$simd`. Whatever it calls must be inlined to inherit them.
macro_rules! vectorize {
    ($simd:expr, $body:expr) => {
        $simd.run_with_features(
            #[inline(always)]
            || $body,
        )
    };
}

/// Repeats `$body` with a constant `$index`, where a loop would exceed the compiler's limit for unrolling.
macro_rules! unroll {
    ($index:ident < 5, $body:expr) => { unroll!($index, $body, 0 1 2 3 4) };
    ($index:ident < 10, $body:expr) => { unroll!($index, $body, 0 1 2 3 4 5 6 7 8 9) };
    ($index:ident, $body:expr, $($value:literal)+) => {{ $({ let $index: usize = $value; $body; })+ }};
}

/// Calls `$function` with the instruction set of `$backend` as its first argument.
macro_rules! dispatch {
    ($backend:expr, $function:path $(, $argument:expr)*) => {
        match $backend.0 {
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Ifma(simd) => $function(simd $(, $argument)*),
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx2(simd) => $function(simd $(, $argument)*),
            InstructionSet::Portable => $function(Portable $(, $argument)*),
        }
    };
}

mod element;
mod encoding;
mod point;
mod power;
mod public;
mod radix;
mod secret;
pub(crate) mod simd;
mod table;

pub use self::point::Point;
use self::simd::{Portable, Simd};
pub use self::table::{CombTable, MultipleTable, SubsetTable};
use crate::Backend;
use crate::backend::InstructionSet;

/// The little-endian words of a scalar.
pub type Integer = [u64; 4];

/// The encoding of a point.
pub type Encoding = [u8; 32];

/// Returns at least 65 bits of `2·scalar`, from bit `offset`. Only `offset` affects the time taken.
///
/// A signed (Booth) digit depends on its window and on the bit below it, which the doubling supplies.
#[inline(always)]
fn read_window_bits(scalar: &Integer, offset: usize) -> u128 {
    let read_word = |index: usize| u128::from(scalar.get(index).copied().unwrap_or(0));
    match offset.checked_sub(1) {
        Some(start) => (read_word(start / 64) | read_word(start / 64 + 1) << 64) >> (start % 64),
        None => (read_word(0) | read_word(1) << 64) << 1,
    }
}

impl Backend {
    /// Returns the number of points that one vector holds.
    pub fn get_lane_count(self) -> usize {
        dispatch!(self, Simd::get_lane_count)
    }

    /// Decodes ristretto255 elements by RFC 9496, or returns `None` if any of `encodings` is invalid.
    pub fn decode_ristretto(self, encodings: &[Encoding]) -> Option<Vec<Point>> {
        dispatch!(self.select_for_powers(encodings.len()), encoding::decode_ristretto, encodings)
    }

    /// Encodes `points`, which must represent ristretto255 elements, in constant time.
    pub fn encode_ristretto(self, points: &[Point]) -> Vec<Encoding> {
        dispatch!(self.select_for_powers(points.len()), encoding::encode_ristretto, points)
    }

    /// Decodes Ed25519 points, or returns `None` if any of `encodings` is not on the curve. As ZIP-215 requires, an
    /// encoding need not be canonical.
    pub fn decode_edwards(self, encodings: &[Encoding]) -> Option<Vec<Point>> {
        dispatch!(self.select_for_powers(encodings.len()), encoding::decode_edwards, encodings)
    }

    /// Encodes `points` by RFC 8032, in constant time.
    pub fn encode_edwards(self, points: &[Point]) -> Vec<Encoding> {
        let inversion_count = points.len().div_ceil(point::VECTORS_PER_INVERSION);
        dispatch!(self.select_for_powers(inversion_count), encoding::encode_edwards, points)
    }

    /// Multiplies each of `points` by `2^exponent`.
    pub fn double_points(self, points: &mut [Point], exponent: usize) {
        dispatch!(self, point::double_points, points, exponent);
    }

    /// Computes `Σ scalar·point` over `terms`, in variable time. Scalars of similar length should be adjacent.
    pub fn combine_public(self, terms: &mut dyn Iterator<Item = (Integer, Point)>) -> Point {
        dispatch!(self, public::combine_terms, terms)
    }

    /// Computes `Σ scalars[i]·base[i]` over the bases of `tables`, in constant time. Each scalar is below `2^255`.
    pub fn combine_secret(self, tables: &[&MultipleTable], scalars: &[Integer]) -> Point {
        dispatch!(self, secret::combine_multiples, tables, scalars)
    }

    /// Computes `Σ row[i]·base[i]` for each row of `bases.len()` of `scalars`, in constant time.
    ///
    /// Scalars are in two's complement. Each base comes with the number of bits, the sign included, that its
    /// scalars need at most.
    pub fn combine_rows(self, bases: &[(&CombTable, usize)], scalars: &[Integer]) -> Vec<Point> {
        dispatch!(self, secret::combine_rows, bases, scalars)
    }

    /// Sums, for each of `rows`, the bases of `tables` whose bit is set, in constant time. Bits are little-endian.
    pub fn sum_subsets(self, tables: &[&SubsetTable], rows: &[&[u64]]) -> Vec<Point> {
        dispatch!(self, secret::sum_subsets, tables, rows)
    }

    fn create_tables(self, entries: &[Point]) -> Vec<table::Table> {
        dispatch!(self, table::create_tables, entries)
    }

    /// Returns the fastest backend for `power_count` exponentiations.
    fn select_for_powers(self, power_count: usize) -> Self {
        if power_count < dispatch!(self, Simd::get_min_power_count) { Self::PORTABLE } else { self }
    }
}
