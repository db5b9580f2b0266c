//! Verifies receipts against genesis, and a gateway's account of a trade against its receipt.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::Duration,
};

use anyhow::{Context, ensure};
use vireo_crypto::PublicKey;
use vireo_gateway::api::{LedgerPosition, TradeStage, TradeStatus};
use vireo_market::Market;
use vireo_protocol::{Configuration, Event, Header, Mode, Receipt};
use vireo_transport::AddressBook;

use crate::history::{Encoded, HistoryRecord, HistoryWriter, ReceiptBody, ReceiptRecord};

const EPOCH_TIMEOUT: Duration = Duration::from_secs(60);

/// Remembers one header for each height, so that its 11 signatures are recorded once and seldom verified twice.
///
/// Threads share it, and hold no lock while they hash or verify.
pub(super) struct ReceiptVerifier {
    configuration: Mutex<Arc<Configuration>>,
    addresses: AddressBook,
    recorded_headers: Mutex<HashMap<u64, Header>>,
    verified_headers: Mutex<HashMap<u64, Header>>,
}

fn acquire_lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}

impl ReceiptVerifier {
    pub fn new(configuration: Arc<Configuration>, addresses: AddressBook) -> Self {
        let (recorded_headers, verified_headers) = Default::default();
        Self { configuration: Mutex::new(configuration), addresses, recorded_headers, verified_headers }
    }

    /// Blocks for one round trip to the settlement nodes, on a thread that is outside the caller's runtime.
    #[tokio::main(flavor = "current_thread")]
    async fn fetch_epoch(
        &self,
        configuration: &mut Arc<Configuration>,
        header: &Header,
    ) -> anyhow::Result<()> {
        vireo_runtime::fetch_epoch(configuration, header, self.addresses.clone(), EPOCH_TIMEOUT).await
    }

    /// Returns a configuration that has the epoch of `header`.
    fn load_configuration(&self, header: &Header) -> anyhow::Result<Arc<Configuration>> {
        let configuration = &mut *acquire_lock(&self.configuration);
        if header.epoch > configuration.get_current_epoch().number {
            let result =
                thread::scope(|scope| scope.spawn(|| self.fetch_epoch(configuration, header)).join());
            result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        }
        Ok(configuration.clone())
    }

    /// Returns the height of the latest verified receipt.
    pub fn get_max_height(&self) -> u64 {
        acquire_lock(&self.verified_headers).keys().copied().max().unwrap_or(0)
    }

    /// Returns the history's form of `receipt`, after recording its header unless that has been recorded before.
    pub fn record_receipt(
        &self,
        receipt: &Receipt,
        is_final: bool,
        history: &HistoryWriter,
    ) -> anyhow::Result<ReceiptRecord> {
        let (header, height) = (*receipt.get_header(), receipt.get_header().height);
        let mut recorded_headers = acquire_lock(&self.recorded_headers);
        if recorded_headers.insert(height, header) != Some(header) {
            let certificate = Encoded((*receipt.certificate).clone());
            history.append_record(HistoryRecord::Certificate { height, certificate })?;
        }
        drop(recorded_headers);
        let body = if is_final {
            ReceiptBody::Proved(Encoded(receipt.proved.clone()))
        } else {
            ReceiptBody::RecordRoot(receipt.proved.compute_root())
        };
        Ok(ReceiptRecord { height, body })
    }

    pub fn verify_receipt(&self, receipt: &Receipt) -> anyhow::Result<()> {
        let header = receipt.get_header();
        if acquire_lock(&self.verified_headers).get(&header.height) == Some(header) {
            return Ok(receipt.proved.check_inclusion(header)?);
        }
        receipt.verify(&*self.load_configuration(header)?, &mut rand::rng())?;
        let earlier_header = acquire_lock(&self.verified_headers).insert(header.height, *header);
        ensure!(
            earlier_header.is_none_or(|earlier_header| earlier_header == *header),
            "two different headers are certified at height {}",
            header.height
        );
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
        Event::TradeBooked(effects) => {
            (&effects.reference, TradeStage::Booked(position), Mode::Proven, false)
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
