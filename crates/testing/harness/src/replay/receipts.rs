//! Verifies receipts against genesis, and a gateway's account of a trade against its receipt.

use std::{collections::HashMap, sync::Arc, thread, time::Duration};

use anyhow::{Context, ensure};
use vireo_crypto::PublicKey;
use vireo_gateway::api::{LedgerPosition, TradeStage, TradeStatus};
use vireo_market::Market;
use vireo_protocol::{Configuration, Event, Header, Mode, Receipt};
use vireo_transport::AddressBook;

use crate::history::{Encoded, HistoryRecord, HistoryWriter, ReceiptBody, ReceiptRecord};

const EPOCH_TIMEOUT: Duration = Duration::from_secs(60);

/// Remembers one header for each height, so that its 11 signatures are verified and recorded once.
pub(super) struct ReceiptVerifier {
    configuration: Arc<Configuration>,
    addresses: AddressBook,
    headers: HashMap<u64, Header>,
    max_height: u64,
}

impl ReceiptVerifier {
    pub fn new(configuration: Arc<Configuration>, addresses: AddressBook) -> Self {
        Self { configuration, addresses, headers: HashMap::new(), max_height: 0 }
    }

    /// Blocks for one round trip to the settlement nodes, on a thread that is outside the caller's runtime.
    #[tokio::main(flavor = "current_thread")]
    async fn fetch_epoch(&mut self, header: &Header) -> anyhow::Result<()> {
        vireo_runtime::fetch_epoch(&mut self.configuration, header, self.addresses.clone(), EPOCH_TIMEOUT)
            .await
    }

    /// Returns the height of the latest verified receipt.
    pub fn get_max_height(&self) -> u64 {
        self.max_height
    }

    /// Returns the history's form of `receipt`, after recording its header unless that has been verified before.
    pub fn record_receipt(
        &self,
        receipt: &Receipt,
        is_final: bool,
        history: &HistoryWriter,
    ) -> anyhow::Result<ReceiptRecord> {
        let height = receipt.get_header().height;
        if self.headers.get(&height) != Some(receipt.get_header()) {
            let certificate = Encoded((*receipt.certificate).clone());
            history.append_record(HistoryRecord::Certificate { height, certificate })?;
        }
        let body = if is_final {
            ReceiptBody::Proved(Encoded(receipt.proved.clone()))
        } else {
            ReceiptBody::RecordRoot(receipt.proved.compute_root())
        };
        Ok(ReceiptRecord { height, body })
    }

    pub fn verify_receipt(&mut self, receipt: &Receipt) -> anyhow::Result<()> {
        let header = receipt.get_header();
        if self.headers.get(&header.height) == Some(header) {
            return Ok(receipt.proved.check_inclusion(header)?);
        }
        if header.epoch > self.configuration.get_current_epoch().number {
            let result = thread::scope(|scope| scope.spawn(|| self.fetch_epoch(header)).join());
            result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        }
        receipt.verify(&self.configuration, &mut rand::rng())?;
        let earlier_header = self.headers.insert(header.height, *header);
        ensure!(earlier_header.is_none(), "two different headers are certified at height {}", header.height);
        self.max_height = self.max_height.max(header.height);
        Ok(())
    }
}

/// Checks that a verified `receipt` is the final receipt of `trade`, which the account `client` was told of.
pub(super) fn check_final_receipt(
    trade: &TradeStatus,
    receipt: Option<&Receipt>,
    client: PublicKey,
    market: &Market,
) -> anyhow::Result<()> {
    let receipt = receipt.context("the final status has no receipt")?;
    let position = LedgerPosition::from(receipt.get_header());
    let (reference, stage, mode, was_challenged) = match receipt.get_event() {
        Event::TradeSettled(effects) => {
            (&effects.reference, TradeStage::Settled(position), Mode::Proven, false)
        }
        Event::ClaimSettled { reference, was_challenged } => {
            (reference, TradeStage::Settled(position), Mode::Optimistic, *was_challenged)
        }
        Event::ClaimRejected { reference, .. } => {
            (reference, TradeStage::Rejected(position), Mode::Optimistic, true)
        }
        _ => anyhow::bail!("the receipt at height {} is not the final receipt of a trade", position.height),
    };
    let dealer = market.get_member_by_account(&reference.dealer).map(|member| &member.id);
    for (field, is_equal) in [
        ("nullifier", reference.nullifier == trade.nullifier),
        ("client", reference.client == client),
        ("dealer", dealer == trade.counterparty.as_ref()),
        ("stage", stage == trade.stage),
        ("mode", mode == trade.mode),
        ("was_challenged", was_challenged == trade.was_challenged),
    ] {
        ensure!(is_equal, "the status and its receipt at height {} differ in {field}", position.height);
    }
    Ok(())
}
