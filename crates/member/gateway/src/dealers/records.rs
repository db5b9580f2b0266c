//! Logs each signed response and funding, sends it once it is synced, and restores it after a restart.

use std::{cmp::Reverse, sync::Arc};

use vireo_market::{QuoteFunding, Response, UnsignedResponse, timing::EXPIRY_TOLERANCE_MS};

use super::{
    Dealers,
    funding::Ending,
    open_quotes::{OpenQuote, QuoteTimes},
    quote_state::{QuoteAction, QuoteEvent, Stage},
    signing::sign_messages,
};
use crate::{
    accounts::AccountIndex,
    api::{DeclineReason, OrderAlias, QuoteState, Reply},
    context::{Completed, Context, SyncAction},
    log::LogRecord,
    quote_records::{
        AnswerRecord, DealerCompletion, FundingRecord, QuoteKey, QuoteRecord, RequestId, SignedMessage,
    },
};

const MAX_MESSAGES_PER_JOB: usize = 128;

impl Dealers {
    pub(super) fn spawn_signing_jobs(&mut self, context: &mut Context) {
        let due_ms = self.signing_rounds.get_due_time_ms(context.log.get_next_entry_ms());
        if due_ms.is_some_and(|due_ms| due_ms <= context.now_ms) {
            context.log.reserve_entry(context.now_ms, context.cpu_pressure);
            context.spawn_jobs(&mut self.signing_rounds.start_round(), MAX_MESSAGES_PER_JOB, |tasks, _| {
                Completed::Dealer(DealerCompletion::Signed(sign_messages(tasks)))
            });
        }
    }

    pub fn handle_completion(&mut self, context: &mut Context, completion: DealerCompletion) {
        match completion {
            DealerCompletion::Verified(results) => self.handle_verified_requests(context, results),
            DealerCompletion::Signed(messages) => {
                self.signing_rounds.finish_tasks(messages.len());
                let log_message = |(key, message)| {
                    let record = self.create_record(context, key, message)?;
                    context.log.append_change(LogRecord::Quote(record));
                    Some(key)
                };
                let keys = messages.into_iter().filter_map(log_message).collect();
                // The round has already waited for the log's interval.
                context.log.run_after_urgent_sync(SyncAction::ConfirmQuotes(keys));
            }
        }
    }

    /// Returns `None` if the request has ended while `message` was being signed.
    fn create_record(
        &mut self,
        context: &Context,
        key: QuoteKey,
        message: SignedMessage,
    ) -> Option<QuoteRecord> {
        let (open, (order_digest, dealer)) = (self.quotes.get_mut(&key)?, key);
        let account = &context.accounts[dealer];
        match (open.get_stage(), message) {
            (Stage::Responding, SignedMessage::Response(mut response)) => {
                let mut answer = open.unsigned_answer.take()?;
                // No new quote may leave after the reply to the kill switch.
                if answer.state == QuoteState::Sent && account.controls.is_kill_switch_on {
                    let decline =
                        UnsignedResponse::Decline { award_deadline_ms: open.times.award_deadline_ms };
                    response = decline.sign(&account.keys.signing_key, order_digest);
                    answer.state = QuoteState::Declined(DeclineReason::KillSwitch);
                }
                let (request, request_id) = (open.request.clone(), open.request_id);
                let record = Arc::new(AnswerRecord { order_digest, request, request_id, answer, response });
                Some(QuoteRecord::Answered(open.answered.insert(record).clone()))
            }
            (Stage::Funding, SignedMessage::Funding(inputs, funding)) => {
                let record = Arc::new(FundingRecord {
                    order_digest,
                    dealer: account.keys.get_account(),
                    inputs,
                    funding,
                });
                self.funding_record_count += 1;
                open.funding_sequence = self.funding_record_count;
                Some(QuoteRecord::Funded(open.funded.insert(record).clone()))
            }
            _ => None,
        }
    }

    /// Logs the funding of `key` again, so that a restart finds it to be the latest with its notes.
    pub(super) fn log_renewal(&mut self, context: &mut Context, key: QuoteKey) {
        if let Some(open) = self.quotes.get_mut(&key).filter(|open| open.get_stage() == Stage::Funded)
            && let Some(record) = open.funded.clone()
        {
            self.funding_record_count += 1;
            open.funding_sequence = self.funding_record_count;
            context.log.append_change(LogRecord::Quote(QuoteRecord::Funded(record)));
            context.log.request_sync();
        }
    }

    /// Sends the responses and fundings of `keys`, which are now synced.
    pub fn confirm_quotes(&mut self, context: &mut Context, keys: Vec<QuoteKey>) {
        for key in keys {
            let Some(open) = self.quotes.get_mut(&key) else { continue };
            match open.apply_event(create_sync_event(open)) {
                QuoteAction::SendResponse => self.publish_response(context, key),
                QuoteAction::SendFunding => {
                    if let Some(id) = open.reservation {
                        self.reservations.record_departure(context.now_ms, id);
                    }
                    open.awarders.clone().into_iter().for_each(|member| self.send_funding(key, member))
                }
                _ => {}
            }
        }
    }

    fn publish_response(&mut self, context: &mut Context, key: QuoteKey) {
        self.quotes.schedule_outcome(key);
        let open = &mut self.quotes[&key];
        let state = open.get_answer().expect("a synced response has an answer").state;
        open.callers.drain(..).for_each(|caller| context.send_reply(caller, Ok(Reply::Quote(state))));
        match (open.request_id, state) {
            (RequestId::Shown(_), QuoteState::Declined(DeclineReason::KillSwitch)) => {
                self.report_state(context, key, state, Vec::new())
            }
            (RequestId::AcceptedPrice(request_id), QuoteState::Declined(_)) => {
                self.prices.decline_acceptance(context, request_id, state)
            }
            _ => {}
        }
        for requester in self.quotes[&key].requesters.clone() {
            self.send_response(context, key, requester);
        }
    }

