//! Holds the calls that reach a successor before it has caught up, so that their callers need not poll for that moment.

use super::GatewayCore;
use crate::{
    api::{ApiError, Call, ErrorCode},
    context::Caller,
};

/// The time since the start at which the held calls get [`ErrorCode::Unavailable`], as in a halt.
const HOLD_TIMEOUT_MS: u64 = 1_000;
/// Further calls get that error at once.
const MAX_EARLY_CALLS: usize = 16_384;

impl GatewayCore {
    fn is_holding_calls(&self) -> bool {
        self.context.is_takeover && self.context.complete.is_none() && self.context.now_ms < HOLD_TIMEOUT_MS
    }

    pub(super) fn execute_or_hold_call(&mut self, caller: Caller, call: Call) {
        // A held setting could replace the value of a later call.
        let can_hold = self.is_holding_calls()
            && self.early_calls.len() < MAX_EARLY_CALLS
            && call.get_setting().is_none();
        match (can_hold.then(|| call.clone()), self.authorize_and_execute(caller, call).transpose()) {
            (Some(call), Some(Err(ApiError { code: ErrorCode::Unavailable, .. }))) => {
                self.early_calls.push((caller, call))
            }
            (_, Some(result)) => self.context.send_reply(caller, result),
            (_, None) => {}
        }
    }

    /// Handles the held calls in their order of arrival, if that is due. No later call may precede them.
    pub(super) fn release_early_calls(&mut self) {
        if !self.is_holding_calls() {
            for (caller, call) in std::mem::take(&mut self.early_calls) {
                self.handle_call(caller, call);
            }
        }
    }

    pub(super) fn get_early_call_deadline_ms(&self) -> Option<u64> {
        (!self.early_calls.is_empty()).then_some(HOLD_TIMEOUT_MS)
    }
}
