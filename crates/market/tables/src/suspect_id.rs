//! Ids that are valid, but that a program may have made of another id.
//!
//! Such an id is refused only if its possible original is known and has equal terms, which the caller compares.

use std::collections::{BTreeSet, HashMap};

use encoding_rs::*;

use crate::altered_id::{DATE_SEPARATORS, is_digits, is_partial_date, starts_with_month};

/// The encodings in which a program reads UTF-8 that has no byte order mark.
const SYSTEM_ENCODINGS: [&Encoding; 20] = [
    WINDOWS_874,
    WINDOWS_1250,
    WINDOWS_1251,
    WINDOWS_1252,
    WINDOWS_1253,
    WINDOWS_1254,
    WINDOWS_1255,
    WINDOWS_1256,
    WINDOWS_1257,
    WINDOWS_1258,
    MACINTOSH,
    X_MAC_CYRILLIC,
    IBM866,
    KOI8_R,
    ISO_8859_2,
    ISO_8859_15,
    SHIFT_JIS,
    GBK,
    BIG5,
    EUC_KR,
];

/// The suspect ids of a file, each with the caller's index.
#[derive(Default)]
pub struct SuspectIds {
    /// By each result of [`list_decodings`].
    texts: HashMap<String, Vec<usize>>,
    /// By the number of [`split_date`], each with its word.
    dates: HashMap<u8, Vec<(String, usize)>>,
}

impl SuspectIds {
    pub fn new<'a>(ids: impl IntoIterator<Item = (usize, &'a str)>) -> Self {
        let mut suspects = Self::default();
        for (index, id) in ids {
            list_decodings(id)
                .into_iter()
                .for_each(|text| suspects.texts.entry(text).or_default().push(index));
            if let Some((number, word)) = split_date(id) {
                suspects.dates.entry(number).or_default().push((word, index));
            }
        }
        suspects
    }

    pub fn is_suspect(id: &str) -> bool {
        !id.is_ascii() || split_date(id).is_some()
    }

    /// Returns each other id whose UTF-8 reads as `id` in another encoding.
    pub fn list_originals(id: &str) -> impl Iterator<Item = String> {
        BTreeSet::from_iter(list_decodings(id)).into_iter().filter(move |original| original != id)
    }

    /// Returns the index of each id that may be another spelling of `known_id`.
    pub fn list_respellings(&self, known_id: &str) -> Vec<usize> {
        let decodings = list_decodings(known_id);
        let mut indexes =
            Vec::from_iter(decodings.iter().filter_map(|text| self.texts.get(text)).flatten().copied());
        // A date in digits matches any word.
        let numbers = known_id.split(DATE_SEPARATORS).filter(|_| is_partial_date(known_id));
        let numeric_dates =
            numbers.filter_map(|part| Some(((part.parse::<u16>().ok()? % 100) as u8, String::new())));
        for (number, known_word) in numeric_dates.chain(split_date(known_id)) {
            let dates = self.dates.get(&number).into_iter().flatten();
            let similar_dates =
                dates.filter(|(word, _)| word.starts_with(&known_word) || known_word.starts_with(word));
            indexes.extend(similar_dates.map(|(_, index)| index));
        }
        indexes.sort_unstable();
        indexes.dedup();
        indexes
    }
}

/// Returns a non-ASCII `id`, and each text whose UTF-8 reads as `id` in one of [`SYSTEM_ENCODINGS`].
fn list_decodings(id: &str) -> Vec<String> {
    if id.is_ascii() {
        return Vec::new();
    }
    let restore_text = |encoding: &'static Encoding| {
        let (bytes, _, has_unmappable_characters) = encoding.encode(id);
        String::from_utf8(bytes.into_owned()).ok().filter(|_| !has_unmappable_characters)
    };
    SYSTEM_ENCODINGS.into_iter().filter_map(restore_text).chain([id.to_owned()]).collect()
}

/// Returns the number and the lower-case word of a day before any word (`01.Jän`), or of a year after a month (`Sept-27`).
fn split_date(id: &str) -> Option<(u8, String)> {
    let mut parts = id.split(DATE_SEPARATORS).filter(|part| !part.is_empty());
    let (number, word) = match (parts.next()?, parts.next()?, parts.next()) {
        (number, word, None) if is_digits(number) => (number, word),
        (word, number, None) if starts_with_month(word) && is_digits(number) => (number, word),
        _ => return None,
    };
    let is_date = number.len() <= 2
        && word.chars().count() >= 3
        && !word.contains(|character: char| character.is_ascii_digit());
    is_date.then_some((number.parse().ok()?, word.to_lowercase()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Any word after a day may be a month in some language, and a missed respelling would trade twice.
    #[test]
    #[should_panic(expected = "a word that is no month counts as one")]
    fn tell_apart_two_ids_whose_words_are_no_months() {
        let indexes = SuspectIds::new([(0, "1-GrowthPlus")]).list_respellings("1-Growth");

        assert!(indexes.is_empty(), "a word that is no month counts as one");
    }
}
