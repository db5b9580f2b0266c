//! Logs each answered price request of a client, and restores it after a restart.

use std::{collections::BTreeSet, sync::Arc};

use super::{AskedDealer, OwnRequest, PriceRequests, RETENTION_MS};
use crate::{
    accounts::AccountIndex,
    context::Context,
    log::{AnsweredPriceRequest, DealerAnswer, LogRecord, PriceRecord},
};

impl OwnRequest {
    /// Logs the request, which has just had its last answer, if it has a price.
    pub(super) fn log_answers(&mut self, context: &mut Context, account: AccountIndex) {
        if self.dealers.keys().all(|id| self.find_offer(id).is_none()) {
            return;
        }
        let wall_time_ms = context.get_wall_time_ms();
        let answers = self.dealers.iter().map(|(id, dealer)| DealerAnswer {
            dealer: id.clone(),
            account: dealer.account,
            answer: dealer.answer.clone(),
            wall_expiry_ms: wall_time_ms
                + dealer.local_expiry_ms.saturating_sub(context.now_ms).min(RETENTION_MS),
        });
        let record = Arc::new(AnsweredPriceRequest {
            client: context.accounts[account].keys.get_account(),
            order: self.order.clone(),
            request: self.request.clone(),
            answers: answers.collect(),
            wall_removal_ms: wall_time_ms + RETENTION_MS,
        });
        context
            .log
            .append_change(LogRecord::Price(PriceRecord::Answered(self.record.insert(record).clone())));
    }
}

impl PriceRequests {
    pub fn list_records(&self) -> impl Iterator<Item = PriceRecord> {
        let records = self.requests.values().filter_map(|own| own.record.as_ref());
        self.restored_records.iter().chain(records).cloned().map(PriceRecord::Answered)
    }

    /// Applies a [`PriceRecord::Answered`].
    pub fn restore_record(&mut self, record: Arc<AnsweredPriceRequest>) {
        self.restored_records.push(record);
    }

    /// Gives each restored request the rest of its time. The gateway must have caught up.
    pub fn resume_requests(&mut self, context: &Context) {
        // An order id can be asked for again once it is forgotten, so the latest record counts.
        for record in std::mem::take(&mut self.restored_records).into_iter().rev() {
            let Some(account) = context.accounts.find_account(&record.client) else { continue };
            let key = (account, record.request.tag_digest);
            let due_ms =
                context.convert_to_local_ms(record.wall_removal_ms).min(context.now_ms + RETENTION_MS);
            if due_ms == context.now_ms || self.requests.contains_key(&key) {
                continue;
            }
            let dealers = record.answers.iter().map(|stored| {
                let dealer = AskedDealer {
                    account: stored.account,
                    answer: stored.answer.clone(),
                    pending_until_ms: None,
                    timeout_ms: 0,
                    local_expiry_ms: context.convert_to_local_ms(stored.wall_expiry_ms),
                };
                (stored.dealer.clone(), dealer)
            });
            let own = OwnRequest {
                order: record.order.clone(),
                request: record.request.clone(),
                dealers: dealers.collect(),
                relays: None,
                used_relays: Vec::new(),
                callers: BTreeSet::new(),
                due_ms: Some(due_ms),
                timeout_ms: 0,
                record: Some(record),
            };
            self.requests.insert(key, own);
            self.timers.insert((due_ms, key));
        }
    }
}
