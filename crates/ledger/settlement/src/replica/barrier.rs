//! Keeps execution inside one epoch.
//!
//! Consensus runs ahead of execution, so it may finalize blocks after the one that ends the epoch. Those are never
//! executed: the next committee starts from the epoch's last block, and proposes their submissions again.
//!
//! A block that can end the epoch is executed, and therefore signed, only once its parent is certified here. Its
//! certificate thus shows that 6 correct nodes can serve the whole epoch, which no later committee could certify.

use std::sync::Arc;

use vireo_ledger_rules::VerifiedSubmission;
use vireo_protocol::{Epoch, Header};

pub(super) struct Barrier {
    epoch: u32,
    /// Nothing executes until this height is certified. It is `u64::MAX` once the epoch has ended.
    required_height: u64,
}

impl Barrier {
    pub fn new(epoch: &Epoch) -> Self {
        Self { epoch: epoch.number, required_height: epoch.get_base_height() }
    }

    /// Takes a header that the store holds or is about to apply.
    pub fn observe_header(&mut self, header: &Header) {
        if header.get_next_epoch() > self.epoch {
            self.required_height = u64::MAX;
        }
    }

    /// Returns whether the finalized block at `height` may execute now. If so, the caller must execute it.
    pub fn admit_block(
        &mut self,
        height: u64,
        submissions: &[Arc<VerifiedSubmission>],
        certified_height: u64,
    ) -> bool {
        let can_end_epoch = submissions.iter().any(|submission| submission.can_end_epoch());
        if certified_height < self.required_height || (can_end_epoch && certified_height + 1 < height) {
            return false;
        }
        if can_end_epoch {
            self.required_height = height;
        }
        true
    }
}
