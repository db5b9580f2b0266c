//! Arithmetic on edwards25519 for many ristretto255 or Ed25519 operations at once. `docs/reference/proofs.md` describes it.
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

mod comb;
mod decoding;
mod element;
mod encoding;
mod point;
mod power;
mod public;
mod public_comb;
mod radix;
mod secret;
pub(crate) mod simd;
mod table;

pub use self::comb::CombTable;
pub use self::decoding::Format;
pub use self::point::Point;
pub use self::public_comb::PublicCombTable;
pub use self::secret::SubsetTable;
use self::simd::{Portable, Simd};
use crate::Backend;
use crate::backend::InstructionSet;

/// Up to this many elements, the faster inversion without vectors outweighs the slower multiplications.
const MAX_PORTABLE_INVERSION_COUNT: usize = 8;

/// The inverse of 2 modulo the order of ristretto255.
const HALF_SCALAR: Integer = [0x2c09_318d_2e7a_e9f7, 0x0a6f_7cef_517b_ce6b, 0, 0x0800_0000_0000_0000];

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

    /// Decodes points, or returns `None` if any of `encodings` is invalid.
    ///
    /// `hints` affect only the time taken, which is about a tenth for each that [`Self::compute_hints`] would return.
    pub fn decode_points(
        self,
        format: Format,
        encodings: &[Encoding],
        hints: &[Encoding],
    ) -> Option<Vec<Point>> {
        let decode_without_hints = |encodings: &[Encoding]| {
            dispatch!(self.select_for_powers(encodings.len()), decoding::decode_points, format, encodings)
        };
        if !decoding::is_well_formed(format, encodings) {
            return None;
        }
        if hints.is_empty() {
            return decode_without_hints(encodings);
        }
        let (mut points, indexes) = dispatch!(self, decoding::apply_hints, format, encodings, hints);
        let remaining_points =
            decode_without_hints(&Vec::from_iter(indexes.iter().map(|&index| encodings[index])))?;
        indexes.into_iter().zip(remaining_points).for_each(|(index, point)| points[index] = point);
        Some(points)
    }

    /// Computes the inverse square root that the decoding of each of `encodings` needs. That of an invalid one is arbitrary.
    pub fn compute_hints(self, format: Format, encodings: &[Encoding]) -> Vec<Encoding> {
        dispatch!(self.select_for_powers(encodings.len()), decoding::compute_hints, format, encodings)
    }

    /// Decodes ristretto255 elements by RFC 9496, or returns `None` if any of `encodings` is invalid.
    pub fn decode_ristretto(self, encodings: &[Encoding]) -> Option<Vec<Point>> {
        self.decode_points(Format::Ristretto, encodings, &[])
    }

    /// Encodes `points`, which must represent ristretto255 elements, in constant time.
    pub fn encode_ristretto(self, points: &[Point]) -> Vec<Encoding> {
        dispatch!(self.select_for_powers(points.len()), encoding::encode_ristretto, points)
    }

    /// Encodes the double of each of `points` as [`Self::encode_ristretto`] would, with one shared inversion instead of
    /// a square root for each.
    pub fn encode_doubled_ristretto(self, points: &[Point]) -> Vec<Encoding> {
        dispatch!(self.select_for_inversions(points.len()), encoding::encode_doubled_ristretto, points)
    }

    /// Decodes Ed25519 points, or returns `None` if any of `encodings` is not on the curve. As ZIP-215 requires, an
    /// encoding need not be canonical.
    pub fn decode_edwards(self, encodings: &[Encoding]) -> Option<Vec<Point>> {
        self.decode_points(Format::Edwards, encodings, &[])
    }

    /// Encodes `points` by RFC 8032, in constant time.
    pub fn encode_edwards(self, points: &[Point]) -> Vec<Encoding> {
        dispatch!(self.select_for_inversions(points.len()), encoding::encode_edwards, points)
    }

    /// Multiplies each of `points` by `2^exponent`.
    pub fn double_points(self, points: &mut [Point], exponent: usize) {
        dispatch!(self.select_for_powers(points.len()), point::double_points, points, exponent);
    }

    /// Computes `Σ scalar·point` over `terms`, in variable time. Scalars of similar length should be adjacent.
    pub fn combine_public(self, terms: &mut dyn Iterator<Item = (Integer, Point)>) -> Point {
        dispatch!(self, public::combine_terms, terms)
    }

    /// Computes the sum of the two products of each of `rows`, in variable time. Each scalar is odd and below `2^256`.
    pub fn combine_public_pairs(self, rows: &[[(&PublicCombTable, Integer); 2]]) -> Vec<Point> {
        dispatch!(self, public_comb::combine_pairs, rows)
    }

    /// Computes `Σ scalars[i]·base[i]` in ristretto255 over the first bases of `tables`, in constant time.
    pub fn combine_secret(self, tables: &[&SubsetTable], scalars: &[Integer]) -> Point {
        dispatch!(self, secret::combine_scalars, tables, scalars)
    }

    /// Computes `Σ row[i]·base[i]` for each row of `bases.len()` of `scalars`, in constant time.
    ///
    /// Scalars are in two's complement. Each base comes with the number of bits, the sign included, that its
    /// scalars need at most.
    pub fn combine_rows(self, bases: &[(&CombTable, usize)], scalars: &[Integer]) -> Vec<Point> {
        dispatch!(self, comb::combine_rows, bases, scalars)
    }

    /// Sums in ristretto255, for each of `rows`, the bases of `tables` whose bit is set, in constant time. Bits are
    /// little-endian, and the lowest is that of `first_base`, which is at most 64.
    pub fn sum_subsets(self, tables: &[&SubsetTable], first_base: usize, rows: &[&[u64]]) -> Vec<Point> {
        dispatch!(self, secret::sum_subsets, tables, first_base, rows)
    }

    /// Returns the ristretto255 element whose double is `point`, in variable time. The half of a point of prime order has that order too.
    pub fn halve_ristretto(self, point: Point) -> Point {
        self.combine_public(&mut std::iter::once((HALF_SCALAR, point)))
    }

    fn create_signed_tables(self, entries: &[Point]) -> Vec<table::SignedTable> {
        let mut tables = self.create_tables(entries).into_iter();
        std::iter::from_fn(|| Some([tables.next()?, tables.next()?, tables.next()?, tables.next()?]))
            .collect()
    }

    fn create_public_comb(self, entries: &[Point]) -> PublicCombTable {
        dispatch!(self, public_comb::create_table, entries)
    }

    fn create_tables(self, entries: &[Point]) -> Vec<table::Table> {
        dispatch!(self, table::create_tables, entries)
    }

    /// Returns the fastest backend for inverting `element_count` elements together.
    fn select_for_inversions(self, element_count: usize) -> Self {
        self.select_for_powers(element_count.div_ceil(MAX_PORTABLE_INVERSION_COUNT))
    }

    /// Returns the fastest backend for `power_count` exponentiations.
    fn select_for_powers(self, power_count: usize) -> Self {
        if power_count < dispatch!(self, Simd::get_min_power_count) { Self::PORTABLE } else { self }
    }
}
