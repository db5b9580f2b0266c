//! Past trades, disclosures and statements.

use std::{cell::Cell, collections::BTreeMap, fmt, io};

use serde::{Serialize, Serializer};
use utoipa::ToSchema;
use vireo_audit::{DisclosedQuote, DisclosureFile};
use vireo_gateway::api::TradeStatus;
use vireo_market::Market;
use vireo_protocol::Nullifier;
use vireo_reports::{OrderIds, WriteContent, get_account_name};

use super::{DealerQuote, Price, Progress, Trade};

#[derive(Serialize, ToSchema)]
pub(crate) struct TradeReport {
    /// That of the trade's first receipt. It names the trade in the path of its disclosure.
    sequence: u64,
    #[schema(value_type = String)]
    nullifier: Nullifier,
    /// Null for a dealer, and for an order that the gateway no longer has.
    #[schema(required)]
    order_id: Option<String>,
    #[serde(flatten)]
    progress: Progress,
    trade: Trade,
    /// With `with_quotes`, a client's certified quotes, if the gateway has them. The first has won.
    #[serde(skip_serializing_if = "Option::is_none")]
    quotes: Option<Vec<DealerQuote>>,
}

impl TradeReport {
    pub fn new(
        market: &Market,
        sequence: u64,
        status: &TradeStatus,
        order_ids: &OrderIds,
        quotes: Option<&[DisclosedQuote]>,
    ) -> Self {
        let create_quote = |quote: &DisclosedQuote| {
            let prices = (status.lines.iter().zip(&quote.prices))
                .map(|(line, price)| Some(Price::new(market.get_instrument(&line.instrument)?, *price)));
            Some(DealerQuote {
                dealer: get_account_name(market, &quote.reported_dealer),
                prices: prices.collect::<Option<_>>()?,
            })
        };
        Self {
            sequence,
            nullifier: status.nullifier,
            order_id: order_ids.get(&status.nullifier).cloned(),
            progress: status.stage.into(),
            trade: Trade::new(market, status),
            quotes: quotes.and_then(|quotes| quotes.iter().map(create_quote).collect()),
        }
    }
}

/// The content of a file that `vireo trade verify` checks offline.
#[derive(Serialize, ToSchema)]
pub(crate) struct Disclosure {
    version: u32,
    disclosure: String,
    /// The network's certified changes, which a verifier needs beside the genesis file.
    changes: Vec<String>,
}

impl From<DisclosureFile> for Disclosure {
    fn from(DisclosureFile { version, disclosure, changes }: DisclosureFile) -> Self {
        Self { version, disclosure, changes: changes.into_iter().map(Into::into).collect() }
    }
}

/// Covers the blocks after `opening_height`, up to and including `closing_height`.
#[derive(Serialize, ToSchema)]
pub(crate) struct Statement<'a> {
    pub opening_height: u64,
    pub closing_height: u64,
    #[schema(format = DateTime)]
    pub closing_time: String,
    /// The number of notes that no balance includes, because their memos do not open them.
    pub unreadable_note_count: u64,
    /// The text of each CSV and ISO 20022 file by its name, exactly as `vireo statement --gateway-orders` writes it.
    #[schema(value_type = BTreeMap<String, String>)]
    pub files: BTreeMap<String, FileText<'a>>,
}

/// A string that is rendered while it is serialized.
pub(crate) struct FileText<'a>(pub WriteContent<'a>);

/// Each write must be of whole characters, as those of a statement's CSV and XML are.
struct TextWriter<'a, 'b> {
    formatter: &'a mut fmt::Formatter<'b>,
    result: fmt::Result,
}

impl io::Write for TextWriter<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let text = str::from_utf8(bytes).map_err(io::Error::other)?;
        self.result = self.result.and_then(|()| self.formatter.write_str(text));
        self.result.map(|()| bytes.len()).map_err(io::Error::other)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Serialize for FileText<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // A `Display` may return only the errors of its formatter.
        let rendering_error = Cell::new(None);
        let value = serializer.collect_str(&fmt::from_fn(|formatter| {
            let mut writer = TextWriter { formatter, result: Ok(()) };
            rendering_error.set(self.0(&mut writer).err());
            writer.result
        }))?;
        rendering_error.take().map_or(Ok(value), |error| Err(serde::ser::Error::custom(error)))
    }
}
