//! Precomputed points that a secret index selects in constant time. A table serves every backend.

use super::element::{Element, HALF, ZERO};
use super::point::{AffineAddend, Point, PointVector, create_affine_addends};
use super::simd::{Simd, TableWords};
use crate::Backend;

/// The bits of a scalar, or the bases of a subset, that one lookup consumes.
pub(super) const WINDOW_BITS: usize = 4;
/// The windows of a 256-bit scalar.
pub(super) const WINDOW_COUNT: usize = 64;
/// The consecutive windows that share one table of a [`CombTable`].
pub(super) const WINDOWS_PER_TABLE: usize = 4;

const ENTRY_COUNT: usize = 8;

/// The affine addends of 8 points, in 960 bytes.
#[repr(align(64))]
pub(super) struct Table(TableWords);

/// Creates a table of each 8 of `entries`.
pub(super) fn create_tables<S: Simd>(simd: S, entries: &[Point]) -> Vec<Table> {
    let mut addends = Vec::new();
    create_affine_addends(simd, entries, &mut addends);
    let chunks = addends.as_chunks::<ENTRY_COUNT>().0.iter();
    chunks
        .map(|chunk| {
            Table(std::array::from_fn(|word| chunk.each_ref().map(|addend| addend.as_flattened()[word])))
        })
        .collect()
}

#[inline(always)]
fn load_addend<S: Simd>(simd: S, words: &[S::Vector; 15]) -> AffineAddend<Element<S>> {
    let words = words.as_chunks().0;
    [Element::load(simd, &words[0]), Element::load(simd, &words[1]), Element::load(simd, &words[2])]
}

/// The multiples 1 to 8 of a base.
pub struct MultipleTable(Table);

impl MultipleTable {
    /// Creates the table of each of `bases`.
    pub fn create_all(backend: Backend, bases: &[Point]) -> Vec<Self> {
        let mut entries = Vec::with_capacity(ENTRY_COUNT * bases.len());
        for &base in bases {
            entries.push(base);
            (1..ENTRY_COUNT).for_each(|_| entries.push(entries[entries.len() - 1] + base));
        }
        backend.create_tables(&entries).into_iter().map(Self).collect()
    }

    /// Adds `digit·base` to each lane of `sum`. The low 5 of `window_bits` encode `digit`, from −8 to 8.
    #[inline(always)]
    pub(super) fn add_multiple<S: Simd>(&self, sum: &mut PointVector<S>, window_bits: S::Vector) {
        let simd = sum.get_simd();
        let bits = simd.keep_low_bits(window_bits, WINDOW_BITS + 1);
        let negative_mask = simd.create_mask(simd.shift_right(bits, WINDOW_BITS));
        let mut magnitude = [simd.shift_right(simd.add(bits, simd.splat(1)), 1)];
        simd.copy_masked(
            negative_mask,
            &[simd.subtract(simd.splat(1 << WINDOW_BITS), magnitude[0])],
            &mut magnitude,
        );

        let mut words = simd.read_entries(&self.0.0, simd.subtract(magnitude[0], simd.splat(1)));
        let mut identity = words;
        for index in 0..identity.len() {
            identity[index] = simd.splat([HALF, HALF, ZERO].as_flattened()[index]);
        }
        simd.copy_masked(simd.find_zeros(magnitude[0]), &identity, &mut words);
        sum.add_affine(&load_addend(simd, &words), negative_mask);
    }
}

/// The [`MultipleTable`] of `2^(16·i)·base` for each `i < 16`, in 15 KiB.
pub struct CombTable(pub(super) Vec<MultipleTable>);

impl CombTable {
    /// Creates the table of `base`.
    pub fn new(backend: Backend, base: Point) -> Self {
        let mut bases = [base; WINDOW_COUNT / WINDOWS_PER_TABLE];
        for index in 1..bases.len() {
            bases[index] = bases[index - 1];
            Backend::PORTABLE.double_points(&mut bases[index..=index], WINDOWS_PER_TABLE * WINDOW_BITS);
        }
        Self(MultipleTable::create_all(backend, &bases))
    }
}

/// The sums of the 16 subsets of 4 bases: those without the last base, and those with it.
pub struct SubsetTable([Table; 2]);

impl SubsetTable {
    /// The number of bases of one table.
    pub const BASE_COUNT: usize = WINDOW_BITS;

    /// Creates a table for each [`Self::BASE_COUNT`] of `bases`, whose length must be a multiple of that.
    pub fn create_all(backend: Backend, bases: &[Point]) -> Vec<Self> {
        let mut entries = Vec::new();
        for chunk in bases.chunks(Self::BASE_COUNT) {
            let start = entries.len();
            entries.push(Point::IDENTITY);
            for index in 0..Self::BASE_COUNT {
                (start..entries.len()).for_each(|subset| entries.push(entries[subset] + chunk[index]));
            }
        }
        let mut tables = backend.create_tables(&entries).into_iter();
        std::iter::from_fn(|| Some(Self([tables.next()?, tables.next()?]))).collect()
    }

    /// Adds to each lane of `sum` the bases that the low 4 of `bits` select.
    #[inline(always)]
    pub(super) fn add_subset<S: Simd>(&self, sum: &mut PointVector<S>, bits: S::Vector) {
        let simd = sum.get_simd();
        let last_base_mask =
            simd.create_mask(simd.keep_low_bits(simd.shift_right(bits, Self::BASE_COUNT - 1), 1));
        let mut words = simd.read_entries(&self.0[0].0, bits);
        simd.copy_masked(last_base_mask, &simd.read_entries(&self.0[1].0, bits), &mut words);
        sum.add_affine(&load_addend(simd, &words), simd.splat(0));
    }
}
