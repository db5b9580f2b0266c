//! The id under which the active replica holds the node's lease. Every message carries it, and no disk does.

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use super::types::Vote;
use crate::Continuity;

/// Of two values, the greater one is current.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Holder {
    /// The leader that has drawn `id`.
    origin: Vote,
    pub id: u64,
    /// How often two replicas were recovering at once, which can lose committed entries.
    interruption_count: u64,
    /// The run of the latest active session. `None` until one has been active since the last interruption.
    active_run: Option<Run>,
}

/// Sessions between which no committed entry can have been lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Run {
    /// The `interruption_count` at its start. A session that stays active carries its run past later interruptions.
    first_interruption_count: u64,
    /// A lower bound on how long its sessions have run.
    uptime_ms: u64,
}

impl Holder {
    fn draw(origin: Vote) -> Self {
        Self { origin, id: rand::random(), interruption_count: 0, active_run: None }
    }

    pub fn has_active_run(&self) -> bool {
        self.active_run.is_some()
    }

    pub fn get_continuity(&self) -> Continuity {
        let run = self.get_run();
        Continuity { id: self.id.wrapping_add(run.first_interruption_count), prior_uptime_ms: run.uptime_ms }
    }

    fn get_run(&self) -> Run {
        self.active_run.unwrap_or(Run { first_interruption_count: self.interruption_count, uptime_ms: 0 })
    }
}

#[derive(Default)]
pub struct SharedHolder(Mutex<Option<Holder>>);

impl SharedHolder {
    pub fn get_holder(&self) -> Option<Holder> {
        *self.0.lock()
    }

    pub fn get_or_draw_holder(&self, origin: Vote) -> Holder {
        *self.0.lock().get_or_insert_with(|| Holder::draw(origin))
    }

    /// Draws a holder that supersedes `refused` at every replica. Returns whether an earlier leader had drawn `refused`.
    pub fn replace_holder(&self, refused: &Holder, origin: Vote) -> bool {
        let mut candidates = std::iter::repeat_with(|| Holder::draw(origin.max(refused.origin)));
        self.merge_holder(candidates.find(|candidate| candidate > refused));
        refused.origin < origin
    }

    pub fn merge_holder(&self, other: Option<Holder>) {
        let mut holder = self.0.lock();
        *holder = other.max(*holder);
    }

    pub fn record_interruption(&self) {
        if let Some(holder) = &mut *self.0.lock() {
            holder.interruption_count += 1;
            holder.active_run = None;
        }
    }

    /// The caller must have an active session with a quorum, which started under `session_holder` `session_ms` ago.
    pub fn record_activation(&self, session_holder: &Holder, session_ms: u64) {
        if let Some(holder) = self.0.lock().as_mut().filter(|holder| holder.id == session_holder.id) {
            let run = session_holder.get_run();
            holder.active_run = Some(Run { uptime_ms: run.uptime_ms + session_ms, ..run });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn supersede_a_refused_holder_with_one_that_has_no_run() {
        let create_vote = |term| Vote { term, candidate_index: 0, is_committed: true };
        for (term, is_inherited) in [(1, false), (2, true)].repeat(20) {
            let shared = SharedHolder::default();
            shared.record_activation(&shared.get_or_draw_holder(create_vote(1)), 700);
            let refused = shared.get_holder().unwrap();

            assert_eq!(shared.replace_holder(&refused, create_vote(term)), is_inherited);

            shared.merge_holder(Some(refused));
            let holder = shared.get_holder().unwrap();
            assert!(holder.id != refused.id && !holder.has_active_run(), "{holder:?} follows {refused:?}");
        }
    }

    #[test]
    fn keep_the_continuity_only_of_a_session_that_is_active_after_an_interruption() {
        let shared = SharedHolder::default();
        let session_holder =
            shared.get_or_draw_holder(Vote { term: 1, candidate_index: 0, is_committed: true });
        let id = session_holder.get_continuity().id;
        let get_continuity = || shared.get_holder().unwrap().get_continuity();

        shared.record_interruption();
        shared.record_activation(&session_holder, 700);
        assert_eq!(get_continuity(), Continuity { id, prior_uptime_ms: 700 });

        shared.record_interruption();
        assert_eq!(get_continuity(), Continuity { id: id.wrapping_add(2), prior_uptime_ms: 0 });
    }
}
