//! Points of `−x² + y² = 1 + d·x²·y²`, with the complete formulas of RFC 8032, section 5.1.4.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub, SubAssign};

use super::field::{Coordinate, Field, LaneMask};

/// `N` points in extended coordinates: `x = X/Z`, `y = Y/Z` and `x·y = T/Z`.
#[derive(Clone, Copy)]
pub struct Extended<const N: usize, F> {
    pub(super) x: F,
    pub(super) y: F,
    pub(super) z: F,
    pub(super) t: F,
}

/// One point. The default is the identity.
pub type CurvePoint = Extended<1, Coordinate>;

/// `N` points prepared for addition: `Y + X`, `Y − X`, `2·Z` and `2·d·T`.
#[derive(Clone, Copy)]
pub struct Addend<const N: usize, F> {
    sum: F,
    difference: F,
    double_z: F,
    scaled_t: F,
}

/// Implements the conversions between lanes and single points.
macro_rules! impl_lane_access {
    ($name:ident { $($field:ident),+ }) => {
        impl<const N: usize, F: Field<N>> $name<N, F> {
            #[inline(always)]
            pub fn broadcast(point: &$name<1, Coordinate>) -> Self {
                Self { $($field: F::broadcast(&point.$field)),+ }
            }

            #[inline(always)]
            pub fn gather(sources: [&$name<1, Coordinate>; N]) -> Self {
                Self { $($field: F::gather(sources.map(|point| &point.$field))),+ }
            }

            #[inline(always)]
            pub fn scatter(self, mut destinations: [&mut $name<1, Coordinate>; N]) {
                $(self.$field.scatter(destinations.each_mut().map(|point| &mut point.$field));)+
            }

            #[inline(always)]
            pub fn split_lanes(self) -> [$name<1, Coordinate>; N] {
                let mut lanes = [$name { $($field: Coordinate::ZERO),+ }; N];
                self.scatter(lanes.each_mut());
                lanes
            }
        }
    };
}

impl_lane_access!(Extended { x, y, z, t });
impl_lane_access!(Addend { sum, difference, double_z, scaled_t });

/// Returns one item of `chunk` for each lane. Surplus lanes repeat the last item.
#[inline(always)]
pub fn fill_lanes<const N: usize, T>(chunk: &[T]) -> [&T; N] {
    std::array::from_fn(|lane| &chunk[lane.min(chunk.len() - 1)])
}

impl<const N: usize, F: Field<N>> Extended<N, F> {
    #[inline(always)]
    pub fn create_identity() -> Self {
        Self::broadcast(&CurvePoint::default())
    }

    #[inline(always)]
    pub fn from_affine(x: F, y: F) -> Self {
        Self { x, y, z: F::broadcast(&Coordinate::ONE), t: x * y }
    }

    #[inline(always)]
    pub fn to_addend(self) -> Addend<N, F> {
        Addend {
            sum: self.y + self.x,
            difference: self.y - self.x,
            double_z: self.z + self.z,
            scaled_t: self.t * F::broadcast(&Coordinate::DOUBLE_D),
        }
    }

    #[inline(always)]
    pub fn add_addend(self, other: &Addend<N, F>) -> Self {
        let (a, b) = ((self.y - self.x) * other.difference, (self.y + self.x) * other.sum);
        let (c, d) = (self.t * other.scaled_t, self.z * other.double_z);
        let (e, f, g, h) = (b - a, d - c, d + c, b + a);
        Self { x: e * f, y: g * h, z: f * g, t: e * h }
    }

    /// Multiplies by `2^count`.
    #[inline(always)]
    pub fn double_repeatedly(mut self, count: usize) -> Self {
        for remaining in (0..count).rev() {
            let (a, b, z_squared) = (self.x.square(), self.y.square(), self.z.square());
            let (g, h) = (a - b, a + b);
            let (e, f) = (h - (self.x + self.y).square(), z_squared + z_squared + g);
            (self.x, self.y, self.z) = (e * f, g * h, f * g);
            // Doubling does not read T.
            if remaining == 0 {
                self.t = e * h;
            }
        }
        self
    }

    /// Computes `Σ 2^(shift·i)·lane[i]`, by halving the number of lanes in each round.
    #[inline(always)]
    pub fn sum_lanes(mut self, shift: usize) -> CurvePoint {
        for round in 0..N.ilog2() {
            let lanes = self.split_lanes();
            let neighbors = Self::gather(std::array::from_fn(|lane| &lanes[lane ^ 1 << round]));
            self = self.add_addend(&neighbors.double_repeatedly(shift << round).to_addend());
        }
        self.split_lanes()[0]
    }
}

impl<const N: usize, F: Field<N>> Addend<N, F> {
    #[inline(always)]
    pub fn create_identity() -> Self {
        let (zero, one) = (F::broadcast(&Coordinate::ZERO), F::broadcast(&Coordinate::ONE));
        Self { sum: one, difference: one, double_z: one + one, scaled_t: zero }
    }

    #[inline(always)]
    pub fn select(mask: LaneMask, if_set: &Self, if_clear: &Self) -> Self {
        Self {
            sum: F::select(mask, if_set.sum, if_clear.sum),
            difference: F::select(mask, if_set.difference, if_clear.difference),
            double_z: F::select(mask, if_set.double_z, if_clear.double_z),
            scaled_t: F::select(mask, if_set.scaled_t, if_clear.scaled_t),
        }
    }

    #[inline(always)]
    pub fn negate_lanes(self, mask: LaneMask) -> Self {
        Self {
            sum: F::select(mask, self.difference, self.sum),
            difference: F::select(mask, self.sum, self.difference),
            double_z: self.double_z,
            scaled_t: self.scaled_t.negate_lanes(mask),
        }
    }
}

impl CurvePoint {
    /// Returns whether both points represent the same element of ristretto255 (RFC 9496, section 4.3.3).
    pub fn is_same_ristretto_element(&self, other: &Self) -> bool {
        let differences = [self.x * other.y - self.y * other.x, self.y * other.y - self.x * other.x];
        differences[0].find_zero_lanes() | differences[1].find_zero_lanes() != 0
    }

    /// Returns whether the order of the point divides the cofactor, 8.
    pub fn is_small_order(&self) -> bool {
        // Only the identity and the point of order 2 have x = 0, and no multiple of 8 has order 2.
        self.double_repeatedly(3).x.find_zero_lanes() != 0
    }
}

impl Default for CurvePoint {
    fn default() -> Self {
        Self { x: Coordinate::ZERO, y: Coordinate::ONE, z: Coordinate::ONE, t: Coordinate::ZERO }
    }
}

impl Add for CurvePoint {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.add_addend(&other.to_addend())
    }
}

impl Sub for CurvePoint {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.add(Self { x: other.x.negate(), t: other.t.negate(), ..other })
    }
}

impl AddAssign for CurvePoint {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for CurvePoint {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl Sum for CurvePoint {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.reduce(Add::add).unwrap_or_default()
    }
}
