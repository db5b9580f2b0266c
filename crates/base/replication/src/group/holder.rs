//! The id under which the active replica holds the node's lease. Every message carries it, and no disk does.

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use super::types::Vote;

/// Of two values, the greater one is current.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Holder {
    /// The leader that has drawn `id`.
    origin: Vote,
    pub id: u64,
    /// How often two replicas were recovering at once, which can lose committed entries.
    interruption_count: u64,
    /// Whether a session has been active since the last interruption.
    pub has_been_active: bool,
}

#[derive(Default)]
pub struct SharedHolder(Mutex<Option<Holder>>);

impl SharedHolder {
    pub fn get_holder(&self) -> Option<Holder> {
        *self.0.lock()
    }

    pub fn get_or_draw_holder(&self, origin: Vote) -> Holder {
        let draw_holder =
            || Holder { origin, id: rand::random(), interruption_count: 0, has_been_active: false };
        *self.0.lock().get_or_insert_with(draw_holder)
    }

    pub fn merge_holder(&self, other: Option<Holder>) {
        let mut holder = self.0.lock();
        *holder = other.max(*holder);
    }

    pub fn record_interruption(&self) {
        if let Some(holder) = &mut *self.0.lock() {
            holder.interruption_count += 1;
            holder.has_been_active = false;
        }
    }

    /// The caller must have an active session under `holder_id`, with a quorum.
    pub fn record_activation(&self, holder_id: u64) {
        if let Some(holder) = self.0.lock().as_mut().filter(|holder| holder.id == holder_id) {
            holder.has_been_active = true;
        }
    }
}
