//! The operator's typed client.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use tokio::{sync::mpsc, task::JoinHandle, time::Instant};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_market::{Asset, Distribution, InstrumentId, MemberId};
use vireo_protocol::{Nullifier, wire::Envelope};
use vireo_transport::{Endpoint, EndpointConfig, LocalPeer, TransportError, TransportEvent};

use crate::api::{
    DistributionStatus, Issuance, IssuerCall, IssuerError, IssuerReply, IssuerRequest, IssuerResponse,
    Movement, MovementFilter, NewDeposit, Supply,
};

const RESEND_INTERVAL: Duration = Duration::from_secs(5);
const BUSY_DELAY: Duration = Duration::from_millis(200);
const DEFAULT_CALL_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Debug, thiserror::Error)]
pub enum IssuerClientError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Issuer(#[from] IssuerError),
    #[error("the issuer did not answer within {0:?}, and an operation may still apply; repeat it unchanged")]
    Timeout(Duration),
    #[error("the issuer's reply does not answer the call")]
    UnexpectedReply,
    #[error("the issuer has not reached min_height {0}")]
    HeightNotReached(u64),
}

type ReplySenders = Mutex<HashMap<u64, mpsc::Sender<Result<IssuerReply, IssuerError>>>>;

enum Link {
    Remote { endpoint: Endpoint, issuer: PublicKey },
    Local(Arc<LocalPeer>),
}

/// Calls may run concurrently. Each is repeated until it is answered, which is safe because all are idempotent.
pub struct IssuerClient {
    link: Link,
    reply_senders: Arc<ReplySenders>,
    next_request_id: AtomicU64,
    call_timeout: Duration,
    dispatcher: JoinHandle<()>,
}

fn dispatch_reply(senders: &ReplySenders, envelope: &Envelope) {
    if let Ok(IssuerResponse { request_id, result }) = envelope.decode()
        && let Some(sender) = senders.lock().expect("no holder panics").get(&request_id)
    {
        let _ = sender.try_send(result);
    }
}

/// Removes the reply sender of a call that has ended or been cancelled.
struct CallGuard<'a>(&'a ReplySenders, u64);

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        self.0.lock().expect("no holder panics").remove(&self.1);
    }
}

impl IssuerClient {
    pub async fn connect(
        operator_key: SigningKey,
        issuer: PublicKey,
        address: String,
    ) -> Result<Self, IssuerClientError> {
        let config =
            EndpointConfig { addresses: [(issuer, address)].into(), ..EndpointConfig::new(operator_key) };
        let (endpoint, mut events) = Endpoint::start(config).await?;
        Ok(Self::start(Link::Remote { endpoint, issuer }, |senders| async move {
            while let Some(event) = events.recv().await {
                if let TransportEvent::Message(envelope) = event {
                    dispatch_reply(&senders, &envelope);
                }
            }
        }))
    }

    pub(crate) fn start_local(peer: LocalPeer) -> Self {
        let peer = Arc::new(peer);
        Self::start(Link::Local(peer.clone()), |senders| async move {
            loop {
                peer.receive().await.iter().for_each(|envelope| dispatch_reply(&senders, envelope));
            }
        })
    }

