//! The Lagrange basis on the nodes `0..K`, for `K` up to [`MAX_PART_ROWS`].

use std::sync::LazyLock;

use super::layout::MAX_PART_ROWS;
use crate::field::FieldElement;

/// `1/n` at index `n`. Index 0 holds 1.
pub static INVERSES: LazyLock<[FieldElement; MAX_PART_ROWS]> = LazyLock::new(|| {
    let mut inverses = std::array::from_fn(|index| FieldElement::from_u64(index.max(1) as u64));
    FieldElement::invert_batch(&mut inverses);
    inverses
});

static INVERSE_FACTORIALS: LazyLock<[FieldElement; MAX_PART_ROWS]> = LazyLock::new(|| {
    let mut product = FieldElement::ONE;
    INVERSES.map(|inverse| {
        product = product * inverse;
        product
    })
});

/// Yields `w_k = 1/Z'(k)` for each node `k`.
pub fn iterate_node_weights(node_count: usize) -> impl ExactSizeIterator<Item = FieldElement> {
    (0..node_count).map(move |node| {
        let later_count = node_count - 1 - node;
        let magnitude = INVERSE_FACTORIALS[node] * INVERSE_FACTORIALS[later_count];
        if later_count % 2 == 1 { -magnitude } else { magnitude }
    })
}

/// Returns each `L_k(point)`, and `Z(point)`. It does not divide, so `point` may be a node.
pub fn evaluate_basis(node_count: usize, point: FieldElement) -> (Vec<FieldElement>, FieldElement) {
    let mut basis: Vec<_> = iterate_node_weights(node_count).collect();
    let (mut prefix, mut suffix, mut difference) = (FieldElement::ONE, FieldElement::ONE, point);
    for element in &mut basis {
        (*element, prefix) = (*element * prefix, prefix * difference);
        difference = difference - FieldElement::ONE;
    }
    for element in basis.iter_mut().rev() {
        difference += FieldElement::ONE;
        (*element, suffix) = (*element * suffix, suffix * difference);
    }
    (basis, prefix)
}
