//! Restarts one correct node at a time, just after it has voted in a view in which the liars withhold their votes.

use parking_lot::Mutex;

use super::{
    schedule::{Schedule, Tactic},
    transcript::Transcript,
};
use crate::network::Network;

/// How far the votes that a node sent before it stopped may be above the highest view in the transcript.
const IN_FLIGHT_VIEW_COUNT: u64 = 3;

#[derive(Clone, Copy)]
pub enum DiskAction {
    Keep,
    BackUp,
    RollBack,
    Wipe,
}

pub struct Restarts {
    /// Each node goes through all of them before the next node's turn.
    actions: &'static [DiskAction],
    pub count: usize,
    /// The node that restarted last, and the view above which its vote shows that it has rejoined.
    last_restart: Option<(usize, u64)>,
}

impl Restarts {
    pub fn new(actions: &'static [DiskAction]) -> Self {
        Self { actions, count: 0, last_restart: None }
    }

    pub fn has_rejoined(&self, transcript: &Mutex<Transcript>) -> bool {
        self.last_restart.is_none_or(|(index, view)| transcript.lock().find_last_voted_view(index) > view)
    }

    /// Never restarts the first of the correct nodes, from which the client reads.
    pub fn restart_if_due(
        &mut self,
        network: &mut Network,
        schedule: &Schedule,
        transcript: &Mutex<Transcript>,
    ) {
        let candidates = &schedule.correct_nodes[1..];
        let index = candidates[self.count / self.actions.len() % candidates.len()];
        let voted_view = transcript.lock().find_last_voted_view(index);
        let (plan, action) = (schedule.plan_view(voted_view), self.actions[self.count % self.actions.len()]);
        // Only a lying leader can offer a second block to a node that has lost its vote for the first.
        let is_due = plan.tactic == Tactic::Withhold
            && (plan.lying_leader.is_some() || matches!(action, DiskAction::Keep | DiskAction::BackUp));
        if voted_view == 0 || !is_due || !self.has_rejoined(transcript) {
            return;
        }
        network.stop_nodes(index..index + 1);
        match action {
            DiskAction::Keep => {}
            DiskAction::BackUp => network.back_up_disk(index),
            DiskAction::RollBack => network.roll_back_disk(index),
            DiskAction::Wipe => network.wipe_disk(index),
        }
        self.count += 1;
        self.last_restart = Some((index, transcript.lock().get_highest_view() + IN_FLIGHT_VIEW_COUNT));
        network.start_nodes(index..index + 1);
    }
}
