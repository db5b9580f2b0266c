//! Authenticated, encrypted, best-effort messaging between peers that are named by their public keys.
//!
//! Every link is TLS 1.3 with raw Ed25519 keys on both sides. An [`Endpoint`] dials a peer when it first has
//! something to send, and replies over whichever connection exists, so a peer needs no listener. An idle
//! connection carries no heartbeat.
//!
//! A peer can have several addresses, of which one listens at a time: a gateway's replicas, or an issuer and its standby.
//!
//! A message can be lost, and can be reordered across a reconnection. It is never duplicated or altered.

mod buffered_socket;
mod config;
mod connection;
mod dialer;
mod endpoint;
mod frame;
mod handshake;
mod inbound;
mod interceptor;
mod local;
mod peer;
mod rate_limit;
mod socket;
mod tls;

pub use config::{AddressBook, EndpointConfig, PeerQuota, derive_anonymous_key, split_addresses};
pub use endpoint::{Endpoint, TransportError, TransportEvent};
pub use interceptor::{DialInterceptor, DialedSocket, install_dial_interceptor};
pub use local::LocalPeer;
pub use socket::{BoundPort, accept_socket, bind_listener, bind_shared_listener};
pub use tls::TlsIdentity;
