//! The `version` field of a JSON or TOML file.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// Begins the error for another version. No other error of a parser does, so it is safe to show for a secret file.
pub(crate) const VERSION_ERROR_PREFIX: &str = "unsupported version";

/// Serializes as `VERSION`, and refuses any number outside `OLDEST..=VERSION`.
///
/// Declare it as the first field, so that a file of another version is refused for that, not for an unknown field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FormatVersion<const VERSION: u32, const OLDEST: u32 = VERSION>;

impl<const VERSION: u32, const OLDEST: u32> Serialize for FormatVersion<VERSION, OLDEST> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u32(VERSION)
    }
}

impl<'de, const VERSION: u32, const OLDEST: u32> Deserialize<'de> for FormatVersion<VERSION, OLDEST> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match u32::deserialize(deserializer)? {
            actual if (OLDEST..=VERSION).contains(&actual) => Ok(Self),
            actual => {
                Err(D::Error::custom(format_args!("{VERSION_ERROR_PREFIX} {actual}, expected {VERSION}")))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{Addresses, read_json, read_secret_json, write_private_file};

    #[test]
    fn name_the_version_of_a_file_that_also_has_unknown_fields() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("addresses.json");
        write_private_file(&path, br#"{"version": 2, "regions": []}"#).unwrap();
        for result in [read_json::<Addresses>(&path), read_secret_json(&path)] {
            let message = result.unwrap_err().to_string();
            assert!(message.contains("unsupported version 2, expected 1"), "{message}");
        }
    }
}
