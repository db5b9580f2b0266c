//! Reports which arithmetic backend curve25519-dalek selects.

/// Returns the name of the curve25519-dalek backend in use: `avx512`, `avx2`, `serial` or `fiat`.
///
/// The library does not expose its choice, so this applies the same rule to the same build configuration
/// and CPU features.
pub fn get_backend_name() -> &'static str {
    if cfg!(curve25519_dalek_backend = "fiat") {
        return "fiat";
    }
    #[cfg(all(target_arch = "x86_64", not(curve25519_dalek_backend = "serial")))]
    {
        let is_avx512_compiled = cfg!(any(
            curve25519_dalek_backend = "avx512",
            all(
                not(curve25519_dalek_backend = "simd"),
                target_feature = "avx512ifma",
                target_feature = "avx512vl"
            )
        ));
        if is_avx512_compiled
            && is_x86_feature_detected!("avx512ifma")
            && is_x86_feature_detected!("avx512vl")
        {
            return "avx512";
        }
        if is_x86_feature_detected!("avx2") {
            return "avx2";
        }
    }
    "serial"
}
