//! Writes nested elements by their paths.

use std::io::{self, Write};

use quick_xml::{
    Writer,
    events::{BytesDecl, BytesEnd, BytesStart, BytesText, Event},
};

use crate::{AssetFormat, table::escape_controls};

/// The `totalDigits` of every amount type of the schemas.
const MAX_AMOUNT_DIGITS: usize = 18;
const MAX_FREE_TEXT_CHARACTERS: usize = 140;

/// Returns the number of digits of a decimal that count towards an XML schema's `totalDigits`.
pub(super) fn count_digits(decimal: &str) -> usize {
    let (whole, fraction) = decimal.split_once('.').unwrap_or((decimal, ""));
    whole.trim_start_matches('0').len() + fraction.trim_end_matches('0').len()
}

/// Each `path` is a list of nested element names, separated by `/`.
pub(super) struct XmlWriter<W: Write>(Writer<W>);

impl<W: Write> XmlWriter<W> {
    /// Writes a whole document of the message `identifier`, such as `camt.053.001.14`.
    pub fn write_document(
        output: W,
        identifier: &str,
        root: &str,
        write_content: impl FnOnce(&mut Self) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut writer = Self(Writer::new_with_indent(output, '\t', 1));
        writer.0.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
        let namespace = format!("urn:iso:std:iso:20022:tech:xsd:{identifier}");
        writer.0.write_event(Event::Start(
            BytesStart::new("Document").with_attributes([("xmlns", &*namespace)]),
        ))?;
        writer.write_group(root, write_content)?;
        writer.0.write_event(Event::End(BytesEnd::new("Document")))?;
        writer.0.get_mut().write_all(b"\n")
    }

    pub fn write_group(
        &mut self,
        path: &str,
        write_content: impl FnOnce(&mut Self) -> io::Result<()>,
    ) -> io::Result<()> {
        path.split('/').try_for_each(|name| self.0.write_event(Event::Start(BytesStart::new(name))))?;
        write_content(self)?;
        path.rsplit('/').try_for_each(|name| self.0.write_event(Event::End(BytesEnd::new(name))))
    }

    pub fn write_text(&mut self, path: &str, text: &str) -> io::Result<()> {
        self.write_group(path, |writer| writer.0.write_event(Event::Text(BytesText::new(text))))
    }

    /// Writes an identifier that a user chose. It has no control character, but may have the two that XML excludes.
    pub fn write_name(&mut self, path: &str, name: &str) -> io::Result<()> {
        self.write_text(path, &name.replace(['\u{fffe}', '\u{ffff}'], "\u{fffd}"))
    }

    /// Writes any `text` as a `Max140Text`, or nothing if it is empty.
    pub fn write_free_text(&mut self, path: &str, text: &str) -> io::Result<()> {
        let text: String = escape_controls(text).chars().take(MAX_FREE_TEXT_CHARACTERS).collect();
        if text.is_empty() { Ok(()) } else { self.write_name(path, &text) }
    }

    /// Writes `amount` minor units without a currency.
    pub fn write_decimal(&mut self, path: &str, asset: &AssetFormat, amount: u128) -> io::Result<()> {
        self.write_text(path, &format_amount(asset, amount)?)
    }

    /// Writes `amount` minor units as an `Amt` element with its currency.
    pub fn write_amount(&mut self, currency: &AssetFormat, amount: u128) -> io::Result<()> {
        let element = self.0.create_element("Amt").with_attribute(("Ccy", &*currency.name));
        element.write_text_content(BytesText::new(&format_amount(currency, amount)?)).map(drop)
    }
}

fn format_amount(asset: &AssetFormat, amount: u128) -> io::Result<String> {
    let text = asset.format_amount(amount);
    if count_digits(&text) > MAX_AMOUNT_DIGITS {
        let message =
            format!("an amount of {} exceeds the {MAX_AMOUNT_DIGITS} digits of ISO 20022", asset.name);
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(text)
}
