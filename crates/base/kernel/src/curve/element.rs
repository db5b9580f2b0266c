//! One field element in each lane. The types admit only the operations whose limb bounds a test proves.

use std::ops::{Add, Mul, Neg, Sub};

use super::Encoding;
use super::radix::Radix;
use super::simd::{PerLane, Simd};

/// A field element in memory, in radix `2^51`.
pub(super) type Words = [u64; 5];

const WORD_BITS: usize = 51;

pub(super) const ZERO: Words = split_integer(0, 0);
pub(super) const ONE: Words = split_integer(0, 1);
/// `(p + 1)/2`.
pub(super) const HALF: Words = split_integer(u128::MAX >> 2, u128::MAX - 8);
/// The curve's parameter `d = −121665/121666`.
pub(super) const CURVE_D: Words =
    split_integer(0x5203_6cee_2b6f_fe73_8cc7_4079_7779_e898, 0x0070_0a4d_4141_d8ab_75eb_4dca_1359_78a3);
/// `√−1`.
pub(super) const IMAGINARY_UNIT: Words =
    split_integer(0x2b83_2480_4fc1_df0b_2b4d_0099_3dfb_d7a7, 0x2f43_1806_ad2f_e478_c4ee_1b27_4a0e_a0b0);
/// `1/√(−1 − d)`.
pub(super) const ROTATION_FACTOR: Words =
    split_integer(0x786c_8905_cfaf_fca2_16c2_7b91_fe01_d840, 0x9d2f_1617_5a41_72be_99c8_fdaa_805d_40ea);

/// Splits bits 0 to 254 of `high·2^128 + low`.
#[inline(always)]
const fn split_integer(high: u128, low: u128) -> Words {
    const MASK: u64 = (1 << WORD_BITS) - 1;
    [
        low as u64 & MASK,
        (low >> 51) as u64 & MASK,
        (low >> 102 | high << 26) as u64 & MASK,
        (high >> 25) as u64 & MASK,
        (high >> 76) as u64 & MASK,
    ]
}

#[derive(Clone, Copy)]
pub(super) struct Element<S: Simd, const IS_TIGHT: bool = true> {
    pub simd: S,
    limbs: Limbs<S>,
}

type Limbs<S> = <<S as Simd>::Radix as Radix<S>>::Limbs;

/// A sum or difference, which must be multiplied or carried before it is added again.
pub(super) type LooseElement<S> = Element<S, false>;

/// An operand of only additions and subtractions. A backend whose sums are carried need not carry it too.
#[derive(Clone, Copy)]
pub(super) struct Summand<S: Simd> {
    simd: S,
    limbs: Limbs<S>,
}

impl<S: Simd> Summand<S> {
    /// Returns `self + other` and `self − other`.
    #[inline(always)]
    pub fn add_and_subtract(&self, other: &Self) -> (LooseElement<S>, LooseElement<S>) {
        let simd = self.simd;
        (
            Element { simd, limbs: S::Radix::add(simd, &self.limbs, &other.limbs) },
            Element { simd, limbs: S::Radix::subtract(simd, &self.limbs, &other.limbs) },
        )
    }
}

impl<S: Simd, const IS_TIGHT: bool> Element<S, IS_TIGHT> {
    #[inline(always)]
    pub fn multiply_to_summand(&self, other: &Element<S>) -> Summand<S> {
        Summand { simd: self.simd, limbs: S::Radix::multiply_uncarried(self.simd, &self.limbs, &other.limbs) }
    }

    #[inline(always)]
    pub fn square_to_summand(&self) -> Summand<S> {
        Summand { simd: self.simd, limbs: S::Radix::square_uncarried(self.simd, &self.limbs) }
    }

    #[inline(always)]
    pub fn square(&self) -> Element<S> {
        Element { simd: self.simd, limbs: S::Radix::square(self.simd, &self.limbs) }
    }

    #[inline(always)]
    pub fn carry(&self) -> Element<S> {
        Element { simd: self.simd, limbs: S::Radix::carry(self.simd, &self.limbs) }
    }

    /// Takes `replacement` in the lanes of `mask`.
    #[inline(always)]
    pub fn replace_masked(mut self, mask: S::Vector, replacement: Self) -> Self {
        self.simd.copy_masked(mask, replacement.limbs.as_ref(), self.limbs.as_mut());
        self
    }
}

impl<S: Simd> Element<S> {
    #[inline(always)]
    pub fn load(simd: S, words: &[S::Vector; 5]) -> Self {
        Self { simd, limbs: S::Radix::load(simd, words) }
    }

    #[inline(always)]
    pub fn store(&self) -> [S::Vector; 5] {
        S::Radix::store(self.simd, &self.limbs)
    }

    #[inline(always)]
    pub fn splat(simd: S, words: &Words) -> Self {
        let mut vectors = [simd.splat(0); 5];
        unroll!(index < 5, vectors[index] = simd.splat(words[index]));
        Self::load(simd, &vectors)
    }