    /// Returns the records from which [`Self::restore_record`] rebuilds every answered request.
    pub fn list_records(&self) -> Vec<QuoteRecord> {
        let (mut records, mut open_fundings) = (Vec::with_capacity(self.quotes.len()), Vec::new());
        for key in self.quotes.list_keys(|_, open| open.answered.is_some()) {
            let open = &self.quotes[&key];
            let answered = open.answered.clone().expect("the request is answered");
            let closure =
                QuoteRecord::Closed { order_digest: key.0, dealer: *answered.response.get_dealer() };
            records.push(QuoteRecord::Answered(answered));
            if open.get_stage().is_closed() {
                records.extend(open.funded.clone().map(QuoteRecord::Funded).into_iter().chain([closure]));
            } else {
                open_fundings.extend(open.funded.clone().map(|record| (open.funding_sequence, record)));
            }
        }
        open_fundings.sort_unstable_by_key(|(sequence, _)| *sequence);
        records.extend(open_fundings.into_iter().map(|(_, record)| QuoteRecord::Funded(record)));
        records
    }

    /// Applies a record of the log, before the gateway reads the ledger.
    pub fn restore_record(&mut self, context: &Context, record: QuoteRecord) {
        let (order_digest, dealer) = match &record {
            QuoteRecord::Answered(answered) => (answered.order_digest, answered.response.get_dealer()),
            QuoteRecord::Funded(funded) => (funded.order_digest, &funded.dealer),
            QuoteRecord::Closed { order_digest, dealer } => (*order_digest, dealer),
        };
        let Some(dealer) = context.accounts.find_account(dealer) else { return };
        match (record, self.quotes.get_mut(&(order_digest, dealer))) {
            // The previous replica has reported its outcome.
            (QuoteRecord::Answered(answered), _)
                if answered.request.authorization.body.expiry_ms.saturating_add(EXPIRY_TOLERANCE_MS)
                    < self.start_time_ms => {}
            (QuoteRecord::Answered(answered), _) => self.insert_answered(context, dealer, answered),
            (QuoteRecord::Funded(funded), Some(open)) => {
                self.funding_record_count += 1;
                (open.funded, open.funding_sequence) = (Some(funded), self.funding_record_count);
                open.apply_event(QuoteEvent::Award);
                open.apply_event(QuoteEvent::Allocation);
                open.apply_event(create_sync_event(open));
            }
            (QuoteRecord::Closed { .. }, Some(open)) => _ = open.apply_event(QuoteEvent::OtherTrade),
            (_, None) => {}
        }
    }

    /// Adds a request whose response an earlier process has signed.
    pub(super) fn insert_answered(
        &mut self,
        context: &Context,
        dealer: AccountIndex,
        record: Arc<AnswerRecord>,
    ) {
        let (key, order) = ((record.order_digest, dealer), &record.request.authorization.body);
        let times = QuoteTimes {
            received_ms: None,
            max_expiry_ms: order.expiry_ms,
            award_deadline_ms: Response::get_award_deadline_ms(&record.response).unwrap_or(0),
            local_award_deadline_ms: u64::MAX,
        };
        let order_alias = OrderAlias::derive(&context.accounts[dealer].keys.viewing_key, order);
        let mut open = OpenQuote::new(record.request.clone(), order_alias, times);
        (open.request_id, open.answered) = (record.request_id, Some(record));
        self.absence_timers.restored_dealers.insert(dealer);
        open.apply_event(QuoteEvent::Answer);
        open.apply_event(create_sync_event(&open));
        self.quotes.insert(key, open);
        self.quotes.schedule_outcome(key);
    }

    /// Holds the notes or the credit of each restored funding again. The wallets must have caught up.
    ///
    /// The log records no release, so the latest funding with a note gets it.
    pub(super) fn restore_reservations(&mut self, context: &mut Context) {
        let mut keys = self.quotes.list_keys(|_, open| open.get_stage() == Stage::Funded);
        keys.sort_by_cached_key(|key| Reverse(self.quotes[key].funding_sequence));
        for key in keys {
            if self.quotes[&key].get_order().is_netted {
                self.restore_credit(context, key);
                continue;
            }
            let funded = self.quotes[&key].funded.clone().expect("a funded quote has a record");
            // No member is known, and a restored hold counts against none.
            let (award, related_ids) =
                self.create_award_terms(key, funded.dealer, self.quotes[&key].get_order().venues[0]);
            let id = self.reservations.restore_notes(
                &mut context.accounts,
                context.now_ms,
                award,
                funded.inputs.clone(),
                related_ids,
            );
            self.quotes[&key].reservation = Some(id);
        }
    }

    pub(super) fn release_notes(&mut self, context: &mut Context, key: QuoteKey, ending: Ending) {
        self.end_credit_hold(context, key, ending);
        if let Some(id) = self.quotes[&key].reservation.take() {
            self.reservations.release_notes(&mut context.accounts, id, key.0, ending);
        }
    }
}

/// Returns the event for the sync of the latest record of `open`.
fn create_sync_event(open: &OpenQuote) -> QuoteEvent {
    match &open.funded {
        Some(record) => {
            QuoteEvent::FundingSynced { is_shortfall: matches!(record.funding, QuoteFunding::Shortfall(_)) }
        }
        None => QuoteEvent::ResponseSynced { is_quote: open.get_quote().is_some() },
    }
}
