//! The writes of a register that holds members' settings, and the replies that wait for them.
//!
//! The gateway syncs a version before it sends it, so a copy with a higher one proves that its disk is not the latest.

use std::collections::VecDeque;

use crate::{accounts::AccountIndex, api::Reply, context::Caller};

/// A reply waits this long for a quorum, since the kill switch must also work during a halt.
pub(super) const REPLY_TIMEOUT_MS: u64 = 2_000;

#[derive(Default)]
enum Stage {
    #[default]
    Reading,
    Writing,
    Idle,
}

struct PendingReply {
    deadline_ms: u64,
    /// The number of the change that it waits for.
    change_number: u64,
    caller: Caller,
    account: AccountIndex,
    reply: Reply,
}

#[derive(Default)]
pub(super) struct SettingsRegister {
    stage: Stage,
    /// The highest that this disk has sent or adopted.
    pub version: u64,
    change_count: u64,
    /// The number of changes in the latest value.
    written_change_count: u64,
    replies: VecDeque<PendingReply>,
}

impl SettingsRegister {
    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.replies.front().map(|reply| reply.deadline_ms)
    }

    /// Returns the number of the change, which is positive.
    pub fn count_change(&mut self) -> u64 {
        self.change_count += 1;
        self.change_count
    }

    /// Holds `reply` until a quorum has every change so far, or for [`REPLY_TIMEOUT_MS`].
    pub fn push_reply(&mut self, now_ms: u64, caller: Caller, account: AccountIndex, reply: Reply) {
        let (deadline_ms, change_number) = (now_ms + REPLY_TIMEOUT_MS, self.change_count);
        self.replies.push_back(PendingReply { deadline_ms, change_number, caller, account, reply });
    }

    pub fn pop_due_reply(&mut self, now_ms: u64) -> Option<(Caller, Reply)> {
        let copied_count = matches!(self.stage, Stage::Idle).then_some(self.written_change_count);
        (self.replies)
            .pop_front_if(|reply| reply.deadline_ms <= now_ms || Some(reply.change_number) <= copied_count)
            .map(|pending| (pending.caller, pending.reply))
    }

    /// Continues from a later disk's `version`, and replaces each waiting reply by that of its account's present settings.
    pub fn adopt_version(&mut self, version: u64, create_reply: impl Fn(AccountIndex, &Reply) -> Reply) {
        (self.version, self.change_count) = (version, self.change_count + 1);
        for pending in &mut self.replies {
            (pending.reply, pending.change_number) =
                (create_reply(pending.account, &pending.reply), self.change_count);
        }
    }

    /// Ends the first read, or a write that `is_copied`. For a write, returns the number of its last change.
    pub fn finish_stage(
        &mut self,
        is_copied: impl FnOnce() -> bool,
        has_settings: impl FnOnce() -> bool,
    ) -> Option<u64> {
        match self.stage {
            Stage::Reading => {
                // Each start writes again, since the latest write may have reached no quorum.
                self.change_count += u64::from(self.version > 0 || has_settings());
                self.stage = Stage::Idle;
                None
            }
            Stage::Writing if is_copied() => {
                self.stage = Stage::Idle;
                Some(self.written_change_count)
            }
            _ => None,
        }
    }

    pub fn is_write_due(&self) -> bool {
        matches!(self.stage, Stage::Idle) && self.written_change_count < self.change_count
    }

    /// Returns the version to write, which the caller must also log. `epoch_version` is of this process's epoch, which a
    /// quorum has.
    pub fn start_write(&mut self, epoch_version: u64) -> u64 {
        self.version = epoch_version.max(self.version + 1);
        (self.stage, self.written_change_count) = (Stage::Writing, self.change_count);
        self.version
    }
}
