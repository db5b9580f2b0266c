//! The operator's commands to a challenger. The transport authenticates the operator's key.

use std::time::Duration;

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::{interval, timeout};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_protocol::{
    limits::MAX_CHALLENGES_PER_BATCH,
    wire::{Channel, Envelope, Message},
};
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};
use vireo_workload::{ChallengeFlood, ChallengeTiming};

pub const MAX_ACTIVE_FLOODS: usize = 16;
pub const MAX_FLOOD_DURATION_MS: u64 = 86_400_000;
pub const MAX_INVALID_PER_SECOND: u64 = 1_000_000;
const DEFAULT_INVALID_BATCH_SIZE: u32 = 16;
const RESEND_INTERVAL: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// When a flood challenges a claim. Each timing also covers the claims that are pending when the flood starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FloodTiming {
    /// As soon as the claim appears.
    Immediate,
    /// All pending claims at once, at the start and then every `interval_ms`.
    Bursts { interval_ms: u64 },
    /// When the claim is `age_ms` old on ledger time. The challenge takes a block or more to arrive, and has no
    /// effect if the window has closed by then.
    AtAge { age_ms: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Flood {
    pub duration_ms: u64,
    /// The share of pending claims to challenge, from 0 to 1.
    pub fraction: f64,
    pub timing: FloodTiming,
    /// The rate at which every settlement node receives duplicate, unfunded, late or badly signed challenges.
    pub invalid_per_second: u64,
    /// The most invalid challenges in one submission.
    pub invalid_batch_size: u32,
}

impl From<&ChallengeFlood> for Flood {
    fn from(flood: &ChallengeFlood) -> Self {
        Self {
            duration_ms: flood.duration_ms,
            fraction: flood.fraction,
            timing: match flood.timing {
                ChallengeTiming::Immediate => FloodTiming::Immediate,
                ChallengeTiming::AllAtOnce => FloodTiming::Bursts { interval_ms: MAX_FLOOD_DURATION_MS },
                ChallengeTiming::IntervalMs(interval_ms) => FloodTiming::Bursts { interval_ms },
                ChallengeTiming::AgeMs(age_ms) => FloodTiming::AtAge { age_ms },
            },
            invalid_per_second: flood.invalid_per_second,
            invalid_batch_size: DEFAULT_INVALID_BATCH_SIZE,
        }
    }
}

impl Flood {
    pub fn check_limits(&self) -> Result<(), ChallengerError> {
        for (field, actual, min, max) in [
            ("duration_ms", self.duration_ms as f64, 0.0, MAX_FLOOD_DURATION_MS as f64),
            ("fraction", self.fraction, 0.0, 1.0),
            ("invalid_per_second", self.invalid_per_second as f64, 0.0, MAX_INVALID_PER_SECOND as f64),
            ("invalid_batch_size", self.invalid_batch_size.into(), 1.0, MAX_CHALLENGES_PER_BATCH as f64),
        ] {
            if !(min..=max).contains(&actual) {
                return Err(ChallengerError::Invalid(format!(
                    "{field} must be from {min} to {max}, got {actual}"
                )));
            }
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum ChallengerCall {
    /// Floods may overlap. Repeating a request id starts no second flood.
    StartFlood(Flood),
    GetReport,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ChallengerRequest {
    pub request_id: u64,
    pub call: ChallengerCall,
}

impl Message for ChallengerRequest {
    const CHANNEL: Channel = Channel::ChallengerRequest;
}

/// What a challenger has sent since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChallengerReport {
    pub active_flood_count: u32,
    pub challenge_count: u64,
    pub invalid_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum ChallengerError {
    #[error("the caller's key is not the challenger's operator_key")]
    Unauthorized,
    #[error("{MAX_ACTIVE_FLOODS} floods are already active")]
    TooManyFloods,
    #[error("invalid flood: {0}")]
    Invalid(String),
    #[error("a flood runs only on a test network, and plan.toml does not set is_test_network")]
    NotTestNetwork,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChallengerResponse {
    pub request_id: u64,
    pub result: Result<ChallengerReport, ChallengerError>,
}

impl Message for ChallengerResponse {
    const CHANNEL: Channel = Channel::ChallengerResponse;
}

/// Connects to the challenger at `address`, and repeats `call` until it is answered.
pub async fn call_challenger(
    operator_key: SigningKey,
    challenger: PublicKey,
    address: String,
    call: ChallengerCall,
) -> anyhow::Result<ChallengerReport> {
    if let ChallengerCall::StartFlood(flood) = &call {
        flood.check_limits()?;
    }
    let addresses = [(challenger, address.clone())].into();
    let (endpoint, mut events) =
        Endpoint::start(EndpointConfig { addresses, ..EndpointConfig::new(operator_key) }).await?;
    let request = ChallengerRequest { request_id: rand::random(), call };
    let mut resend_timer = interval(RESEND_INTERVAL);
    let exchange = async {
        loop {
            tokio::select! {
                _ = resend_timer.tick() => endpoint.send(Envelope::new(challenger, &request)),
                Some(event) = events.recv() => {
                    if let TransportEvent::Message(envelope) = event
                        && let Ok(ChallengerResponse { request_id, result }) = envelope.decode()
                        && request_id == request.request_id
                    {
                        return result;
                    }
                }
            }
        }
    };
    let result = timeout(CALL_TIMEOUT, exchange).await;
    Ok(result
        .with_context(|| format!("the challenger at {address} did not answer within {CALL_TIMEOUT:?}"))??)
}
