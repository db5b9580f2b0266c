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
use vireo_market::{Asset, MemberId};
use vireo_protocol::wire::Envelope;
use vireo_transport::{Endpoint, EndpointConfig, TransportError, TransportEvent};

use crate::api::{
    Issuance, IssuerCall, IssuerError, IssuerReply, IssuerRequest, IssuerResponse, Movement, Supply,
};

const RESEND_INTERVAL: Duration = Duration::from_secs(5);
const BUSY_DELAY: Duration = Duration::from_millis(200);
const CALL_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Debug, thiserror::Error)]
pub enum IssuerClientError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Issuer(#[from] IssuerError),
    #[error("the issuer did not answer within {CALL_TIMEOUT:?}; repeat the call with the same operation id")]
    Timeout,
    #[error("the issuer's reply does not answer the call")]
    UnexpectedReply,
}

type ReplySenders = Arc<Mutex<HashMap<u64, mpsc::Sender<Result<IssuerReply, IssuerError>>>>>;

/// Calls may run concurrently. Each is repeated until it is answered, which is safe because all are idempotent.
pub struct IssuerClient {
    endpoint: Endpoint,
    issuer: PublicKey,
    reply_senders: ReplySenders,
    next_request_id: AtomicU64,
    dispatcher: JoinHandle<()>,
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
        let reply_senders = ReplySenders::default();
        let dispatcher_senders = reply_senders.clone();
        let dispatcher = tokio::spawn(async move {
            while let Some(event) = events.recv().await {
                if let TransportEvent::Message(envelope) = event
                    && let Ok(IssuerResponse { request_id, result }) = envelope.decode()
                    && let Some(sender) =
                        dispatcher_senders.lock().expect("no holder panics").get(&request_id)
                {
                    let _ = sender.try_send(result);
                }
            }
        });
        // A random first id keeps a reply to an earlier process from matching a call of this one.
        let next_request_id = AtomicU64::new(rand::random());
        Ok(Self { endpoint, issuer, reply_senders, next_request_id, dispatcher })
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

    /// Returns once the issuer's book is complete up to `min_height`, with the height up to which it is.
    pub async fn get_supply(
        &self,
        min_height: u64,
    ) -> Result<(u64, BTreeMap<Asset, Supply>), IssuerClientError> {
        loop {
            match self.call(IssuerCall::GetSupply).await? {
                IssuerReply::Supply { height, .. } if height < min_height => {
                    tokio::time::sleep(BUSY_DELAY).await
                }
                IssuerReply::Supply { height, assets } => return Ok((height, assets.into_iter().collect())),
                _ => return Err(IssuerClientError::UnexpectedReply),
            }
        }
    }

    /// Returns one page of the movements from `first_index` on, which is empty only after the last one.
    pub async fn list_movements(&self, first_index: u64) -> Result<Vec<Movement>, IssuerClientError> {
        match self.call(IssuerCall::ListMovements { first_index }).await? {
            IssuerReply::Movements(movements) => Ok(movements),
            _ => Err(IssuerClientError::UnexpectedReply),
        }
    }

    async fn issue(&self, operation_id: &str, issuance: Issuance) -> Result<u64, IssuerClientError> {
        match self.call(IssuerCall::Issue { operation_id: operation_id.to_owned(), issuance }).await? {
            IssuerReply::Issued { height } => Ok(height),
            _ => Err(IssuerClientError::UnexpectedReply),
        }
    }

    async fn call(&self, call: IssuerCall) -> Result<IssuerReply, IssuerClientError> {
        let request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let envelope = Envelope::new(self.issuer, &IssuerRequest { request_id, call });
        let (sender, mut replies) = mpsc::channel(1);
        self.reply_senders.lock().expect("no holder panics").insert(request_id, sender);
        let deadline = Instant::now() + CALL_TIMEOUT;
        let result = loop {
            if Instant::now() >= deadline {
                break Err(IssuerClientError::Timeout);
            }
            self.endpoint.send(envelope.clone());
            match tokio::time::timeout(RESEND_INTERVAL, replies.recv()).await {
                Ok(Some(Err(IssuerError::Busy))) => tokio::time::sleep(BUSY_DELAY).await,
                Ok(Some(result)) => break result.map_err(Into::into),
                Ok(None) | Err(_) => {}
            }
        };
        self.reply_senders.lock().expect("no holder panics").remove(&request_id);
        result
    }
}

impl Drop for IssuerClient {
    fn drop(&mut self) {
        self.dispatcher.abort();
    }
}
