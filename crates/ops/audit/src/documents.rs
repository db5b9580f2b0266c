//! The JSON files of a receipt and of a disclosure. Each holds its borsh encoding in base64, and nothing that a
//! reader could mistake for verified content. Each also carries the configuration changes that its verification needs.

use std::{path::Path, sync::Arc};

use base64::prelude::{BASE64_STANDARD, Engine};
use borsh::BorshDeserialize;
use serde::{Deserialize, Serialize};
use vireo_market::messages::QuotedPrices;
use vireo_protocol::{Configuration, DecisionCertificate, Nullifier, ProvedDecision, Receipt, wire::encode};
use vireo_prover::TradeMemo;
use vireo_runtime::{ChangeReceipt, FileError, FormatVersion, read_json, write_json, write_secret_json};
use vireo_wallet::{SettlementReceipt, SettlementReceiptError};

use crate::{CertifiedAuction, Disclosure};

const DISCLOSURE_VERSION: u32 = 3;

/// A disclosure of version 1, whose auction has no currency values.
type DisclosureV1 = (
    Arc<Receipt>,
    Option<Arc<Receipt>>,
    TradeMemo,
    Option<(DecisionCertificate, ProvedDecision, Vec<QuotedPrices>)>,
);

/// A disclosure of version 2, which has no memo key.
type DisclosureV2 = (Arc<Receipt>, Option<Arc<Receipt>>, TradeMemo, Option<CertifiedAuction>);

fn convert_disclosure_v2((first_receipt, final_receipt, memo, auction): DisclosureV2) -> Disclosure {
    Disclosure { first_receipt, final_receipt, memo, auction, memo_key: None }
}

fn convert_disclosure((first_receipt, final_receipt, memo, auction): DisclosureV1) -> Disclosure {
    let auction = auction.map(|(certificate, decision, quotes)| CertifiedAuction {
        certificate,
        decision,
        quotes,
        currency_values: Vec::new(),
        padding_salt: vireo_crypto::Secret::from_bytes([0; 32]),
    });
    convert_disclosure_v2((first_receipt, final_receipt, memo, auction))
}

/// The content of a receipt file.
pub enum ReceiptDocument {
    Event(Arc<Receipt>),
    /// Proves that one netted trade has settled.
    Settlement(Box<SettlementReceipt>),
}

impl ReceiptDocument {
    pub fn get_receipt(&self) -> &Receipt {
        match self {
            Self::Event(receipt) => receipt,
            Self::Settlement(settlement) => &settlement.receipt,
        }
    }

    pub fn verify(&self, configuration: &Configuration) -> Result<(), SettlementReceiptError> {
        match self {
            Self::Event(receipt) => Ok(receipt.verify(configuration, &mut rand::rng())?),
            Self::Settlement(settlement) => settlement.verify(configuration, &mut rand::rng()),
        }
    }
}

/// Returns the field `inclusion` of a receipt file, which proves that the receipt's set holds the obligation.
pub fn encode_inclusion(settlement: &SettlementReceipt) -> String {
    let SettlementReceipt { receipt: _, obligation, client, dealer, generation, path } = settlement;
    BASE64_STANDARD.encode(encode(&(obligation, client, dealer, generation, path)))
}

