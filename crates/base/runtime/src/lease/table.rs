//! A settlement node's record of the leases that it has granted. It has at most one lease for each connected peer.

use std::{
    collections::{HashMap, VecDeque},
    time::Instant,
};

use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::wire::Envelope;
use vireo_transport::TransportEvent;

use super::{LEASE_DURATION, LeaseRequest, LeaseResponse};

/// Past this many tokens, the holders of the oldest are forgotten.
const MAX_HISTORY_COUNT: usize = 1 << 16;
const MAX_HISTORY_LENGTH: usize = 32;

#[derive(Default)]
pub struct LeaseTable {
    /// The connection that acquired each token, the id of its holder, and the expiry of its lease.
    holders: HashMap<Digest, (PublicKey, u64, Instant)>,
    tokens: HashMap<PublicKey, Digest>,
    /// The ids of the processes that have held each token's lease at a quorum, oldest first.
    histories: HashMap<Digest, VecDeque<u64>>,
    /// The keys of `histories`, oldest first.
    history_tokens: VecDeque<Digest>,
}

impl LeaseTable {
    /// Returns the response if `event` is a request for a lease.
    pub fn handle_event(&mut self, event: &TransportEvent) -> Option<Envelope> {
        match event {
            TransportEvent::Message(request) => {
                let LeaseRequest { token, holder_id, is_shared_key, has_held_lease, sent_ms } =
                    request.decode().ok()?;
                // The lease moves to the connection that no second process can close.
                if let Some(&(peer, id, _)) = self.holders.get(&token)
                    && id == holder_id
                    && !is_shared_key
                {
                    self.release_lease(&peer);
                }
                let is_granted = !self.is_replaced(&token, holder_id)
                    && self.grant_lease(Instant::now(), request.peer, holder_id, token);
                if is_granted && has_held_lease {
                    self.record_holder(token, holder_id);
                }
                return Some(Envelope::new(request.peer, &LeaseResponse { is_granted, sent_ms }));
            }
            TransportEvent::Disconnected(peer) => self.release_lease(peer),
            TransportEvent::Connected(_) => {}
        }
        None
    }

    fn is_replaced(&self, token: &Digest, holder_id: u64) -> bool {
        self.histories.get(token).is_some_and(|ids| ids.iter().rev().skip(1).any(|id| *id == holder_id))
    }

    fn record_holder(&mut self, token: Digest, holder_id: u64) {
        let ids = self.histories.entry(token).or_default();
        if ids.is_empty() {
            self.history_tokens.push_back(token);
        }
        if ids.back() != Some(&holder_id) {
            ids.push_back(holder_id);
        }
        if ids.len() > MAX_HISTORY_LENGTH {
            ids.pop_front();
        }
        if self.history_tokens.len() > MAX_HISTORY_COUNT {
            self.history_tokens.pop_front().map(|oldest| self.histories.remove(&oldest));
        }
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
    fn return_no_lease_to_a_process_whose_replacement_has_stopped() {
        let mut table = LeaseTable::default();
        let mut hold_lease = |holder: u8, has_held_lease| {
            let (peer, token, holder_id) = (PublicKey([holder; 32]), Digest([7; 32]), holder.into());
            let request = LeaseRequest { token, holder_id, is_shared_key: false, has_held_lease, sent_ms: 0 };
            let response = table.handle_event(&TransportEvent::Message(Envelope::new(peer, &request)));
            table.handle_event(&TransportEvent::Disconnected(peer));
            response.unwrap().decode::<LeaseResponse>().unwrap().is_granted
        };

        assert!(hold_lease(1, true) && hold_lease(2, false) && hold_lease(1, true));
        assert!(hold_lease(2, true));
        assert!(!hold_lease(1, true));
        assert!(hold_lease(2, true) && hold_lease(3, false));
    }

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
