//! Validated identifiers of members and instruments.

use std::{borrow::Borrow, fmt, str::FromStr, sync::Arc};

use icu_normalizer::ComposingNormalizer;
use icu_properties::{CodePointSetData, props::DefaultIgnorableCodePoint};

use crate::text_encoding::{ParseError, impl_text_encoding};

/// Maximum length of a member or instrument identifier.
pub const MAX_IDENTIFIER_BYTES: usize = 64;

fn is_valid_identifier(text: &str) -> bool {
    (1..=MAX_IDENTIFIER_BYTES).contains(&text.len())
        && text.trim() == text
        && !text.chars().any(char::is_control)
}

/// Returns whether `character` has no glyph and no width, as a byte order mark or a zero-width space. Two ids that differ
/// only in such characters look alike.
pub fn is_invisible(character: char) -> bool {
    !character.is_ascii() && CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
}

/// Returns why `id` looks like another id, under which the same order, payment or deposit would apply again.
///
/// It applies only to a new id, since an earlier release has stored such ones. An ideographic space is visibly wider than a space.
pub fn check_unambiguous_id(id: &str) -> Result<(), String> {
    const BRAILLE_BLANK: char = '\u{2800}';
    const HYPHENS: [char; 6] = ['\u{2d7}', '\u{2010}', '\u{2011}', '\u{2012}', '\u{2043}', '\u{2212}'];
    let is_space = |character: char| {
        (character.is_whitespace() && ![' ', '\u{3000}'].contains(&character)) || character == BRAILLE_BLANK
    };
    let reason = if id.trim() != id {
        "it starts or ends with a space, and so looks like the id without that"
    } else if let Some(character) = id.chars().find(|character| is_space(*character)) {
        &format!(
            "U+{:04X} is a no-break space or another blank that looks like a space",
            u32::from(character)
        )
    } else if let Some(character) = id.chars().find(|character| HYPHENS.contains(character)) {
        &format!("U+{:04X} looks like the ASCII hyphen", u32::from(character))
    } else if !id.is_ascii() && !ComposingNormalizer::new_nfc().is_normalized(id) {
        "it is not in Unicode form NFC, so a program may have decomposed its accented letters"
    } else {
        return Ok(());
    };
    Err(reason.to_owned())
}

/// Returns whether `text` is a number as a spreadsheet abbreviates it, such as `9.13E+08`.
pub fn is_scientific_notation(text: &str) -> bool {
    let Some((mantissa, exponent)) = text.split_once(['E', 'e']) else { return false };
    // Without a decimal mark or a sign, it may be a CUSIP.
    (mantissa.contains(['.', ',']) || exponent.starts_with(['+', '-']))
        && text.replace(',', ".").parse::<f64>().is_ok()
}

macro_rules! define_identifier {
    ($(#[$documentation:meta])* $name:ident, $kind:literal) => {
        $(#[$documentation])*
        ///
        /// It is case-sensitive, has 1 to [`MAX_IDENTIFIER_BYTES`] bytes, and has no control character and no
        /// surrounding whitespace. It may contain `/` and `.`, so it is not a file name.
        #[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(Arc<str>);

        impl $name {
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl FromStr for $name {
            type Err = ParseError;

            fn from_str(text: &str) -> Result<Self, ParseError> {
                if !is_valid_identifier(text) {
                    let expected = "1 to 64 bytes without control characters or surrounding whitespace";
                    return Err(ParseError::new($kind, text, expected));
                }
                Ok(Self(text.into()))
            }
        }

        impl Borrow<str> for $name {
            fn borrow(&self) -> &str {
                &self.0
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Debug::fmt(&self.0, formatter)
            }
        }

        impl_text_encoding!($name);
    };
}

define_identifier!(
    /// Identifies a bond (usually by ISIN) or a currency pair.
    InstrumentId,
    "instrument_id"
);
define_identifier!(
    /// Identifies a dealer or a client.
    MemberId,
    "member_id"
);
