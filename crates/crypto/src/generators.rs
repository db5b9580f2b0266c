//! Generators of ristretto255 with unknown mutual discrete logarithms.

use std::sync::LazyLock;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;

use crate::curve::{CurvePoint, Encoding, MultipleTable, combine_byte_tables, decode_points};

/// `H`, which multiplies blindings. It is the Ed25519 base point, so signatures share its tables.
pub(crate) static BASE_POINT: LazyLock<CurvePoint> = LazyLock::new(|| {
    decode_points(Encoding::Edwards, &[ED25519_BASEPOINT_COMPRESSED.0]).expect("the base point is valid")[0]
});

/// `G`, which multiplies values.
pub(crate) static VALUE_GENERATOR: LazyLock<CurvePoint> = LazyLock::new(|| derive_generators("value", 1)[0]);

static TABLES: LazyLock<Vec<MultipleTable>> = LazyLock::new(|| {
    [*BASE_POINT, *VALUE_GENERATOR]
        .into_iter()
        .flat_map(|point| MultipleTable::create_for_each_byte(point, 32))
        .collect()
});

/// Hashes `family` and each index below `count` to the group.
pub(crate) fn derive_generators(family: &str, count: usize) -> Vec<CurvePoint> {
    let derive = |index: u64| {
        let mut bytes = [0; 64];
        blake3::Hasher::new_derive_key("vireo/generator/v1")
            .update(&index.to_le_bytes())
            .update(family.as_bytes())
            .finalize_xof()
            .fill(&mut bytes);
        RistrettoPoint::from_uniform_bytes(&bytes).compress().0
    };
    decode_points(Encoding::Ristretto, &(0..count as u64).map(derive).collect::<Vec<_>>())
        .expect("encodings are valid")
}

/// Computes `value·G + blinding·H` in constant time. `blinding` is a reduced scalar, and `value` is a
/// little-endian two's complement integer of at most 32 bytes.
pub(crate) fn combine_generators(value: &[u8], blinding: &[u8; 32]) -> CurvePoint {
    combine_byte_tables(&TABLES, &[blinding, value])
}

/// Computes `scalar·H` in constant time.
pub(crate) fn multiply_base_point(scalar: &[u8; 32]) -> CurvePoint {
    combine_generators(&[], scalar)
}
