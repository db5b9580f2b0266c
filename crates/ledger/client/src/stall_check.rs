//! Decides when a client asks every node for its changes.
//!
//! After a recovery that has discarded the client's header or one of its changes, no node can answer its reads, so no
//! header tells it of that recovery. Only the changes do.

/// The interval between requests while no new header arrives.
const REQUEST_INTERVAL_MS: u64 = 2_000;

pub(crate) struct StallCheck {
    pub due_ms: u64,
    /// The client's height at the previous check, or `None` if the next check counts as progress.
    height: Option<u64>,
    /// Within this time a client of a running ledger verifies a new header.
    timeout_ms: u64,
}

impl StallCheck {
    /// A client that `has_changes` asks at once, since a discarded replacement may still verify the new history's headers.
    pub fn new(audit_interval_ms: u64, has_changes: bool) -> Self {
        Self {
            due_ms: 0,
            height: has_changes.then_some(0),
            timeout_ms: audit_interval_ms + REQUEST_INTERVAL_MS,
        }
    }

    /// Returns whether to ask now, given the `height` of the highest header that the client has verified.
    pub fn advance(&mut self, now_ms: u64, height: u64) -> bool {
        if now_ms < self.due_ms {
            return false;
        }
        let is_stalled = self.height.replace(height) == Some(height);
        self.due_ms = now_ms + if is_stalled { REQUEST_INTERVAL_MS } else { self.timeout_ms };
        is_stalled
    }
}