    fn start<F: Future<Output = ()> + Send + 'static>(
        link: Link,
        dispatch_replies: impl FnOnce(Arc<ReplySenders>) -> F,
    ) -> Self {
        let reply_senders = Arc::<ReplySenders>::default();
        let dispatcher = tokio::spawn(dispatch_replies(reply_senders.clone()));
        // A random first id keeps a reply to an earlier process from matching a call of this one.
        let next_request_id = AtomicU64::new(rand::random());
        Self { link, reply_senders, next_request_id, call_timeout: DEFAULT_CALL_TIMEOUT, dispatcher }
    }

    pub fn with_call_timeout(mut self, call_timeout: Duration) -> Self {
        self.call_timeout = call_timeout;
        self
    }

    /// Creates one note for each amount, and returns the height at which the deposit is final.
    pub async fn deposit(
        &self,
        deposit_id: &str,
        member: &MemberId,
        notes: Vec<(Asset, u64)>,
    ) -> Result<u64, IssuerClientError> {
        self.issue(deposit_id, Issuance::Deposit { member: member.clone(), notes }).await
    }

    /// Returns the height at which the top-up is final.
    pub async fn top_up_bond(
        &self,
        operation_id: &str,
        account: PublicKey,
        amount: u64,
    ) -> Result<u64, IssuerClientError> {
        self.issue(operation_id, Issuance::BondTopUp { account, amount }).await
    }

    /// Returns the height at which all `deposits` are final. After a refusal, none of the new ones applies.
    pub async fn submit_deposits(&self, deposits: Vec<NewDeposit>) -> Result<u64, IssuerClientError> {
        self.call_until_final(IssuerCall::Deposit { deposits, is_dry_run: false }).await
    }

    /// Fails as consecutive calls of [`Self::submit_deposits`] would, or returns the number of `deposits` that are new.
    pub async fn check_deposits(&self, deposits: &[NewDeposit]) -> Result<u64, IssuerClientError> {
        let (mut total_count, mut totals) = (0, BTreeMap::<_, u128>::new());
        for chunk in deposits.chunks(crate::api::MAX_DEPOSITS_PER_CALL) {
            let reply = self.call(IssuerCall::Deposit { deposits: chunk.to_vec(), is_dry_run: true }).await?;
            let IssuerReply::Checked { new_count, supplies } = reply else {
                return Err(IssuerClientError::UnexpectedReply);
            };
            total_count += new_count;
            for (asset, supply, amount) in supplies {
                let total = totals.entry(asset.clone()).or_default();
                *total += amount;
                crate::requests::check_supply_limit(asset, supply + *total)?;
            }
        }
        Ok(total_count)
    }

    /// Returns the height at which the decision is final. The member sees `reference`.
    pub async fn decide_withdrawal(
        &self,
        withdrawal: Nullifier,
        is_approved: bool,
        reference: String,
    ) -> Result<u64, IssuerClientError> {
        self.call_until_final(IssuerCall::DecideWithdrawal { withdrawal, is_approved, reference }).await
    }

    /// Returns the height at which the announcement is final. The payments follow as holders' gateways claim them.
    pub async fn announce_distribution(&self, distribution: Distribution) -> Result<u64, IssuerClientError> {
        self.call_until_final(IssuerCall::Announce(distribution)).await
    }

    pub async fn list_distributions(
        &self,
        bond: InstrumentId,
    ) -> Result<Vec<DistributionStatus>, IssuerClientError> {
        match self.call(IssuerCall::ListDistributions(bond)).await? {
            IssuerReply::Distributions(statuses) => Ok(statuses),
            _ => Err(IssuerClientError::UnexpectedReply),
        }
    }

    /// Returns once the issuer's book is complete up to `min_height`, with the height up to which it is.
    pub async fn get_supply(
        &self,
        min_height: u64,
    ) -> Result<(u64, BTreeMap<Asset, Supply>), IssuerClientError> {
        let deadline = Instant::now() + self.call_timeout;
        while Instant::now() < deadline {
            match self.call(IssuerCall::GetSupply).await? {
                IssuerReply::Supply { height, .. } if height < min_height => {
                    tokio::time::sleep(BUSY_DELAY).await
                }
                IssuerReply::Supply { height, assets } => return Ok((height, assets.into_iter().collect())),
                _ => return Err(IssuerClientError::UnexpectedReply),
            }
        }
        Err(IssuerClientError::HeightNotReached(min_height))
    }

    /// Returns one page of the movements from `first_index` on, which is empty only after the last one.
    pub async fn list_movements(
        &self,
        first_index: u64,
        max_count: u32,
        filter: MovementFilter,
    ) -> Result<Vec<Movement>, IssuerClientError> {
        match self.call(IssuerCall::ListMovements { first_index, max_count, filter }).await? {
            IssuerReply::Movements(movements) => Ok(movements),
            _ => Err(IssuerClientError::UnexpectedReply),
        }
    }

    async fn issue(&self, operation_id: &str, issuance: Issuance) -> Result<u64, IssuerClientError> {
        self.call_until_final(IssuerCall::Issue { operation_id: operation_id.to_owned(), issuance }).await
    }

    async fn call_until_final(&self, call: IssuerCall) -> Result<u64, IssuerClientError> {
        match self.call(call).await? {
            IssuerReply::Issued { height } => Ok(height),
            _ => Err(IssuerClientError::UnexpectedReply),
        }
    }

    async fn call(&self, call: IssuerCall) -> Result<IssuerReply, IssuerClientError> {
        let request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let (request, (sender, mut replies)) = (IssuerRequest { request_id, call }, mpsc::channel(1));
        self.reply_senders.lock().expect("no holder panics").insert(request_id, sender);
        let _guard = CallGuard(&self.reply_senders, request_id);
        let exchange = async {
            loop {
                match &self.link {
                    Link::Remote { endpoint, issuer } => endpoint.send(Envelope::new(*issuer, &request)),
                    Link::Local(peer) => peer.send(&request).await,
                }
                match tokio::time::timeout(RESEND_INTERVAL, replies.recv()).await {
                    Ok(Some(Err(IssuerError::Busy))) => tokio::time::sleep(BUSY_DELAY).await,
                    Ok(Some(result)) => return result,
                    Ok(None) | Err(_) => {}
                }
            }
        };
        let result = tokio::time::timeout(self.call_timeout, exchange).await;
        Ok(result.map_err(|_| IssuerClientError::Timeout(self.call_timeout))??)
    }
}

impl Drop for IssuerClient {
    fn drop(&mut self) {
        self.dispatcher.abort();
    }
}
