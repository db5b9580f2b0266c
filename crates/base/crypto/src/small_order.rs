//! Recognizes every encoding of a point of small order on Curve25519, without field arithmetic.

use std::sync::LazyLock;

use curve25519_dalek::constants::EIGHT_TORSION;

type Coordinate = [u8; 32];

/// Both encodings leave the top bit out of the coordinate.
fn clear_top_bit(mut bytes: Coordinate) -> Coordinate {
    bytes[31] &= 0x7f;
    bytes
}

/// Returns `coordinates` with `p − 1`, and with `p` and `p + 1`, the non-canonical encodings of 0 and 1.
fn list_encodings(coordinates: [Coordinate; 8]) -> Vec<Coordinate> {
    let near_modulus = [0xec, 0xed, 0xee]
        .map(|low_byte| std::array::from_fn(|index| if index == 0 { low_byte } else { 0xff }));
    coordinates.into_iter().chain(near_modulus).map(clear_top_bit).collect()
}

pub(crate) fn is_small_order_edwards(public_key: Coordinate) -> bool {
    static ENCODINGS: LazyLock<Vec<Coordinate>> =
        LazyLock::new(|| list_encodings(EIGHT_TORSION.map(|point| point.compress().0)));
    ENCODINGS.contains(&clear_top_bit(public_key))
}

/// Returns whether every X25519 exchange with `public_key` yields zero, so that anyone can decrypt for it.
pub fn is_small_order_x25519(public_key: [u8; 32]) -> bool {
    static ENCODINGS: LazyLock<Vec<Coordinate>> =
        LazyLock::new(|| list_encodings(EIGHT_TORSION.map(|point| point.to_montgomery().0)));
    ENCODINGS.contains(&clear_top_bit(public_key))
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::MontgomeryPoint;

    use super::*;

    #[test]
    fn recognize_exactly_the_x25519_keys_that_yield_zero() {
        let mut small_order_keys = std::collections::BTreeSet::new();
        for mut key in list_encodings(EIGHT_TORSION.map(|point| point.to_montgomery().0)) {
            for (low_byte, top_byte) in
                (0..=255).flat_map(|low| [(low, key[31]), (low, key[31] | 0x80)]).collect::<Vec<_>>()
            {
                (key[0], key[31]) = (low_byte, top_byte);
                let yields_zero = MontgomeryPoint(key).mul_clamped([7; 32]).0 == [0; 32];
                assert_eq!(is_small_order_x25519(key), yields_zero, "{key:02x?}");
                small_order_keys.extend(yields_zero.then_some(key));
            }
        }
        // Five coordinates on the curve and its twist, two of them with a second encoding, and a free top bit.
        assert_eq!(small_order_keys.len(), 14);
    }
}
