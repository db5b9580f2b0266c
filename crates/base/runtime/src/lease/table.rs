//! A settlement node's record of the leases that it has granted. It has at most one entry for each connected peer.

use std::{collections::HashMap, time::Instant};

use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::wire::Envelope;
use vireo_transport::TransportEvent;

use super::{LEASE_DURATION, LeaseRequest, LeaseResponse};

#[derive(Default)]
pub struct LeaseTable {
    /// The connection that acquired each token, the id of its holder, and the expiry of its lease.
    holders: HashMap<Digest, (PublicKey, u64, Instant)>,
    tokens: HashMap<PublicKey, Digest>,
}

impl LeaseTable {
    /// Returns the response if `event` is a request for a lease.
    pub fn handle_event(&mut self, event: &TransportEvent) -> Option<Envelope> {
        match event {
            TransportEvent::Message(request) => {
                let LeaseRequest { token, holder_id, is_shared_key, sent_ms } = request.decode().ok()?;
                // The lease moves to the connection that no second process can close.
                if let Some(&(peer, id, _)) = self.holders.get(&token)
                    && id == holder_id
                    && !is_shared_key
                {
                    self.release_lease(&peer);
                }
                let is_granted = self.grant_lease(Instant::now(), request.peer, holder_id, token);
                return Some(Envelope::new(request.peer, &LeaseResponse { is_granted, sent_ms }));
            }
            TransportEvent::Disconnected(peer) => self.release_lease(peer),
            TransportEvent::Connected(_) => {}
        }
        None
    }

    fn grant_lease(&mut self, now: Instant, peer: PublicKey, holder_id: u64, token: Digest) -> bool {
        if let Some((.., expires_at)) = self.holders.get_mut(&token).filter(|holder| holder.1 == holder_id) {
            *expires_at = now + LEASE_DURATION;
            return true;
        }
        self.release_lease(&peer);
        let is_granted = self.holders.get(&token).is_none_or(|(.., expires_at)| *expires_at <= now);
        if is_granted {
            if let Some((expired_holder, ..)) =
                self.holders.insert(token, (peer, holder_id, now + LEASE_DURATION))
            {
                self.tokens.remove(&expired_holder);
            }
            self.tokens.insert(peer, token);
        }
        is_granted
    }

    fn release_lease(&mut self, peer: &PublicKey) {
        if let Some(token) = self.tokens.remove(peer) {
            self.holders.remove(&token);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pass_a_lease_on_only_after_a_disconnect_or_its_expiry() {
        let (mut table, start) = (LeaseTable::default(), Instant::now());
        let request_lease = |table: &mut LeaseTable, half_lease_count: u32, peer, token| {
            table.grant_lease(
                start + LEASE_DURATION / 2 * half_lease_count,
                PublicKey([peer; 32]),
                u64::from(peer),
                Digest([token; 32]),
            )
        };

        assert!(request_lease(&mut table, 0, 1, 7) && request_lease(&mut table, 0, 3, 8));
        assert!(request_lease(&mut table, 1, 1, 7));
        assert!(!request_lease(&mut table, 2, 2, 7));
        assert!(request_lease(&mut table, 3, 2, 7));
        assert!(!request_lease(&mut table, 3, 1, 7));
        table.release_lease(&PublicKey([2; 32]));
        assert!(request_lease(&mut table, 3, 1, 7));
    }
}
