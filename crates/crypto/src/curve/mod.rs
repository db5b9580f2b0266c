//! Curve25519 group arithmetic that processes eight points in each AVX-512 IFMA instruction.
//!
//! curve25519-dalek vectorizes the four coordinates of one point, and only in multiscalar multiplication. Nodes
//! decode, add and multiply thousands of independent points, so this module gives each point a lane instead;
//! `journal/curve-arithmetic.md` has the measurements. Every algorithm is written once over [`field::Field`], runs
//! on one lane of fiat-crypto where IFMA is missing, and is tested against curve25519-dalek on both.

mod encoding;
mod field;
mod fixed_base;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod point;
#[cfg(test)]
mod tests;
mod variable_base;

pub use self::encoding::Encoding;
use self::field::{Coordinate, Field};
pub use self::fixed_base::MultipleTable;
pub use self::point::CurvePoint;

/// A computation that can run on any number of lanes.
trait Kernel {
    type Output;

    /// Implementations, and everything generic that they call, are `#[inline(always)]`, so that they compile
    /// with the target features of the caller.
    fn run<const N: usize, F: Field<N>>(self) -> Self::Output;
}

/// Runs `kernel` on the widest field that the CPU supports.
fn run_kernel<K: Kernel>(kernel: K) -> K::Output {
    #[cfg(target_arch = "x86_64")]
    if let Some(processor) = ifma::Processor::detect() {
        return processor.run_kernel(kernel);
    }
    kernel.run::<1, Coordinate>()
}

/// Returns the name of the arithmetic backend in use: `avx512` or `serial`.
pub fn get_backend_name() -> &'static str {
    struct CountLanes;
    impl Kernel for CountLanes {
        type Output = usize;

        fn run<const N: usize, F: Field<N>>(self) -> usize {
            N
        }
    }
    if run_kernel(CountLanes) > 1 { "avx512" } else { "serial" }
}

/// Decodes `elements`, or returns `None` if any is invalid. Eight cost about as much as one.
pub fn decode_points(encoding: Encoding, elements: &[[u8; 32]]) -> Option<Vec<CurvePoint>> {
    run_kernel(encoding::Decode { encoding, elements })
}

/// Encodes `points` in constant time. Eight cost about as much as one.
pub fn encode_points(encoding: Encoding, points: &[CurvePoint]) -> Vec<[u8; 32]> {
    run_kernel(encoding::Encode { encoding, points })
}

/// Computes `Σ scalars[i]·P[i]` in constant time, where `tables[i]` holds the multiples of `P[i]`.
///
/// `bytes` is the concatenation of the scalars, each a little-endian two's complement integer of `scalar_size`
/// bytes. Surplus tables are ignored.
pub fn combine_fixed_bases(tables: &[MultipleTable], bytes: &[u8], scalar_size: usize) -> CurvePoint {
    let mut digits = zeroize::Zeroizing::new(Vec::with_capacity(2 * bytes.len()));
    for scalar in bytes.chunks(scalar_size) {
        fixed_base::append_digits(scalar, &mut digits);
    }
    run_kernel(fixed_base::Combine { tables, digits: &digits, window_count: 2 * scalar_size })
}

/// Computes `Σ scalars[j]·P[j]` in constant time, where `tables` is the concatenation of
/// [`MultipleTable::create_for_each_byte`] for each `P[j]`. Scalars are little-endian two's complement integers.
pub fn combine_byte_tables(tables: &[MultipleTable], scalars: &[&[u8]]) -> CurvePoint {
    let mut digits = zeroize::Zeroizing::new(Vec::with_capacity(2 * tables.len()));
    for scalar in scalars {
        fixed_base::append_digits(scalar, &mut digits);
    }
    run_kernel(fixed_base::Combine { tables, digits: &digits, window_count: 2 })
}

/// Computes `Σ scalars[i]·points[i]` for little-endian scalars below `2^253`. The time depends on the scalars,
/// which must therefore be public, and halves for those below `2^128`.
pub fn combine_public_scalars(scalars: &[[u8; 32]], points: &[CurvePoint]) -> CurvePoint {
    assert_eq!(scalars.len(), points.len(), "each point has one scalar");
    run_kernel(variable_base::Combine { scalars, points })
}
