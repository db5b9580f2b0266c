//! A settlement node's record of the leases that it has granted. It has at most one lease for each connected peer.

use std::{
    collections::{HashMap, VecDeque},
    fs::{File, OpenOptions},
    io::{self, Write},
    path::{Path, PathBuf},
    time::Instant,
};

use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::wire::{Envelope, encode};
use vireo_transport::TransportEvent;

use super::{LEASE_DURATION, LeaseRequest, LeaseResponse};
use crate::{FileError, read_bytes, write_private_file};

/// Past this many tokens, the holders of the oldest are forgotten.
const MAX_HISTORY_COUNT: usize = 1 << 16;
const MAX_HISTORY_LENGTH: usize = 32;
/// The file has one record for each new holder: a token, and the holder's id.
const RECORD_BYTES: usize = size_of::<Digest>() + size_of::<u64>();
/// The file is rewritten from `histories` after this many new records.
const MAX_APPENDED_COUNT: usize = 1 << 20;

#[derive(Default)]
pub struct LeaseTable {
    /// The connection that acquired each token, the id of its holder, and the expiry of its lease.
    holders: HashMap<Digest, (PublicKey, u64, Instant)>,
    tokens: HashMap<PublicKey, Digest>,
    /// The ids of the processes that have held each token's lease at a quorum, oldest first.
    histories: HashMap<Digest, VecDeque<u64>>,
    /// The keys of `histories`, oldest first.
    history_tokens: VecDeque<Digest>,
    file: Option<(PathBuf, File)>,
    appended_count: usize,
}

impl LeaseTable {
    /// Keeps the earlier holders in the file at `path`, so that a restart returns no lease to one of them.
    pub fn open(path: &Path) -> Result<Self, FileError> {
        let mut table = Self::default();
        let content = if path.exists() { read_bytes(path)? } else { Default::default() };
        for (token, holder_id) in content.chunks(RECORD_BYTES).flat_map(borsh::from_slice) {
            table.record_holder(token, holder_id);
        }
        table.rewrite_file(path)?;
        Ok(table)
    }

    fn rewrite_file(&mut self, path: &Path) -> Result<(), FileError> {
        let mut content = Vec::new();
        for token in &self.history_tokens {
            self.histories[token].iter().for_each(|id| content.extend_from_slice(&encode(&(token, id))));
        }
        write_private_file(path, &content)?;
        let file = OpenOptions::new().append(true).open(path).map_err(FileError::from_io(path))?;
        (self.file, self.appended_count) = (Some((path.to_owned(), file)), 0);
        Ok(())
    }

    /// It does not sync, since any peer can add a record.
    fn append_record(&mut self, token: Digest, holder_id: u64) -> io::Result<()> {
        let Some((path, file)) = &mut self.file else { return Ok(()) };
        self.appended_count += 1;
        if self.appended_count < MAX_APPENDED_COUNT {
            return file.write_all(&encode(&(token, holder_id)));
        }
        let path = path.clone();
        self.rewrite_file(&path).map_err(io::Error::other)
    }

    /// Returns the response if `event` is a request for a lease.
    pub fn handle_event(&mut self, event: &TransportEvent) -> Option<Envelope> {
        match event {
            TransportEvent::Message(request) => {
                let LeaseRequest { token, holder_id, is_shared_key, has_held_lease, sent_ms, is_query } =
                    request.decode().ok()?;
                if is_query {
                    let is_granted = self.is_free(Instant::now(), &token);
                    return Some(Envelope::new(request.peer, &LeaseResponse { is_granted, sent_ms }));
                }
                // The lease moves to the connection that no second process can close.
                if let Some(&(peer, id, _)) = self.holders.get(&token)
                    && id == holder_id
                    && !is_shared_key
                {
                    self.release_lease(&peer);
                }
                let is_granted = !self.is_replaced(&token, holder_id)
                    && self.grant_lease(Instant::now(), request.peer, holder_id, token);
                if is_granted
                    && has_held_lease
                    && self.record_holder(token, holder_id)
                    && let Err(error) = self.append_record(token, holder_id)
                {
                    tracing::warn!(%error, "cannot save the holder of a lease");
                }
                return Some(Envelope::new(request.peer, &LeaseResponse { is_granted, sent_ms }));
            }
            TransportEvent::Disconnected(peer) => self.release_lease(peer),
            TransportEvent::Connected(_) => {}
        }
        None
    }

    fn is_free(&self, now: Instant, token: &Digest) -> bool {
        self.holders.get(token).is_none_or(|(.., expires_at)| *expires_at <= now)
    }

    fn is_replaced(&self, token: &Digest, holder_id: u64) -> bool {
        self.histories.get(token).is_some_and(|ids| ids.iter().rev().skip(1).any(|id| *id == holder_id))
    }

    /// Returns whether the holder is new.
    fn record_holder(&mut self, token: Digest, holder_id: u64) -> bool {
        let ids = self.histories.entry(token).or_default();
        if ids.is_empty() {
            self.history_tokens.push_back(token);
        }
        if ids.back() == Some(&holder_id) {
            return false;
        }
        ids.push_back(holder_id);
        if ids.len() > MAX_HISTORY_LENGTH {
            ids.pop_front();
        }
        if self.history_tokens.len() > MAX_HISTORY_COUNT {
            self.history_tokens.pop_front().map(|oldest| self.histories.remove(&oldest));
        }
        true
    }

    fn grant_lease(&mut self, now: Instant, peer: PublicKey, holder_id: u64, token: Digest) -> bool {
        if let Some((.., expires_at)) = self.holders.get_mut(&token).filter(|holder| holder.1 == holder_id) {
            *expires_at = now + LEASE_DURATION;
            return true;
        }
        self.release_lease(&peer);
        let is_granted = self.is_free(now, &token);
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
        let directory = tempfile::tempdir().unwrap();
        let hold_lease = |holder: u8, has_held_lease| {
            // The node restarts before each request.
            let mut table = LeaseTable::open(&directory.path().join("lease-holders")).unwrap();
            let (peer, token, holder_id) = (PublicKey([holder; 32]), Digest([7; 32]), holder.into());
            let request = LeaseRequest {
                token,
                holder_id,
                is_shared_key: false,
                has_held_lease,
                sent_ms: 0,
                is_query: false,
            };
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
    fn answer_a_query_without_granting_the_lease() {
        let (mut table, token) = (LeaseTable::default(), Digest([7; 32]));
        let is_free = |table: &mut LeaseTable| {
            let query = Envelope::new(PublicKey([2; 32]), &LeaseRequest::create_query(token));
            table
                .handle_event(&TransportEvent::Message(query))
                .unwrap()
                .decode::<LeaseResponse>()
                .unwrap()
                .is_granted
        };

        assert!(is_free(&mut table) && table.grant_lease(Instant::now(), PublicKey([1; 32]), 1, token));
        assert!(!is_free(&mut table));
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
