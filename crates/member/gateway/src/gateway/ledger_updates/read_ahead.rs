//! Keeps the watcher current while the wallets wait for a market update, which may never arrive.
//!
//! The watcher needs no market. It gets each receipt, which is then discarded, so memory does not grow with the wait.
//! Once the update arrives, the streams restart from the wallets' positions.

use vireo_ledger_client::LedgerUpdate;

use crate::gateway::GatewayCore;

impl GatewayCore {
    /// Must directly precede the application of queued updates, since it removes those that the wallets cannot apply.
    pub(super) fn advance_read_ahead(&mut self) {
        let is_waiting = self.is_waiting_for_update();
        let Self { context, watcher, ledger_updates, .. } = self;
        if !is_waiting && !watcher.is_reading_ahead {
            return;
        }
        ledger_updates.retain(|update| {
            match update {
                LedgerUpdate::Receipt { receipt, .. } => watcher.observe_event(receipt.get_event()),
                LedgerUpdate::Complete(_) => watcher.resume_checks(),
                LedgerUpdate::Withheld { .. } => {}
                LedgerUpdate::Configuration(_)
                | LedgerUpdate::Submission { .. }
                | LedgerUpdate::Read { .. } => return true,
            }
            watcher.is_reading_ahead = true;
            false
        });
        if !is_waiting {
            watcher.is_reading_ahead = false;
            watcher.suspend_checks();
            for account in context.accounts.iter() {
                context
                    .ledger
                    .follow_account(&account.keys.signing_key, account.get_wallet().get_event_count());
            }
            context.ledger.request_audit(context.now_ms);
        }
    }
}
