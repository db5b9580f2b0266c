//! Room for each known client's disputes that no other submission can take.
//!
//! One bond account can sign any number of valid challenges. If they could fill their lane's memory, every watcher
//! would be refused, and a false claim would settle.

use std::collections::HashMap;

use vireo_crypto::PublicKey;

use super::{Candidate, Source, get_charged_bytes};

/// It holds the largest batch of challenges several times over.
const RESERVED_BYTES_PER_CLIENT: usize = 1 << 20;

/// The bytes that each known client has in use, from admission to certification.
#[derive(Default)]
pub(super) struct DisputeReserves(HashMap<PublicKey, usize>);

impl DisputeReserves {
    /// Returns the client, if `candidate` is a dispute that fits in its reserve.
    pub fn find_holder(&self, source: Source, candidate: &Candidate) -> Option<PublicKey> {
        let Source::KnownClient(client) = source else { return None };
        let byte_count = self.0.get(&client).unwrap_or(&0) + get_charged_bytes(&candidate.encoded);
        (candidate.lane.is_dispute() && byte_count <= RESERVED_BYTES_PER_CLIENT).then_some(client)
    }

    pub fn charge_bytes(&mut self, client: PublicKey, byte_count: usize) {
        *self.0.entry(client).or_default() += byte_count;
    }

    pub fn release_bytes(&mut self, client: PublicKey, byte_count: usize) {
        self.0.entry(client).and_modify(|used_bytes| *used_bytes -= byte_count);
    }
}