/// Other fields are ignored and `version` is optional, so that an API response with a `receipt` is a receipt file.
#[derive(Serialize, Deserialize)]
struct ReceiptFile {
    #[serde(default)]
    version: FormatVersion<1>,
    receipt: Option<ReceiptField>,
    /// See [`encode_inclusion`].
    #[serde(skip_serializing_if = "Option::is_none")]
    inclusion: Option<String>,
    /// The trade that `inclusion` is said to prove. Without `inclusion` it is ignored, like any other field.
    #[serde(skip_serializing_if = "Option::is_none")]
    nullifier: Option<Nullifier>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    changes: Vec<ChangeReceipt>,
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
pub struct DisclosureFile {
    pub version: u32,
    pub disclosure: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<ChangeReceipt>,
}

impl DisclosureFile {
    pub fn new(disclosure: &Disclosure, configuration: &Configuration) -> Self {
        let last_receipt = disclosure.final_receipt.as_ref().unwrap_or(&disclosure.first_receipt);
        let changes = list_changes(configuration, last_receipt.get_header().change_count);
        let disclosure = BASE64_STANDARD.encode(encode(disclosure));
        Self { version: DISCLOSURE_VERSION, disclosure, changes }
    }
}

fn decode_field<T: BorshDeserialize>(path: &Path, field: &str, text: &str) -> Result<T, FileError> {
    let create_error = |reason| FileError::Invalid { path: path.to_owned(), reason };
    let value = BASE64_STANDARD.decode(text).ok().and_then(|bytes| borsh::from_slice(&bytes).ok());
    value.ok_or_else(|| create_error(format!("the field {field} is not the base64 encoding of a {field}")))
}

fn list_changes(configuration: &Configuration, change_count: u32) -> Vec<ChangeReceipt> {
    configuration.list_receipts_after(0).take(change_count as usize).map(ChangeReceipt).collect()
}

/// Returns the receipt unverified, after verifying the file's changes and applying them to `configuration`.
pub fn read_receipt_file(
    path: &Path,
    configuration: &mut Arc<Configuration>,
) -> Result<ReceiptDocument, FileError> {
    let file: ReceiptFile = read_json(path)?;
    let Some(ReceiptField::Encoded(receipt) | ReceiptField::Nested { receipt }) = file.receipt else {
        let reason = "it has no field receipt; an order has one once it is settled or rejected".to_owned();
        return Err(FileError::Invalid { path: path.to_owned(), reason });
    };
    let receipt = decode_field(path, "receipt", &receipt)?;
    let document = match file.inclusion {
        Some(text) => {
            let (obligation, client, dealer, generation, proof) = decode_field(path, "inclusion", &text)?;
            let settlement =
                SettlementReceipt { receipt, obligation, client, dealer, generation, path: proof };
            let proved = settlement.obligation.nullifier;
            if let Some(stated) = file.nullifier.filter(|stated| *stated != proved) {
                let reason =
                    format!("its nullifier is {stated}, but its inclusion is that of obligation {proved}");
                return Err(FileError::Invalid { path: path.to_owned(), reason });
            }
            ReceiptDocument::Settlement(settlement.into())
        }
        None => ReceiptDocument::Event(receipt),
    };
    ChangeReceipt::apply_all(file.changes, path, configuration)?;
    Ok(document)
}

/// Includes the changes of `configuration` up to the one that began the receipt's epoch.
pub fn write_receipt_file(
    path: &Path,
    document: &ReceiptDocument,
    configuration: &Configuration,
) -> Result<(), FileError> {
    let base = configuration.find_epoch(document.get_receipt().get_header().height).base;
    let changes = list_changes(configuration, base.map_or(0, |header| header.change_count));
    let receipt = Some(ReceiptField::Encoded(BASE64_STANDARD.encode(encode(document.get_receipt()))));
    let inclusion = match document {
        ReceiptDocument::Event(_) => None,
        ReceiptDocument::Settlement(settlement) => Some(encode_inclusion(settlement)),
    };
    write_json(path, &ReceiptFile { version: FormatVersion, receipt, inclusion, nullifier: None, changes })
}

/// Returns the disclosure unverified, after verifying the file's changes and applying them to `configuration`.
pub fn read_disclosure_file(
    path: &Path,
    configuration: &mut Arc<Configuration>,
) -> Result<Disclosure, FileError> {
    let file: DisclosureFile = read_json(path)?;
    let disclosure = match file.version {
        1 => convert_disclosure(decode_field(path, "disclosure", &file.disclosure)?),
        2 => convert_disclosure_v2(decode_field(path, "disclosure", &file.disclosure)?),
        DISCLOSURE_VERSION => decode_field(path, "disclosure", &file.disclosure)?,
        version => {
            let reason = format!("version {version} is not supported, expected 1 to {DISCLOSURE_VERSION}");
            return Err(FileError::Invalid { path: path.to_owned(), reason });
        }
    };
    ChangeReceipt::apply_all(file.changes, path, configuration)?;
    Ok(disclosure)
}

/// Writes a file of mode 0600, since it shows the trade's amounts.
pub fn write_disclosure_file(
    path: &Path,
    disclosure: &Disclosure,
    configuration: &Configuration,
) -> Result<(), FileError> {
    write_secret_json(path, &DisclosureFile::new(disclosure, configuration))
}
