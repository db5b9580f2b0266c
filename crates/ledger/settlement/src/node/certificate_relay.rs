//! Sends Simplex's certificates only to the peers that may lack them.
//!
//! Simplex broadcasts each certificate that it obtains, which is half of its messages, although every correct node
//! normally assembles its own from the votes. Safety depends on no delivery. For progress, a peer that is left behind
//! in a view gets the certificate after [`RELAY_DELAY`], and a certificate that Simplex repeats goes to every peer.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use commonware_actor::{Feedback, Unreliable};
use commonware_codec::Decode as _;
use commonware_cryptography::{certificate::Verifier as _, ed25519};
use commonware_p2p::{CheckedSender, LimitedSender, Recipients, Sender};
use commonware_runtime::{IoBuf, IoBufs};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};

use super::{
    consensus::{Certificate, Committee},
    vote_registry::VoteRegistry,
};

/// How long a peer's next vote, which shows that it has left a view, may take to arrive.
pub(super) const RELAY_DELAY: Duration = Duration::from_millis(50);
/// Simplex repeats a certificate of the previous view, and a view has at most three.
const RECENT_CERTIFICATE_COUNT: usize = 8;

/// Simplex's sender of certificates. Simplex's own rate bounds the queue.
#[derive(Clone)]
pub(super) struct CertificateRelay(mpsc::UnboundedSender<(Instant, IoBuf)>);

impl CertificateRelay {
    /// Starts a task that ends once every clone is dropped.
    pub fn start(
        mut network: impl Sender<PublicKey = ed25519::PublicKey>,
        committee: &Committee,
        vote_registry: VoteRegistry,
    ) -> Self {
        let (sender, mut receiver) = mpsc::unbounded_channel::<(Instant, IoBuf)>();
        let codec_config = committee.scheme.certificate_codec_config();
        tokio::spawn(async move {
            let mut recent_certificates = VecDeque::new();
            while let Some((deadline, bytes)) = receiver.recv().await {
                sleep_until(deadline).await;
                if recent_certificates.contains(&bytes) {
                    network.send(Recipients::All, bytes, true);
                    continue;
                }
                recent_certificates.truncate(RECENT_CERTIFICATE_COUNT - 1);
                recent_certificates.push_front(bytes.clone());
                let certificate = Certificate::decode_cfg(bytes.clone(), &codec_config)
                    .expect("Simplex has encoded the certificate");
                let peers = vote_registry.list_peers_without(&certificate);
                if !peers.is_empty() {
                    network.send(Recipients::Some(peers), bytes, true);
                }
            }
        });
        Self(sender)
    }
}

impl LimitedSender for CertificateRelay {
    type PublicKey = ed25519::PublicKey;
    type Checked<'a> = &'a Self;

    fn check(&mut self, _: Recipients<Self::PublicKey>) -> Result<&Self, SystemTime> {
        Ok(self)
    }
}

impl CheckedSender for &CertificateRelay {
    type PublicKey = ed25519::PublicKey;

    /// They are not chosen yet.
    fn recipients(&self) -> Vec<Self::PublicKey> {
        Vec::new()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _: bool) -> Unreliable<Feedback> {
        let result = self.0.send((Instant::now() + RELAY_DELAY, message.into().coalesce()));
        Unreliable::new(result.map_or(Feedback::Closed, |()| Feedback::Ok))
    }
}
