//! Moves words between messages and lanes.

use pulp::Simd;

pub(super) const TILE_WIDTH: usize = 8;

pub(super) type Tile = [[u32; TILE_WIDTH]; TILE_WIDTH];

pub(super) trait Transposer: Simd {
    fn transpose_tile(self, tile: Tile) -> Tile;
}

impl Transposer for pulp::Scalar {
    #[inline(always)]
    fn transpose_tile(self, tile: Tile) -> Tile {
        std::array::from_fn(|column| std::array::from_fn(|row| tile[row][column]))
    }
}

#[cfg(target_arch = "x86_64")]
impl Transposer for pulp::x86::V3 {
    /// Interleaves single words, then pairs of words, then the halves of the registers.
    #[inline(always)]
    fn transpose_tile(self, tile: Tile) -> Tile {
        let (avx2, mut rows): (_, [std::arch::x86_64::__m256i; TILE_WIDTH]) = (self.avx2, pulp::cast(tile));
        for [a, b, c, d] in rows.as_chunks_mut().0 {
            let low = (avx2._mm256_unpacklo_epi32(*a, *b), avx2._mm256_unpacklo_epi32(*c, *d));
            let high = (avx2._mm256_unpackhi_epi32(*a, *b), avx2._mm256_unpackhi_epi32(*c, *d));
            (*a, *b) = (avx2._mm256_unpacklo_epi64(low.0, low.1), avx2._mm256_unpackhi_epi64(low.0, low.1));
            (*c, *d) =
                (avx2._mm256_unpacklo_epi64(high.0, high.1), avx2._mm256_unpackhi_epi64(high.0, high.1));
        }
        for index in 0..4 {
            let (upper, lower) = (rows[index], rows[index + 4]);
            rows[index] = avx2._mm256_permute2x128_si256::<0x20>(upper, lower);
            rows[index + 4] = avx2._mm256_permute2x128_si256::<0x31>(upper, lower);
        }
        pulp::cast(rows)
    }
}
