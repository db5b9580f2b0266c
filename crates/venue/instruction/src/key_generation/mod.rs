//! Generates a quorum's key among its seven processes, before the genesis file exists.

mod ceremony;

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use tokio::{
    sync::mpsc::Receiver,
    time::{interval, sleep, timeout},
};
use vireo_crypto::{PublicKey, Secret, SigningKey};
use vireo_protocol::{limits::VENUE_COMMITTEE_SIZE, wire::Outbox};
use vireo_runtime::FileError;
use vireo_transport::{AddressBook, Endpoint, EndpointConfig, TransportError, TransportEvent};

pub use self::ceremony::{KeyGeneration, KeyGenerationMessage, simulate_key_generation};

const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(100);
/// How long a finished member keeps retransmitting its confirmation to members that may lack it.
const MAX_LINGER: Duration = Duration::from_secs(3);

#[derive(Debug, thiserror::Error)]
pub enum KeyGenerationError {
    #[error("key {0} is not among the members")]
    NotMember(PublicKey),
    #[error("key_share_file {0} exists; key generation never replaces a key share")]
    FileExists(PathBuf),
    #[error("member {member_index} sent two different commitments: it has restarted or is faulty")]
    ChangedCommitment { member_index: usize },
    #[error("member {member_index} echoed other members or commitments than this member holds")]
    EchoMismatch { member_index: usize },
    #[error("member {member_index} sent an invalid commitment or secret share")]
    InvalidPackage { member_index: usize },
    #[error("key generation timed out after {timeout:?}, waiting for members {missing_members:?}")]
    Timeout { timeout: Duration, missing_members: Vec<usize> },
    #[error("key generation failed: {0}")]
    Frost(frost_ed25519::Error),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Transport(#[from] TransportError),
}

pub struct KeyGenerationConfig {
    /// This member's node key.
    pub signing_key: SigningKey,
    pub listen_address: SocketAddr,
    /// The node keys in the order of `Venue::instruction_nodes`.
    pub members: [PublicKey; VENUE_COMMITTEE_SIZE],
    /// The address of each member.
    pub addresses: AddressBook,
    pub key_share_file: PathBuf,
    pub timeout: Duration,
}

/// Takes part in key generation, writes `config.key_share_file`, and returns the group key.
pub async fn run_key_generation(config: KeyGenerationConfig) -> Result<PublicKey, KeyGenerationError> {
    let KeyGenerationConfig { signing_key, listen_address, members, addresses, key_share_file, timeout } =
        config;
    if key_share_file.exists() {
        return Err(KeyGenerationError::FileExists(key_share_file));
    }
    let ceremony =
        KeyGeneration::new(members, signing_key.get_public_key(), &Secret::generate(&mut rand::rng()))?;
    let endpoint_config = EndpointConfig {
        listen_address: Some(listen_address),
        addresses,
        ..EndpointConfig::new(signing_key)
    };
    let (endpoint, events) = Endpoint::start(endpoint_config).await?;
    Participant { ceremony, endpoint, events }.generate_key(&key_share_file, timeout).await
}

struct Participant {
    ceremony: KeyGeneration,
    endpoint: Endpoint,
    events: Receiver<TransportEvent>,
}

impl Participant {
    async fn generate_key(
        mut self,
        path: &Path,
        max_duration: Duration,
    ) -> Result<PublicKey, KeyGenerationError> {
        let exchange =
            timeout(max_duration, self.exchange_until(|ceremony| ceremony.get_key_share().is_some()));
        exchange.await.unwrap_or(Ok(()))?;
        let key_share = self.ceremony.get_key_share().ok_or_else(|| KeyGenerationError::Timeout {
            timeout: max_duration,
            missing_members: self.ceremony.list_missing_members(),
        })?;
        key_share.save(path)?;
        let group_key = key_share.get_group_key();
        // The key is final, so neither an error nor a timeout matters from here on.
        let _ =
            timeout(MAX_LINGER, self.exchange_until(|ceremony| ceremony.list_missing_members().is_empty()))
                .await;
        // Lets the transport write the last messages, without which the peers would linger.
        sleep(RETRANSMISSION_INTERVAL).await;
        Ok(group_key)
    }

    async fn exchange_until(
        &mut self,
        is_done: impl Fn(&KeyGeneration) -> bool,
    ) -> Result<(), KeyGenerationError> {
        let mut retransmission = interval(RETRANSMISSION_INTERVAL);
        while !is_done(&self.ceremony) {
            let mut outbox = Outbox::default();
            tokio::select! {
                _ = retransmission.tick() => self.ceremony.send_messages(&mut outbox),
                Some(event) = self.events.recv() => {
                    if let TransportEvent::Message(envelope) = event {
                        self.ceremony.handle_message(&envelope, &mut outbox)?;
                    }
                }
            }
            outbox.envelopes.into_iter().for_each(|envelope| self.endpoint.send(envelope));
        }
        Ok(())
    }
}
