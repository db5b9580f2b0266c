//! Fixed-size byte strings that are raw bytes in borsh and hexadecimal in text.

use std::{cmp::Ordering, fmt, hash::Hasher};

pub use {borsh, serde};

/// The text is not a hexadecimal string of the required length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid {type_name}: expected {digit_count} hexadecimal digits")]
pub struct ParseHexError {
    type_name: &'static str,
    digit_count: usize,
}

pub fn parse_hex<const N: usize>(type_name: &'static str, text: &str) -> Result<[u8; N], ParseHexError> {
    hex::decode(text)
        .ok()
        .and_then(|bytes| bytes.try_into().ok())
        .ok_or(ParseHexError { type_name, digit_count: 2 * N })
}

pub fn format_hex(bytes: &[u8], formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
    formatter.pad(&hex::encode(bytes))
}

/// Equals `left.cmp(right)`, which calls `memcmp` even if the first bytes differ.
#[inline]
pub fn compare_bytes<const N: usize>(left: &[u8; N], right: &[u8; N]) -> Ordering {
    let read_prefix = |bytes: &[u8; N]| bytes.first_chunk().copied().map(u64::from_be_bytes);
    read_prefix(left).cmp(&read_prefix(right)).then_with(|| left.cmp(right))
}

/// Writes `bytes` as integers, for which a hasher needs no loop and no length.
#[inline]
pub fn hash_bytes<const N: usize>(bytes: &[u8; N], hasher: &mut impl Hasher) {
    let (words, remainder) = bytes.as_chunks();
    words.iter().for_each(|word| hasher.write_u128(u128::from_le_bytes(*word)));
    remainder.iter().for_each(|byte| hasher.write_u8(*byte));
}

/// Defines a byte-array newtype with the public field `.0`.
///
/// The type is `Copy`, `Ord` and `Hash`, is raw bytes in borsh, and is hexadecimal in `Debug`, `Display`,
/// `FromStr` and serde. A precision abbreviates it: `{:.8}` prints the first eight digits.
///
/// ```
/// vireo_crypto::define_bytes!(
///     /// Identifies a widget.
///     pub struct WidgetId([u8; 2])
/// );
/// assert_eq!("0aff".parse(), Ok(WidgetId([10, 255])));
/// ```
#[macro_export]
macro_rules! define_bytes {
    ($(#[$attribute:meta])* $visibility:vis struct $name:ident($(pub)? [u8; $length:expr]) $(;)?) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq)]
        $visibility struct $name(pub [u8; $length]);

        const _: () = {
            use ::core::{cmp::Ordering, fmt, hash, result::Result};
            use $crate::bytes::{borsh, serde};

            impl Ord for $name {
                #[inline]
                fn cmp(&self, other: &Self) -> Ordering {
                    $crate::bytes::compare_bytes(&self.0, &other.0)
                }
            }

            impl PartialOrd for $name {
                #[inline]
                fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                    Some(self.cmp(other))
                }
            }

            impl hash::Hash for $name {
                #[inline]
                fn hash<H: hash::Hasher>(&self, hasher: &mut H) {
                    $crate::bytes::hash_bytes(&self.0, hasher)
                }
            }

            impl fmt::Display for $name {
                fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                    $crate::bytes::format_hex(&self.0, formatter)
                }
            }

            impl fmt::Debug for $name {
                fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                    fmt::Display::fmt(self, formatter)
                }
            }

            impl ::core::str::FromStr for $name {
                type Err = $crate::ParseHexError;

                fn from_str(text: &str) -> Result<Self, Self::Err> {
                    $crate::bytes::parse_hex(stringify!($name), text).map(Self)
                }
            }

            impl borsh::BorshSerialize for $name {
                #[inline]
                fn serialize<W: borsh::io::Write>(&self, writer: &mut W) -> borsh::io::Result<()> {
                    writer.write_all(&self.0)
                }
            }

            impl borsh::BorshDeserialize for $name {
                #[inline]
                fn deserialize_reader<R: borsh::io::Read>(reader: &mut R) -> borsh::io::Result<Self> {
                    borsh::BorshDeserialize::deserialize_reader(reader).map(Self)
                }
            }

            impl serde::Serialize for $name {
                fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                    serializer.collect_str(self)
                }
            }

            impl<'de> serde::Deserialize<'de> for $name {
                fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                    let text: ::std::string::String = serde::Deserialize::deserialize(deserializer)?;
                    text.parse().map_err(serde::de::Error::custom)
                }
            }
        };
    };
}

/// Implements `Debug` so that it prints only the name of a type that holds secrets.
#[macro_export]
macro_rules! impl_redacted_debug {
    ($name:ident) => {
        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(concat!(stringify!($name), "(<redacted>)"))
            }
        }
    };
}
pub(crate) use impl_redacted_debug;
