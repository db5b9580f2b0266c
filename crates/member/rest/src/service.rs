//! The state that all requests share.

use std::{collections::HashMap, path::PathBuf, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use vireo_gateway::{
    api::{Call, GatewayClient},
    front_end::{ByteBudget, Directory, Readiness},
};
use vireo_market::{Market, MemberId};
use vireo_protocol::Configuration;
use vireo_replication::Session;

use crate::{
    error::{Error, ErrorCode, Result},
    events::Hub,
};

pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a read waits for its `min_height`.
const HEIGHT_TIMEOUT: Duration = Duration::from_secs(3);
/// A `min_height` that is further ahead is refused without waiting.
const MAX_HEIGHT_LEAD: u64 = 100;
const MAX_REQUESTS_PER_MEMBER: usize = 2048;
/// Beyond those, for cancellations and changes of controls.
const RESERVED_REQUESTS_PER_MEMBER: usize = 256;
/// Counts WebSockets and the requests that wait for events.
const MAX_STREAMS_PER_MEMBER: usize = 256;
/// A page of history takes several MiB before its response can be charged. Further reads wait.
const MAX_HISTORY_READS_PER_MEMBER: usize = 4;
/// Bounds the threads that the reports of all members take from trading. Further jobs wait.
const MAX_REPORT_JOBS: usize = 2;
/// The memory of one member's statements, which is about 600,000 trades. Those of all members take under five times this.
pub(crate) const MAX_STATEMENT_BYTES: usize = 512 << 20;

#[derive(Clone)]
struct Quota {
    requests: Arc<Semaphore>,
    reserved_requests: Arc<Semaphore>,
    streams: Arc<Semaphore>,
    history_reads: Arc<Semaphore>,
}

pub(crate) struct Service {
    /// May act for every hosted member, so each call must name the member of a [`crate::extract::Caller`].
    pub client: GatewayClient,
    pub directory: watch::Receiver<Directory>,
    readiness: Readiness,
    pub configuration: Arc<Configuration>,
    pub data_directory: PathBuf,
    session: Session,
    pub report_jobs: Arc<Semaphore>,
    pub hub: Arc<Hub>,
    pub budget: ByteBudget,
    pub statement_budget: ByteBudget,
    /// For each hosted member that has made a request.
    quotas: Mutex<HashMap<MemberId, Quota>>,
}

fn acquire_permit(permits: &Arc<Semaphore>, max_count: usize, name: &str) -> Result<OwnedSemaphorePermit> {
    (permits.clone().try_acquire_owned()).map_err(|_| {
        Error::new(ErrorCode::Overloaded, format!("the member has {max_count} {name} in progress"))
    })
}

impl Service {
    pub fn new(
        client: GatewayClient,
        directory: watch::Receiver<Directory>,
        readiness: Readiness,
        configuration: Arc<Configuration>,
        data_directory: PathBuf,
        session: Session,
    ) -> Self {
        let client = client.with_call_timeout(CALL_TIMEOUT);
        let hub = Arc::new(Hub::new(client.clone(), directory.clone(), readiness.clone()));
        Self {
            client,
            directory,
            readiness,
            configuration,
            data_directory,
            session,
            report_jobs: Arc::new(Semaphore::new(MAX_REPORT_JOBS)),
            hub,
            budget: ByteBudget::default(),
            statement_budget: ByteBudget::from_max_share(MAX_STATEMENT_BYTES),
            quotas: Mutex::default(),
        }
    }

    pub fn is_ready(&self) -> bool {
        self.readiness.is_ready()
    }

    /// Returns once the market has every update that preceded the start of the gateway.
    pub async fn wait_until_ready(&self) -> Result<()> {
        (tokio::time::timeout(CALL_TIMEOUT, self.readiness.wait_until_ready()).await.map(drop))
            .map_err(|_| Error::new(ErrorCode::Unavailable, "the gateway is catching up"))
    }

    /// A reply of the core can name what an earlier market lacks, so its market must be taken after it.
    pub fn get_market(&self) -> Arc<Market> {
        self.directory.borrow().market.clone()
    }

    fn get_quota(&self, member: &MemberId) -> Quota {
        let create_quota = || Quota {
            requests: Arc::new(Semaphore::new(MAX_REQUESTS_PER_MEMBER)),
            reserved_requests: Arc::new(Semaphore::new(RESERVED_REQUESTS_PER_MEMBER)),
            streams: Arc::new(Semaphore::new(MAX_STREAMS_PER_MEMBER)),
            history_reads: Arc::new(Semaphore::new(MAX_HISTORY_READS_PER_MEMBER)),
        };
        self.quotas.lock().entry(member.clone()).or_insert_with(create_quota).clone()
    }

    pub fn acquire_request_permit(&self, member: &MemberId) -> Result<OwnedSemaphorePermit> {
        acquire_permit(&self.get_quota(member).requests, MAX_REQUESTS_PER_MEMBER, "requests")
    }

    pub fn acquire_reserved_permit(&self, member: &MemberId) -> Result<OwnedSemaphorePermit> {
        let permits = self.get_quota(member).reserved_requests;
        acquire_permit(
            &permits,
            RESERVED_REQUESTS_PER_MEMBER,
            "further cancellations and changes of controls",
        )
    }

    pub fn acquire_stream_permit(&self, member: &MemberId) -> Result<OwnedSemaphorePermit> {
        acquire_permit(&self.get_quota(member).streams, MAX_STREAMS_PER_MEMBER, "event streams and waits")
    }

    /// Runs `read`, which returns a page of the history of `member`, once few enough others of the member run.
    pub async fn read_history<T>(&self, member: &MemberId, read: impl Future<Output = T>) -> T {
        let _permit = self.get_quota(member).history_reads.acquire_owned().await;
        read.await
    }

    /// Runs `job`, which computes or reads the disk, without delaying other requests.
    pub async fn run_report_job<T>(&self, job: impl FnOnce() -> T) -> T {
        let _permit = self.report_jobs.acquire().await;
        tokio::task::block_in_place(job)
    }

    /// Like [`Self::run_report_job`], once the data directory shows all that the core has written.
    pub async fn read_data_directory<T>(&self, job: impl FnOnce() -> Result<T>) -> Result<T> {
        self.session
            .wait_until_readable()
            .await
            .map_err(|error| Error::new(ErrorCode::Unavailable, error))?;
        self.run_report_job(job).await
    }

    /// Returns once the gateway is complete at `min_height`, after which no read predates that block.
    pub async fn wait_for_height(&self, member: &MemberId, min_height: Option<u64>) -> Result<()> {
        let Some(min_height) = min_height else { return Ok(()) };
        let height = self.client.get_stream_head(member.clone(), 0).await?.complete.height;
        if height >= min_height {
            return Ok(());
        }
        let head = self.client.get_stream_head(member.clone(), min_height);
        if min_height - height <= MAX_HEIGHT_LEAD
            && let Ok(head) = tokio::time::timeout(HEIGHT_TIMEOUT, head).await
        {
            return Ok(head.map(drop)?);
        }
        let message =
            format!("the gateway was at height {height}, and has not reached min_height {min_height}");
        Err(Error::new(ErrorCode::HeightNotReached, message))
    }

    /// Returns a market that is no older than `min_height`. The ledger has only the digest of an update, so a gateway
    /// can be complete at a block and still lack its update.
    pub async fn wait_for_market(&self, member: &MemberId, min_height: Option<u64>) -> Result<Arc<Market>> {
        self.wait_for_height(member, min_height).await?;
        if let Some(min_height) = min_height {
            let check = self.client.send_call(Call::CheckMarket { min_height });
            tokio::time::timeout(HEIGHT_TIMEOUT, check).await.map_err(|_| {
                let message =
                    format!("the gateway lacks a change of the market up to min_height {min_height}");
                Error::new(ErrorCode::HeightNotReached, message)
            })??;
        }
        Ok(self.get_market())
    }
}
