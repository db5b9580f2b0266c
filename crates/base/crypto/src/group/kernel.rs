//! The group operations on `vireo-kernel`. A process computes each generator and table when it first needs it.

use std::sync::{LazyLock, OnceLock};

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use vireo_kernel::Backend as Kernel;
use vireo_kernel::curve::{self, CombTable, SubsetTable};
use zeroize::Zeroizing;

use super::{Integer, MAX_ROW_LENGTH};
use crate::field::read_limbs;
use crate::generators::{VALUE_GENERATOR, derive_row_generator};
use crate::{Commitment, Opening, Point};

/// The bits of an integer below the group order, with a sign bit.
const SCALAR_BITS: usize = 254;
/// The bits of an amount, with a sign bit.
const AMOUNT_BITS: usize = 65;
/// The number of row generators that are computed together.
const BLOCK_LENGTH: usize = 12 * SubsetTable::BASE_COUNT;
/// The most elements of a row that are whole words.
const MAX_FACTOR_COUNT: usize = 4;

/// `G` and `H`. `H` is the Ed25519 base point itself, not just the same ristretto255 element, so signing shares its table.
static PEDERSEN_GENERATORS: LazyLock<[curve::Point; 2]> = LazyLock::new(|| {
    let base_point = Kernel::PORTABLE.decode_edwards(&[ED25519_BASEPOINT_COMPRESSED.0]);
    [Point::from_library(*VALUE_GENERATOR).to_kernel(), base_point.expect("the encoding is valid")[0]]
});

/// Creates the table of half of `generator`, since the double of a point is cheaper to encode than the point.
fn create_half_table(kernel: Kernel, generator: curve::Point) -> CombTable {
    CombTable::new(kernel, kernel.halve_ristretto(generator))
}

fn get_value_table(kernel: Kernel) -> &'static CombTable {
    static TABLE: OnceLock<CombTable> = OnceLock::new();
    TABLE.get_or_init(|| create_half_table(kernel, PEDERSEN_GENERATORS[0]))
}

fn get_blinding_base(kernel: Kernel) -> (&'static CombTable, usize) {
    static TABLE: OnceLock<CombTable> = OnceLock::new();
    (TABLE.get_or_init(|| create_half_table(kernel, PEDERSEN_GENERATORS[1])), SCALAR_BITS)
}

fn get_factor_table(kernel: Kernel, index: usize) -> &'static CombTable {
    static TABLES: [OnceLock<CombTable>; MAX_FACTOR_COUNT] = [const { OnceLock::new() }; _];
    TABLES[index].get_or_init(|| create_half_table(kernel, get_block(kernel, 0).generators[index]))
}

fn double_halves(kernel: Kernel, mut halves: Vec<curve::Point>) -> Vec<curve::Point> {
    kernel.double_points(&mut halves, 1);
    halves
}

/// [`BLOCK_LENGTH`] consecutive row generators. Only a prover needs their tables.
struct RowBlock {
    generators: Vec<curve::Point>,
    subset_tables: OnceLock<Vec<SubsetTable>>,
}

fn get_block(kernel: Kernel, block_index: usize) -> &'static RowBlock {
    static BLOCKS: [OnceLock<RowBlock>; MAX_ROW_LENGTH.div_ceil(BLOCK_LENGTH)] =
        [const { OnceLock::new() }; _];
    BLOCKS[block_index].get_or_init(|| {
        let encodings: [_; BLOCK_LENGTH] = std::array::from_fn(|index| {
            derive_row_generator(block_index * BLOCK_LENGTH + index).compress().0
        });
        RowBlock {
            generators: kernel.decode_ristretto(&encodings).expect("the encodings are valid"),
            subset_tables: OnceLock::new(),
        }
    })
}

/// Yields the blocks that hold the first `generator_count` row generators.
fn iterate_blocks(kernel: Kernel, generator_count: usize) -> impl Iterator<Item = &'static RowBlock> {
    (0..generator_count.div_ceil(BLOCK_LENGTH)).map(move |block_index| get_block(kernel, block_index))
}

/// Returns the tables of the first `generator_count` row generators.
fn list_subset_tables(kernel: Kernel, generator_count: usize) -> Vec<&'static SubsetTable> {
    let tables = iterate_blocks(kernel, generator_count).flat_map(|block| {
        block.subset_tables.get_or_init(|| SubsetTable::create_all(kernel, &block.generators))
    });
    tables.take(generator_count.div_ceil(SubsetTable::BASE_COUNT)).collect()
}