    #[inline(always)]
    pub fn assign_product<const IS_LEFT_TIGHT: bool, const IS_RIGHT_TIGHT: bool>(
        &mut self,
        left: &Element<S, IS_LEFT_TIGHT>,
        right: &Element<S, IS_RIGHT_TIGHT>,
    ) {
        S::Radix::assign_product(self.simd, &mut self.limbs, &left.limbs, &right.limbs);
    }

    #[inline(always)]
    pub fn square_in_place(&mut self) {
        S::Radix::square_in_place(self.simd, &mut self.limbs);
    }

    #[inline(always)]
    pub fn to_summand(self) -> Summand<S> {
        Summand { simd: self.simd, limbs: self.limbs }
    }

    /// Reads the low 255 bits of each of `encodings`. The remaining lanes are zero.
    #[inline(always)]
    pub fn decode(simd: S, encodings: &[Encoding]) -> Self {
        let (mut lanes, mut vectors) = ([PerLane::default(); 5], [simd.splat(0); 5]);
        for lane in 0..encodings.len() {
            let halves = encodings[lane].as_chunks().0;
            let words = split_integer(u128::from_le_bytes(halves[1]), u128::from_le_bytes(halves[0]));
            unroll!(index < 5, lanes[index][lane] = words[index]);
        }
        unroll!(index < 5, vectors[index] = simd.read_vector(&lanes[index]));
        Self::load(simd, &vectors)
    }

    /// Returns the canonical encoding of each lane.
    #[inline(always)]
    pub fn encode(&self) -> PerLane<Encoding> {
        let (vectors, mut lanes) = (self.reduce_fully(), [PerLane::default(); 5]);
        unroll!(index < 5, lanes[index] = self.simd.split_lanes(vectors[index]));
        let mut encodings = PerLane::<Encoding>::default();
        for lane in 0..S::LANE_COUNT {
            let mut words = [0; 5];
            unroll!(index < 5, words[index] = u128::from(lanes[index][lane]));
            let halves = encodings[lane].as_chunks_mut().0;
            halves[0] = (words[0] | words[1] << 51 | words[2] << 102).to_le_bytes();
            halves[1] = (words[2] >> 26 | words[3] << 25 | words[4] << 76).to_le_bytes();
        }
        encodings
    }

    /// Returns the words of the representative below `p`. A tight element is below `2·p`.
    #[inline(always)]
    fn reduce_fully(&self) -> [S::Vector; 5] {
        let (simd, mut words) = (self.simd, self.store());
        // The element is at least `p` exactly if adding 19 carries into bit 255.
        let mut quotient = simd.splat(19);
        unroll!(index < 5, quotient = simd.shift_right(simd.add(words[index], quotient), WORD_BITS));
        let mut carry = simd.multiply_by_19(quotient);
        for word in &mut words {
            let sum = simd.add(*word, carry);
            (*word, carry) = (simd.keep_low_bits(sum, WORD_BITS), simd.shift_right(sum, WORD_BITS));
        }
        words
    }

    /// Returns the mask of the lanes whose canonical representative is odd.
    #[inline(always)]
    pub fn find_negatives(&self) -> S::Vector {
        self.simd.create_mask(self.simd.keep_low_bits(self.reduce_fully()[0], 1))
    }

    /// Returns the mask of the lanes that are zero.
    #[inline(always)]
    pub fn find_zeros(&self) -> S::Vector {
        let (simd, words, mut sum) = (self.simd, self.reduce_fully(), self.simd.splat(0));
        unroll!(index < 5, sum = simd.add(sum, words[index]));
        simd.find_zeros(sum)
    }

    #[inline(always)]
    pub fn negate_masked(self, mask: S::Vector) -> LooseElement<S> {
        Element { simd: self.simd, limbs: self.limbs }.replace_masked(mask, -self)
    }

    #[inline(always)]
    pub fn to_absolute(self) -> Self {
        self.negate_masked(self.find_negatives()).carry()
    }
}

impl<S: Simd> Add for Element<S> {
    type Output = LooseElement<S>;

    #[inline(always)]
    fn add(self, other: Self) -> LooseElement<S> {
        Element { simd: self.simd, limbs: S::Radix::add(self.simd, &self.limbs, &other.limbs) }
    }
}

impl<S: Simd> Sub for Element<S> {
    type Output = LooseElement<S>;

    #[inline(always)]
    fn sub(self, other: Self) -> LooseElement<S> {
        Element { simd: self.simd, limbs: S::Radix::subtract(self.simd, &self.limbs, &other.limbs) }
    }
}

impl<S: Simd> Neg for Element<S> {
    type Output = LooseElement<S>;

    #[inline(always)]
    fn neg(self) -> LooseElement<S> {
        Element { simd: self.simd, limbs: S::Radix::negate(self.simd, &self.limbs) }
    }
}

impl<S: Simd, const IS_TIGHT: bool, const IS_OTHER_TIGHT: bool> Mul<Element<S, IS_OTHER_TIGHT>>
    for Element<S, IS_TIGHT>
{
    type Output = Element<S>;

    #[inline(always)]
    fn mul(self, other: Element<S, IS_OTHER_TIGHT>) -> Element<S> {
        Element { simd: self.simd, limbs: S::Radix::multiply(self.simd, &self.limbs, &other.limbs) }
    }
}
