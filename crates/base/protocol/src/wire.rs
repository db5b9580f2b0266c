//! Typed messages between authenticated peers, independent of any socket.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use vireo_crypto::PublicKey;

use crate::{Configuration, StopReason};

/// Identifies the type of a payload. The numbers are part of the wire format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Channel {
    /// Readiness probes, which the runtime answers for every process.
    Status = 0,
    LedgerRequest = 1,
    LedgerResponse = 2,
    SettlementPeer = 3,
    ToVenue = 4,
    ToMember = 5,
    DecisionPeer = 6,
    ToInstruction = 7,
    InstructionPeer = 8,
    KeyGeneration = 9,
    GatewayRequest = 10,
    GatewayResponse = 11,
    IssuerRequest = 12,
    IssuerResponse = 13,
    ChallengerRequest = 14,
    ChallengerResponse = 15,
    CertificateRequest = 16,
    /// Never on a socket: the transport sends it as [`Self::LedgerRequest`], under the process's anonymous key.
    AnonymousLedgerRequest = 23,
    History = 24,
    Market = 25,
    Lease = 26,
    DropCopyRequest = 27,
    DropCopyResponse = 28,
    BatchBody = 29,
    Register = 30,
    Heartbeat = 31,
    /// Between the replicas of one node.
    Replication = 32,
}

/// A type that travels on exactly one channel.
pub trait Message: BorshSerialize + BorshDeserialize {
    const CHANNEL: Channel;
}

/// An encoded message with its authenticated sender (inbound) or its recipient (outbound).
#[derive(Clone)]
pub struct Envelope {
    pub peer: PublicKey,
    pub channel: Channel,
    pub payload: Bytes,
}

/// Omits the decoder's own message, which can quote the payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("payload of {byte_count} bytes on channel {channel:?} is not a valid {expected:?} message")]
pub struct DecodeError {
    pub channel: Channel,
    pub expected: Channel,
    pub byte_count: usize,
}

impl Envelope {
    pub fn new<M: Message>(peer: PublicKey, message: &M) -> Self {
        Self { peer, channel: M::CHANNEL, payload: encode(message).into() }
    }

    pub fn decode<M: Message>(&self) -> Result<M, DecodeError> {
        let error =
            DecodeError { channel: self.channel, expected: M::CHANNEL, byte_count: self.payload.len() };
        if self.channel != M::CHANNEL {
            return Err(error);
        }
        borsh::from_slice(&self.payload).map_err(|_| {
            // A request and its reply share that channel, and are told apart by decoding.
            UNDECODABLE_PAYLOAD_COUNT.fetch_add((self.channel != Channel::Status).into(), Ordering::Relaxed);
            error
        })
    }
}

static UNDECODABLE_PAYLOAD_COUNT: AtomicU64 = AtomicU64::new(0);

/// Returns how often [`Envelope::decode`] has refused a payload of the expected channel in this process.
pub fn count_undecodable_payloads() -> u64 {
    UNDECODABLE_PAYLOAD_COUNT.load(Ordering::Relaxed)
}

impl std::fmt::Debug for Envelope {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Envelope({}, {:?}, {} bytes)", self.peer, self.channel, self.payload.len())
    }
}

/// Returns the canonical encoding of `value`.
pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    borsh::to_vec(value).expect("encoding into memory cannot fail")
}

/// Messages that a core has sent. Delivery is best effort: a message may be lost or delayed.
#[derive(Debug, Default)]
pub struct Outbox {
    pub envelopes: Vec<Envelope>,
    /// The `host:port` of each further peer to trust and dial.
    pub peer_addresses: Vec<(PublicKey, String)>,
    /// A configuration that the core has newly learned. Its addresses must reach the transport before `envelopes`.
    pub configuration: Option<Arc<Configuration>>,
    /// The process must stop, and send none of `envelopes`.
    pub stop_reason: Option<StopReason>,
}

impl Outbox {
    pub fn send<M: Message>(&mut self, peer: PublicKey, message: &M) {
        self.envelopes.push(Envelope::new(peer, message));
    }

    /// Sends `message` to each of `peers`, encoding it once.
    pub fn broadcast<M: Message>(&mut self, peers: impl IntoIterator<Item = PublicKey>, message: &M) {
        let payload = Bytes::from(encode(message));
        let create_envelope = |peer| Envelope { peer, channel: M::CHANNEL, payload: payload.clone() };
        self.envelopes.extend(peers.into_iter().map(create_envelope));
    }
}