/// `pedersen_scalars` is empty, or holds the scalars of `G` and `H`.
pub fn combine_public(
    kernel: Kernel,
    scalars: &[Integer],
    points: &[Point],
    row: &[Integer],
    pedersen_scalars: &[Integer],
) -> Point {
    let row_generators = iterate_blocks(kernel, row.len()).flat_map(|block| &block.generators);
    let mut terms = (scalars.iter().copied().zip(points.iter().map(|point| point.to_kernel())))
        .chain(row.iter().copied().zip(row_generators.copied()))
        .chain(pedersen_scalars.iter().copied().zip(*PEDERSEN_GENERATORS));
    Point::from_kernel(kernel.combine_public(&mut terms))
}

/// Multiplies the Ed25519 base point by each of `scalars`, in constant time.
pub fn multiply_base_point(kernel: Kernel, scalars: &[Integer]) -> Vec<curve::Point> {
    double_halves(kernel, kernel.combine_rows(&[get_blinding_base(kernel)], scalars))
}

pub fn commit_vector(kernel: Kernel, row: &[Integer], blinding: &Integer) -> Point {
    let sum = kernel.combine_secret(&list_subset_tables(kernel, row.len()), row);
    Point::from_kernel(sum + multiply_base_point(kernel, std::slice::from_ref(blinding))[0])
}

pub fn commit_scalar(kernel: Kernel, value: &Integer, blinding: &Integer) -> Point {
    let bases = [(get_value_table(kernel), SCALAR_BITS), get_blinding_base(kernel)];
    let halves = kernel.combine_rows(&bases, &*Zeroizing::new([*value, *blinding]));
    Point::from_kernel(double_halves(kernel, halves)[0])
}

pub fn commit_openings(kernel: Kernel, openings: &[Opening]) -> Vec<Point> {
    double_halves(kernel, compute_halves(kernel, openings)).into_iter().map(Point::from_kernel).collect()
}

pub fn encode_openings(kernel: Kernel, openings: &[Opening]) -> Vec<Commitment> {
    kernel.encode_doubled_ristretto(&compute_halves(kernel, openings)).into_iter().map(Commitment).collect()
}

/// Computes half of the commitment of each of `openings`.
fn compute_halves(kernel: Kernel, openings: &[Opening]) -> Vec<curve::Point> {
    let to_scalars = |opening: &Opening| {
        [
            [0, 64, 127, 127].map(|shift| (opening.value >> shift) as u64),
            read_limbs(opening.blinding.0.as_bytes()),
        ]
    };
    let rows = Zeroizing::new(Vec::from_iter(openings.iter().map(to_scalars)));
    let high_bits = rows.iter().fold(0, |bits, [[_, high, sign, _], _]| bits | (high ^ sign));
    let value_bits = if high_bits == 0 { AMOUNT_BITS } else { i128::BITS as usize };
    let bases = [(get_value_table(kernel), value_bits), get_blinding_base(kernel)];
    kernel.combine_rows(&bases, rows.as_flattened())
}

pub fn commit_bit_rows(
    kernel: Kernel,
    factor_count: usize,
    bit_count: usize,
    rows: &[&[u64]],
    blindings: &[Integer],
) -> Vec<Point> {
    let factor_bases = (0..factor_count).map(|index| (get_factor_table(kernel, index), AMOUNT_BITS));
    let bases: Vec<_> = factor_bases.chain([get_blinding_base(kernel)]).collect();
    let mut scalars = Zeroizing::new(Vec::with_capacity(rows.len() * bases.len()));
    for (row, blinding) in rows.iter().zip(blindings) {
        scalars.extend(row[..factor_count].iter().map(|&factor| [factor, 0, 0, 0]).chain([*blinding]));
    }
    let tables = list_subset_tables(kernel, factor_count + bit_count);
    let bit_sums = kernel.sum_subsets(
        &tables,
        factor_count,
        &Vec::from_iter(rows.iter().map(|row| &row[factor_count..])),
    );
    let sums = double_halves(kernel, kernel.combine_rows(&bases, &scalars)).into_iter().zip(bit_sums);
    sums.map(|(scalar_sum, bit_sum)| Point::from_kernel(scalar_sum + bit_sum)).collect()
}
