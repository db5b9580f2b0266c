//! Encodings for values whose canonical form is their text.

/// Text that is not a valid identifier, code or date. None of these values is secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text:?} is not a valid {kind}: expected {expected}")]
pub struct ParseError {
    kind: &'static str,
    text: String,
    expected: &'static str,
}

impl ParseError {
    const MAX_QUOTED_CHARACTERS: usize = 80;

    pub fn new(kind: &'static str, text: &str, expected: &'static str) -> Self {
        Self { kind, text: text.chars().take(Self::MAX_QUOTED_CHARACTERS).collect(), expected }
    }
}

/// Implements serde and borsh through `Display` and `FromStr`, so that decoding always validates.
#[macro_export]
macro_rules! impl_text_encoding {
    ($type:ty) => {
        $crate::text_encoding::impl_text_serde!($type);

        impl borsh::BorshSerialize for $type {
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                borsh::BorshSerialize::serialize(self.as_str(), writer)
            }
        }

        impl borsh::BorshDeserialize for $type {
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                <String as borsh::BorshDeserialize>::deserialize_reader(reader)?
                    .parse()
                    .map_err(|error| std::io::Error::new(std::io::ErrorKind::InvalidData, error))
            }
        }
    };
}

/// Implements serde through `Display` and `FromStr`.
#[macro_export]
macro_rules! impl_text_serde {
    ($type:ty) => {
        impl serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <String as serde::Deserialize>::deserialize(deserializer)?
                    .parse()
                    .map_err(serde::de::Error::custom)
            }
        }
    };
}

pub use {impl_text_encoding, impl_text_serde};
