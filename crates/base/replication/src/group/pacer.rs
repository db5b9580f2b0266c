//! Under CPU pressure, sends entries at once only to the follower that commits them first.
//!
//! A commit needs the leader and one follower. The other follower gets its entries in batches, which saves about a third
//! of a commit's messages and syncs. If the first one stalls, the next batch commits instead, and the two change roles.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use vireo_runtime::CpuPressure;

use super::types::EntryId;
use crate::{REPLICA_COUNT, Status};

const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the least time between two requests to the second follower, which is also the longest delay that a commit gets
/// from a stall of the first. It is 0 without `pressure`, and the most from half of [`CpuPressure::MAX`] on.
pub fn compute_batch_interval(pressure: CpuPressure) -> Duration {
    pressure.scale_duration(2 * MAX_BATCH_INTERVAL).min(MAX_BATCH_INTERVAL)
}

pub struct FollowerPacer {
    status: Arc<Mutex<Status>>,
    /// The highest entry that a follower has acknowledged, and the index of the first one to do so.
    first_acknowledgement: Mutex<Option<(EntryId, u8)>>,
}

impl FollowerPacer {
    pub fn new(status: Arc<Mutex<Status>>) -> Self {
        Self { status, first_acknowledgement: Mutex::default() }
    }

    pub fn record_acknowledgement(&self, peer_index: u8, last_id: EntryId) {
        let mut first = self.first_acknowledgement.lock();
        if first.is_none_or(|(id, _)| id < last_id) {
            *first = Some((last_id, peer_index));
        }
    }

    /// Returns whether commits proceed without the peer. With fewer than three voters, each is needed.
    pub fn is_second_follower(&self, peer_index: u8) -> bool {
        self.first_acknowledgement.lock().is_some_and(|(_, first_index)| first_index != peer_index)
            && self.status.lock().voters.len() == usize::from(REPLICA_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_id(index: u64) -> EntryId {
        EntryId { term: 1, leader_index: 0, index }
    }

    #[test]
    fn pace_the_follower_that_acknowledges_later_among_three_voters() {
        let status = Arc::new(Mutex::new(Status { voters: [0, 1, 2].into(), ..Status::default() }));
        let pacer = FollowerPacer::new(status.clone());
        let list_paced = || [1, 2].map(|peer_index| pacer.is_second_follower(peer_index));
        assert_eq!(list_paced(), [false, false]);

        pacer.record_acknowledgement(1, create_id(5));
        pacer.record_acknowledgement(2, create_id(5));
        assert_eq!(list_paced(), [false, true]);

        pacer.record_acknowledgement(2, create_id(6));
        assert_eq!(list_paced(), [true, false]);

        status.lock().voters = [0, 1].into();
        assert_eq!(list_paced(), [false, false]);
    }
}
