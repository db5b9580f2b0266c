//! Resolves the identifiers by which members name an instrument: its id, or a bond's CUSIP.

use cusip::{CUSIP, CUSIPError};

use crate::{Asset, Instrument, InstrumentKind, Market};

/// The ISIN prefixes whose national number is a CUSIP.
const CUSIP_COUNTRIES: [&str; 2] = ["US", "CA"];

/// The reason why an identifier names no instrument. The text follows the identifier in a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LookupError {
    #[error("is not listed")]
    NotListed,
    #[error("is not a valid CUSIP: expected 9 letters and digits, of which the last is the check digit")]
    MalformedCusip,
    #[error("is not a valid CUSIP: its check digit is wrong")]
    WrongCheckDigit,
    #[error("is the CUSIP of several listed bonds; use the ISIN")]
    AmbiguousCusip,
}

/// Parses `text` unless it is more likely another kind of id. A CUSIP's second and third characters are digits.
fn parse_likely_cusip(text: &str) -> Option<Result<CUSIP, CUSIPError>> {
    text.as_bytes().get(1..3)?.iter().all(u8::is_ascii_digit).then(|| CUSIP::parse_loose(text))
}

/// Returns whether `id` has the form of a CUSIP and the right check digit.
pub fn is_cusip(id: &str) -> bool {
    matches!(parse_likely_cusip(id), Some(Ok(_)))
}

/// Returns whether `id` has the form of a CUSIP and a wrong check digit.
pub(crate) fn is_mistyped_cusip(id: &str) -> bool {
    matches!(parse_likely_cusip(id), Some(Err(CUSIPError::IncorrectCheckDigit { .. })))
}

impl Market {
    /// Returns the instrument whose id is `name`, or else the bond whose CUSIP it is.
    pub fn resolve_instrument(&self, name: &str) -> Result<&Instrument, LookupError> {
        let instrument = name.parse().ok().and_then(|id| self.get_instrument(&id));
        if let Some(instrument) = instrument.filter(|instrument| !instrument.is_terms_instrument()) {
            return Ok(instrument);
        }
        self.resolve_cusip(name).map_err(|error| match error {
            LookupError::WrongCheckDigit if is_mistyped_cusip(name) => error,
            LookupError::AmbiguousCusip => error,
            _ => LookupError::NotListed,
        })
    }

    /// Returns the bond whose id is the CUSIP `text`, or else the one whose id is an ISIN of that CUSIP.
    pub fn resolve_cusip(&self, text: &str) -> Result<&Instrument, LookupError> {
        let cusip = CUSIP::parse_loose(text).map_err(|error| match error {
            CUSIPError::IncorrectCheckDigit { .. } => LookupError::WrongCheckDigit,
            _ => LookupError::MalformedCusip,
        })?;
        let cusip = cusip.to_string();
        let find_bond = |id: &str| {
            self.get_instrument(&id.parse().ok()?)
                .filter(|listed| matches!(listed.kind, InstrumentKind::Bond(_)))
        };
        let mut bonds_by_isin = (CUSIP_COUNTRIES.iter())
            .filter_map(|country| find_bond(isin::build_from_parts(country, &cusip).ok()?.as_ref()));
        match (find_bond(&cusip), bonds_by_isin.next(), bonds_by_isin.next()) {
            (Some(bond), ..) | (None, Some(bond), None) => Ok(bond),
            (None, Some(_), Some(_)) => Err(LookupError::AmbiguousCusip),
            (None, None, _) => Err(LookupError::NotListed),
        }
    }

    /// Returns the asset that the text of `asset` names in this market, such as the bond with that CUSIP.
    pub fn resolve_asset(&self, asset: &Asset) -> Result<Asset, LookupError> {
        match asset {
            Asset::Currency(currency) => Ok(self.resolve_currency_code(*currency)),
            Asset::Bond(name) => Ok(Asset::Bond(self.resolve_instrument(name.as_str())?.id.clone())),
        }
    }
}
