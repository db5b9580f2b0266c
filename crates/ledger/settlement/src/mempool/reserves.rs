//! Room for each known client's disputes, payments and netting that no other submission can take.
//!
//! One bond account can sign any number of valid challenges. If they could fill their lane's memory, every watcher
//! would be refused, and a false claim would settle. Likewise one member's payments must not keep out the splits of
//! every other.

use std::collections::HashMap;

use vireo_crypto::PublicKey;

use super::{Candidate, Lane, Source, get_charged_bytes};

fn get_reserved_bytes(lane: Lane) -> usize {
    match lane {
        // The largest batch of challenges, several times over.
        Lane::Evidence | Lane::Challenges => 1 << 20,
        Lane::Operations => 128 << 10,
        Lane::Netting => 512 << 10,
        Lane::Instructions => 0,
    }
}

/// The dispute lanes share a reserve.
fn get_reserve_key(client: PublicKey, lane: Lane) -> (PublicKey, Lane) {
    (client, if lane.is_dispute() { Lane::Evidence } else { lane })
}

/// The bytes that each known client has in use, from admission to certification.
#[derive(Default)]
pub(super) struct ClientReserves(HashMap<(PublicKey, Lane), usize>);

impl ClientReserves {
    /// Returns the client, if `candidate` fits in its reserve.
    pub fn find_holder(&self, source: Source, candidate: &Candidate) -> Option<PublicKey> {
        let Source::KnownClient(client) = source else { return None };
        let used_bytes = self.0.get(&get_reserve_key(client, candidate.lane)).unwrap_or(&0);
        (used_bytes + get_charged_bytes(&candidate.encoded) <= get_reserved_bytes(candidate.lane))
            .then_some(client)
    }

    pub fn charge_bytes(&mut self, client: PublicKey, lane: Lane, byte_count: usize) {
        *self.0.entry(get_reserve_key(client, lane)).or_default() += byte_count;
    }

    pub fn release_bytes(&mut self, client: PublicKey, lane: Lane, byte_count: usize) {
        let key = get_reserve_key(client, lane);
        let used_bytes = self.0.get_mut(&key).expect("a submission in a reserve is charged");
        *used_bytes -= byte_count;
        if *used_bytes == 0 {
            self.0.remove(&key);
        }
    }
}
