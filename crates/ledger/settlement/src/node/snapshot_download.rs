//! Starts a node with an empty disk from a peer's certified snapshot.
//!
//! A snapshot holds the state but no earlier records. The node fetches those while it already votes. Only its end
//! reveals a false snapshot, so the size that a peer has offered bounds its bytes, and a minimum rate its time.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context as _, bail, ensure};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, watch},
    task::spawn_blocking,
    time::{Instant, error::Elapsed, sleep_until, timeout_at},
};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_protocol::{Configuration, wire::Envelope};
use vireo_runtime::{MetricsSource, NodeConfig};
use vireo_store::SnapshotImport;
use vireo_transport::{Endpoint, TransportEvent};

use super::standby::{answer_request, start_endpoint};
use crate::{PeerMessage, SnapshotOffer, SnapshotPart};

const OFFER_TIMEOUT: Duration = Duration::from_secs(5);
/// An offer that trails the newest by more is ignored. Correct peers write a checkpoint every 1,000 blocks.
const MAX_OFFER_LAG_BLOCKS: u64 = 10_000;
/// The rate that the first peer must keep. It halves with each peer that misses it, so that it fits any link.
const FIRST_MIN_ROWS_PER_SECOND: f64 = 100_000.0;
/// How far a download may fall behind the minimum rate.
const MAX_DOWNLOAD_LAG: Duration = Duration::from_secs(30);
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Returns the smallest of the recent `offers`, whose certificates must be verified. A lying peer is thus tried before
/// a correct one only if its snapshot costs less.
fn select_offer(offers: BTreeMap<PublicKey, SnapshotOffer>) -> Option<(PublicKey, SnapshotOffer)> {
    let max_height = offers.values().map(|offer| offer.certificate.header.height).max()?;
    (offers.into_iter())
        .filter(|(_, offer)| max_height - offer.certificate.header.height <= MAX_OFFER_LAG_BLOCKS)
        .min_by_key(|(_, offer)| offer.max_row_count)
}

/// What one peer may cost.
struct DownloadBudget {
    started_at: Instant,
    min_rows_per_second: f64,
    max_row_count: u64,
    row_count: u64,
}

impl DownloadBudget {
    /// Returns the time by which the next part must arrive.
    fn get_deadline(&self) -> Instant {
        let earned_time = Duration::from_secs_f64(self.row_count as f64 / self.min_rows_per_second);
        self.started_at + MAX_DOWNLOAD_LAG + earned_time
    }

    fn charge_rows(&mut self, row_count: usize) -> anyhow::Result<()> {
        self.row_count += row_count as u64;
        let max_row_count = self.max_row_count;
        ensure!(self.row_count <= max_row_count, "the snapshot exceeds the offered {max_row_count} rows");
        Ok(())
    }
}

/// Exports the imported share of the snapshot as a metric.
pub(super) struct SnapshotProgress {
    ratio: Arc<Mutex<f64>>,
    _source: MetricsSource,
}

impl SnapshotProgress {
    pub fn register() -> Self {
        let ratio = Arc::new(Mutex::new(0.0));
        let reported_ratio = ratio.clone();
        let _source = MetricsSource::register(move |report| {
            let help =
                "The estimated share of its snapshot that the node has imported, or 1 once it has a ledger";
            report.add_gauge("vireo_snapshot_progress_ratio", help, *reported_ratio.lock());
        });
        Self { ratio, _source }
    }

    pub fn set_ratio(&self, ratio: f64) {
        *self.ratio.lock() = ratio;
    }
}

struct Download<'a> {
    config: &'a NodeConfig,
    directory: &'a Path,
    configuration: Arc<Configuration>,
    endpoint: Endpoint,
    events: mpsc::Receiver<TransportEvent>,
    progress: &'a SnapshotProgress,
}

