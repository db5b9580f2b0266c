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

const MAX_ABBREVIATION_LENGTH: usize = 4;

/// How the names of months start in about 50 languages of the Latin script, if with three ASCII letters. From Unicode's CLDR.
const MONTH_STEMS: &str = "abe abr abu afi ago ags agt agu aib api apr ara aug avg avq avr aws aww aza bal bea bir chw cze dec dek des det \
    dez dhj dic dis dub ean ebr eka eki elo ene eos eyl fab fao fea feb fev fra gea geg gen gib giu gor gou gru gus gwe haz hei hel \
    her huh hul hun hyd ian ion ira iuc iul iun iyl iyn iyu jaa jan jou jui jul jun juu kas ker kes kol kor kov kwi kzu lap led lie \
    lip lis lok lug lul lut luu maa mac mae mag mai maj mar maw may med mee meh mei mej meu mez mrt mrz nis nob nof noi nol noo nov \
    noy nuw oca oct ogo ogs okt ots ott out peb pri pro qer rha rug ruj sam sat sau seb sen sep set shk sht sie sij spa srp stu sty \
    sul svi syy sze tac tam tem tet tou tra urr urt uzt vas vee vel wrz xan xul yan yul yun";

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
            if let Some((number, word)) = split_suspect_date(id) {
                suspects.dates.entry(number).or_default().push((word, index));
            }
        }
        suspects
    }

    pub fn is_suspect(id: &str) -> bool {
        !id.is_ascii() || split_suspect_date(id).is_some()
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

/// A missed month would trade twice, so only a long word of ASCII letters needs one of [`MONTH_STEMS`]. A short one may be
/// any abbreviation, such as `XII` or `vlj`.
fn may_be_month(word: &str) -> bool {
    word.chars().count() <= MAX_ABBREVIATION_LENGTH
        || word
            .get(..3)
            .filter(|stem| stem.is_ascii())
            .is_none_or(|stem| MONTH_STEMS.split(' ').any(|month_stem| month_stem.eq_ignore_ascii_case(stem)))
}

/// Like [`split_date`], for a new id. Its original may have any word.
fn split_suspect_date(id: &str) -> Option<(u8, String)> {
    split_date(id).filter(|(_, word)| may_be_month(word))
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

    #[test]
    fn tell_apart_two_ids_whose_words_are_no_months() {
        for (id, known_id) in [("1-GrowthPlus", "1-Growth"), ("1-buyback", "1-buy"), ("1-sales", "1-9")] {
            assert_eq!(SuspectIds::new([(0, id)]).list_respellings(known_id), [0; 0], "{id}");
        }
    }

    #[test]
    fn relate_two_spellings_of_a_month_in_any_script() {
        for (id, known_id) in [
            ("1-Oca", "1-Ocak"),
            ("1.říj", "1.října"),
            ("1-Ιαν", "1-1"),
            ("1-Agt", "1-8"),
            ("1.XII", "1-12"),
            ("1.VIII", "1-8"),
            ("1.vlj", "1-2"),
            ("1.grd", "1-12"),
            ("1-Mas", "1-Mashi"),
        ] {
            assert_eq!(SuspectIds::new([(0, id)]).list_respellings(known_id), [0], "{id}");
        }
    }
}
