//! Inverses and inverse square roots, by exponentiation in constant time.

use super::element::{Element, IMAGINARY_UNIT, ONE};
use super::simd::{PerLane, Simd};

/// The number of vectors that share one inversion, which bounds the memory of their prefix products.
const VECTORS_PER_INVERSION: usize = 128;

/// One or two vectors. Squaring one vector repeatedly is bound by latency, so a second one costs little.
type Bases<S> = (Element<S>, Option<Element<S>>);

/// Computes `bases^(2^squaring_count)·factors`.
#[inline(never)]
fn extend_exponent<S: Simd>(bases: &Bases<S>, squaring_count: usize, factors: &Bases<S>) -> Bases<S> {
    vectorize!(bases.0.simd, {
        let mut first = bases.0;
        let (Some(mut second), Some(second_factor)) = (bases.1, &factors.1) else {
            for _ in 0..squaring_count {
                first.square_in_place();
            }
            return (first * factors.0, None);
        };
        for _ in 0..squaring_count {
            first.square_in_place();
            second.square_in_place();
        }
        (first * factors.0, Some(second * *second_factor))
    })
}

/// Raises `bases` to `(p − 5)/8 = 2^252 − 3`, whose bits are 250 ones, a zero and a one.
fn raise_to_root_exponent<S: Simd>(bases: &Bases<S>) -> Bases<S> {
    // The exponent is a run of `one_count` ones. Each further bit of 250 doubles the run, and appends a one if set.
    let (mut power, mut one_count) = (*bases, 1);
    for shift in (0..7).rev() {
        power = extend_exponent(&power, one_count, &power);
        one_count = 250 >> shift;
        if one_count % 2 == 1 {
            power = extend_exponent(&power, 1, bases);
        }
    }
    extend_exponent(&power, 2, bases)
}

/// Computes `element^(p − 2)`, where `p − 2 = 8·(2^252 − 3) + 3`.
fn invert_element<S: Simd>(element: Element<S>) -> Element<S> {
    let base = &(element, None);
    extend_exponent(&raise_to_root_exponent(base), 3, &extend_exponent(base, 1, base)).0
}

/// Calls `visit` with each index below `vector_count` and the inverse of `get_vector(index)`, in which no lane may be zero.
pub(super) fn visit_inverses<S: Simd>(
    simd: S,
    vector_count: usize,
    get_vector: impl Fn(usize) -> Element<S>,
    mut visit: impl FnMut(usize, &Element<S>),
) {
    vectorize!(simd, {
        // Each vector, with the product of those before it.
        let mut factors = Vec::with_capacity(vector_count.min(VECTORS_PER_INVERSION));
        for start in (0..vector_count).step_by(VECTORS_PER_INVERSION) {
            let mut product = Element::splat(simd, &ONE);
            for index in start..vector_count.min(start + VECTORS_PER_INVERSION) {
                let vector = get_vector(index);
                factors.push((vector, product));
                product = product * vector;
            }
            let mut product_inverse = invert_element(product);
            while let Some((vector, prefix_product)) = factors.pop() {
                visit(start + factors.len(), &(product_inverse * prefix_product));
                product_inverse = product_inverse * vector;
            }
        }
    });
}

pub(super) struct InverseRoot<S: Simd> {
    /// `±1/√radicand` in the lanes of `square_mask`, and arbitrary in the others.
    pub value: Element<S>,
    /// The lanes whose radicand is a nonzero square.
    pub square_mask: S::Vector,
}

impl<S: Simd> InverseRoot<S> {
    fn compute_pair(radicands: &Bases<S>) -> (Self, Option<Self>) {
        let (first, second) = raise_to_root_exponent(radicands);
        let second = radicands.1.as_ref().zip(second.as_ref());
        (
            Self::from_power(&radicands.0, &first),
            second.map(|(radicand, power)| Self::from_power(radicand, power)),
        )
    }

    #[inline(never)]
    fn from_power(radicand: &Element<S>, power: &Element<S>) -> Self {
        let simd = power.simd;
        vectorize!(simd, {
            // This is `radicand^((p − 1)/4)`, which is ±1 exactly for the nonzero squares.
            let (character, one) = (power.square() * *radicand, Element::splat(simd, &ONE));
            let (plus_mask, minus_mask) =
                ((character - one).carry().find_zeros(), (character + one).carry().find_zeros());
            Self {
                value: power.replace_masked(minus_mask, *power * Element::splat(simd, &IMAGINARY_UNIT)),
                square_mask: simd.add(plus_mask, minus_mask),
            }
        })
    }
}

/// Converts `inputs` by a formula with one inverse square root. For each vector, `prepare` returns the radicand and
/// the intermediate values, and `finish` returns the outputs, or `None` if an input is invalid.
pub(super) fn convert_with_roots<S: Simd, Input, State, Output: Copy>(
    inputs: &[Input],
    prepare: impl Fn(&[Input]) -> (Element<S>, State),
    finish: impl Fn(&[Input], &State, &InverseRoot<S>) -> Option<PerLane<Output>>,
) -> Option<Vec<Output>> {
    let mut outputs = Vec::with_capacity(inputs.len());
    for pair in inputs.chunks(2 * S::LANE_COUNT) {
        let (first_inputs, second_inputs) = pair.split_at(pair.len().min(S::LANE_COUNT));
        let (first, second) =
            (prepare(first_inputs), (!second_inputs.is_empty()).then(|| prepare(second_inputs)));
        let roots = InverseRoot::compute_pair(&(first.0, second.as_ref().map(|second| second.0)));
        outputs.extend_from_slice(&finish(first_inputs, &first.1, &roots.0)?[..first_inputs.len()]);
        if let (Some((_, state)), Some(root)) = (&second, &roots.1) {
            outputs.extend_from_slice(&finish(second_inputs, state, root)?[..second_inputs.len()]);
        }
    }
    Some(outputs)
}