impl Download<'_> {
    fn request_part(&self, peer: PublicKey, index: u32) {
        self.endpoint.send(Envelope::new(peer, &PeerMessage::GetSnapshotPart { index }));
    }

    /// Returns the next peer that sends part `index`, with that part, or that is disconnected.
    async fn receive_part(&mut self, index: u32) -> anyhow::Result<(PublicKey, Option<SnapshotPart>)> {
        loop {
            match self.events.recv().await.context("the transport has stopped")? {
                TransportEvent::Message(envelope) => match envelope.decode() {
                    Ok(PeerMessage::SnapshotPart { index: received_index, part })
                        if received_index == index =>
                    {
                        return Ok((envelope.peer, Some(part)));
                    }
                    _ => answer_request(self.config, &self.endpoint, &self.configuration, &envelope),
                },
                TransportEvent::Disconnected(peer) => return Ok((peer, None)),
                TransportEvent::Connected(_) => {}
            }
        }
    }

    async fn collect_offers(
        &mut self,
        mut peers: BTreeSet<PublicKey>,
    ) -> anyhow::Result<BTreeMap<PublicKey, SnapshotOffer>> {
        peers.iter().for_each(|&peer| self.request_part(peer, 0));
        let (deadline, mut offers) = (Instant::now() + OFFER_TIMEOUT, BTreeMap::new());
        let mut silent_peers = peers.clone();
        while !silent_peers.is_empty() {
            let (peer, part) = tokio::select! {
                received = self.receive_part(0) => received?,
                () = sleep_until(deadline) => break,
            };
            silent_peers.remove(&peer);
            if let Some(SnapshotPart::Offer(offer)) = part
                && peers.remove(&peer)
                && offer.certificate.verify(&self.configuration, &mut rand::rng()).is_ok()
            {
                offers.insert(peer, offer);
            }
        }
        Ok(offers)
    }

    async fn receive_part_from(&mut self, peer: PublicKey, index: u32) -> anyhow::Result<SnapshotPart> {
        loop {
            match self.receive_part(index).await? {
                (sender, Some(part)) if sender == peer => return Ok(part),
                (sender, None) if sender == peer => bail!("no connection for part {index}"),
                _ => {}
            }
        }
    }

    async fn import_from(
        &mut self,
        peer: PublicKey,
        SnapshotOffer { certificate, max_row_count }: SnapshotOffer,
        min_rows_per_second: f64,
    ) -> anyhow::Result<()> {
        tracing::info!(%peer, height = certificate.header.height, "importing a snapshot");
        let mut import = SnapshotImport::begin(self.directory, self.configuration.clone(), certificate)?;
        let started_at = Instant::now();
        let mut budget = DownloadBudget { started_at, min_rows_per_second, max_row_count, row_count: 0 };
        let mut logged_at = started_at;
        self.request_part(peer, 1);
        for index in 1.. {
            let part = timeout_at(budget.get_deadline(), self.receive_part_from(peer, index)).await??;
            let SnapshotPart::Chunk(chunk) = part else { break };
            budget.charge_rows(chunk.count_rows())?;
            // The peer reads and sends the next chunk while this one is hashed and written.
            self.request_part(peer, index + 1);
            import = spawn_blocking(move || import.add_chunk(chunk).map(|()| import)).await??;
            let progress_ratio = import.estimate_progress();
            self.progress.set_ratio(progress_ratio);
            if logged_at.elapsed() >= PROGRESS_LOG_INTERVAL {
                let (percent, row_count) = ((100.0 * progress_ratio) as u8, budget.row_count);
                tracing::info!(percent, row_count, "importing a snapshot");
                logged_at = Instant::now();
            }
        }
        Ok(import.finish()?)
    }

    async fn import_best_offer(
        &mut self,
        peers: BTreeSet<PublicKey>,
        min_rows_per_second: f64,
    ) -> anyhow::Result<Option<ImportAttempt>> {
        let Some((peer, offer)) = select_offer(self.collect_offers(peers).await?) else { return Ok(None) };
        Ok(Some((peer, self.import_from(peer, offer, min_rows_per_second).await)))
    }
}

type ImportAttempt = (PublicKey, anyhow::Result<()>);

