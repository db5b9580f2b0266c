//! The JSON files of a receipt and of a disclosure. Each holds its borsh encoding in base64, and nothing that a
//! reader could mistake for verified content.

use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};
use borsh::BorshDeserialize;
use serde::{Deserialize, Serialize};
use vireo_protocol::{Receipt, wire::encode};
use vireo_runtime::{FileError, read_json, write_json, write_secret_json};

use crate::Disclosure;

const DOCUMENT_VERSION: u32 = 1;

/// Other fields are ignored and `version` is optional, so that an API response with a `receipt` is a receipt file.
#[derive(Serialize, Deserialize)]
struct ReceiptFile {
    version: Option<u32>,
    receipt: Option<ReceiptField>,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "the field receipt must be a string, or an object with such a field")]
enum ReceiptField {
    Encoded(String),
    /// As in the REST API's order.
    Nested {
        receipt: String,
    },
}

#[derive(Serialize, Deserialize)]
struct DisclosureFile {
    version: u32,
    disclosure: String,
}

fn decode_field<T: BorshDeserialize>(
    path: &Path,
    version: u32,
    field: &str,
    text: &str,
) -> Result<T, FileError> {
    let create_error = |reason| FileError::Invalid { path: path.to_owned(), reason };
    if version != DOCUMENT_VERSION {
        return Err(create_error(format!("version {version} is not supported, expected {DOCUMENT_VERSION}")));
    }
    let value = BASE64_STANDARD.decode(text).ok().and_then(|bytes| borsh::from_slice(&bytes).ok());
    value.ok_or_else(|| create_error(format!("the field {field} is not the base64 encoding of a {field}")))
}

/// Returns the receipt unverified.
pub fn read_receipt_file(path: &Path) -> Result<Receipt, FileError> {
    let file: ReceiptFile = read_json(path)?;
    let Some(ReceiptField::Encoded(receipt) | ReceiptField::Nested { receipt }) = file.receipt else {
        let reason = "it has no field receipt; an order has one once it is settled or rejected".to_owned();
        return Err(FileError::Invalid { path: path.to_owned(), reason });
    };
    decode_field(path, file.version.unwrap_or(DOCUMENT_VERSION), "receipt", &receipt)
}

pub fn write_receipt_file(path: &Path, receipt: &Receipt) -> Result<(), FileError> {
    write_json(
        path,
        &ReceiptFile {
            version: Some(DOCUMENT_VERSION),
            receipt: Some(ReceiptField::Encoded(BASE64_STANDARD.encode(encode(receipt)))),
        },
    )
}

/// Returns the disclosure unverified.
pub fn read_disclosure_file(path: &Path) -> Result<Disclosure, FileError> {
    let file: DisclosureFile = read_json(path)?;
    decode_field(path, file.version, "disclosure", &file.disclosure)
}

/// Writes a file of mode 0600, since it shows the trade's amounts.
pub fn write_disclosure_file(path: &Path, disclosure: &Disclosure) -> Result<(), FileError> {
    let disclosure = BASE64_STANDARD.encode(encode(disclosure));
    write_secret_json(path, &DisclosureFile { version: DOCUMENT_VERSION, disclosure })
}