/// Calls `import_best_offer` with the peers that have not failed and the minimum rate, until one succeeds or none offers.
async fn import_from_any(
    mut peers: BTreeSet<PublicKey>,
    mut import_best_offer: impl AsyncFnMut(BTreeSet<PublicKey>, f64) -> anyhow::Result<Option<ImportAttempt>>,
) -> anyhow::Result<()> {
    let mut min_rows_per_second = FIRST_MIN_ROWS_PER_SECOND;
    while let Some((peer, result)) = import_best_offer(peers.clone(), min_rows_per_second).await? {
        let Err(error) = result else {
            tracing::info!("imported a snapshot");
            return Ok(());
        };
        tracing::warn!(%peer, min_rows_per_second, "cannot import a snapshot: {error:#}");
        peers.remove(&peer);
        if error.is::<Elapsed>() {
            min_rows_per_second /= 2.0;
        }
    }
    tracing::info!("no peer has supplied a snapshot; applying every block");
    Ok(())
}

/// Creates the store in `directory` from a peer whose snapshot matches its certificate. It creates none if no peer has
/// one, as on a new network, or if `stop` closes.
#[tokio::main(flavor = "current_thread")]
pub(super) async fn import_snapshot(
    config: &NodeConfig,
    signing_key: &SigningKey,
    configuration: Arc<Configuration>,
    directory: &Path,
    progress: &SnapshotProgress,
    mut stop: watch::Receiver<()>,
) -> anyhow::Result<()> {
    let (endpoint, events) = start_endpoint(config, signing_key, &configuration).await?;
    let mut peers = BTreeSet::from(configuration.settlement_nodes);
    peers.remove(&endpoint.get_public_key());
    let mut download = Download { config, directory, configuration, endpoint, events, progress };
    tokio::select! {
        _ = stop.changed() => Ok(()),
        result = import_from_any(peers, async |peers, rate| download.import_best_offer(peers, rate).await) => result,
    }
}

#[cfg(test)]
mod tests {
    use vireo_protocol::{CertifiedHeader, Header};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn leave_a_stalling_peer_and_still_import_a_slow_snapshot() {
        let (test_started_at, mut source_peer) = (Instant::now(), None);
        let import_best_offer = async |peers: BTreeSet<PublicKey>, min_rows_per_second| {
            let (peer, started_at) = (*peers.first().unwrap(), Instant::now());
            let mut budget =
                DownloadBudget { started_at, min_rows_per_second, max_row_count: u64::MAX, row_count: 0 };
            // A correct peer takes 600 s, at a fifth of the first minimum rate.
            let part_delay = Duration::from_secs(if peer.0[0] == 0 { 80_000 } else { 1 });
            for _ in 0..600 {
                if let Err(error) = timeout_at(budget.get_deadline(), tokio::time::sleep(part_delay)).await {
                    return Ok(Some((peer, Err(error.into()))));
                }
                budget.charge_rows(20_000)?;
            }
            source_peer = Some(peer.0[0]);
            Ok(Some((peer, Ok(()))))
        };

        import_from_any((0..15).map(|index| PublicKey([index; 32])).collect(), import_best_offer)
            .await
            .unwrap();

        assert_eq!(source_peer, Some(3));
        assert!(
            (820..=830).contains(&test_started_at.elapsed().as_secs()),
            "{:?}",
            test_started_at.elapsed()
        );
    }

    #[test]
    fn select_the_smallest_recent_offer() {
        let offers = [(50_000, u64::MAX), (49_000, 900), (49_500, 1_000), (1_000, 5)];
        let offers = (0..).zip(offers).map(|(index, (height, max_row_count))| {
            let certificate = CertifiedHeader::new(Header { height, ..Header::default() }, Vec::new());
            (PublicKey([index; 32]), SnapshotOffer { certificate, max_row_count })
        });
        assert_eq!(select_offer(offers.collect()).unwrap().0, PublicKey([1; 32]));
    }

    #[test]
    fn give_a_peer_time_only_for_its_rows_and_no_more_rows_than_it_has_offered() {
        let started_at = Instant::now();
        let mut budget = DownloadBudget {
            started_at,
            min_rows_per_second: FIRST_MIN_ROWS_PER_SECOND,
            max_row_count: 200_000_000,
            row_count: 0,
        };
        assert_eq!(budget.get_deadline() - started_at, Duration::from_secs(30));
        budget.charge_rows(200_000_000).unwrap();
        assert_eq!(budget.get_deadline() - started_at, Duration::from_secs(2_030));
        assert!(budget.charge_rows(1).is_err());
    }
}
