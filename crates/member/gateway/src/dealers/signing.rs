//! Signs responses and fundings in rounds, one for each entry of the log.
//!
//! Quotes, declines and timeouts share the rounds, so the time of a response does not show its kind.

use std::sync::Arc;

use vireo_market::{QuoteFunding, UnsignedResponse, sign_responses};
use vireo_prover::{AccountKeys, Funding, FundingDraft, create_funded_quotes};
use vireo_wallet::GroupId;

use crate::quote_records::{AnswerRecord, QuoteKey, SignedMessage};

pub(super) enum UnsignedMessage {
    Response(UnsignedResponse),
    FundedQuote { record: Arc<AnswerRecord>, inputs: Vec<GroupId>, funding: Funding, memo_salt: [u8; 16] },
    Shortfall,
}

pub(super) type SigningTask = (QuoteKey, Arc<AccountKeys>, UnsignedMessage);

#[derive(Default)]
pub(super) struct SigningRounds {
    tasks: Vec<SigningTask>,
    /// The number of tasks in jobs that have not completed.
    running_count: usize,
    /// Whether the next round must not wait for the log's interval.
    pub is_urgent: bool,
}

impl SigningRounds {
    pub fn push_task(&mut self, task: SigningTask) {
        self.tasks.push(task);
    }

    /// Returns when the next round starts, if the log takes its next entry at `next_entry_ms`.
    pub fn get_due_time_ms(&self, next_entry_ms: u64) -> Option<u64> {
        (!self.tasks.is_empty() && self.running_count == 0).then_some(if self.is_urgent {
            0
        } else {
            next_entry_ms
        })
    }

    pub fn start_round(&mut self) -> Vec<SigningTask> {
        (self.running_count, self.is_urgent) = (self.tasks.len(), false);
        std::mem::take(&mut self.tasks)
    }

    pub fn finish_tasks(&mut self, task_count: usize) {
        self.running_count -= task_count;
    }
}

pub(super) fn sign_messages(tasks: Vec<SigningTask>) -> Vec<(QuoteKey, SignedMessage)> {
    let (mut responses, mut fundings, mut signed) = (Vec::new(), Vec::new(), Vec::with_capacity(tasks.len()));
    let (signers, messages): (Vec<_>, Vec<_>) =
        tasks.into_iter().map(|(key, keys, message)| ((key, keys), message)).unzip();
    let (mut response_keys, mut funded_records) = (Vec::new(), Vec::new());
    for ((key, keys), message) in signers.iter().zip(messages) {
        match message {
            UnsignedMessage::Response(response) => {
                response_keys.push(*key);
                responses.push((&keys.signing_key, key.0, response));
            }
            UnsignedMessage::FundedQuote { record, inputs, funding, memo_salt } => {
                funded_records.push(record);
                fundings.push(((*key, inputs), (&**keys, funding, memo_salt)));
            }
            UnsignedMessage::Shortfall => {
                let shortfall = QuoteFunding::sign_shortfall(&keys.signing_key, &key.0);
                signed.push((*key, SignedMessage::Funding(Vec::new(), shortfall)));
            }
        }
    }
    signed.extend(
        response_keys.into_iter().zip(sign_responses(responses).into_iter().map(SignedMessage::Response)),
    );
    let (funded_keys, parts): (Vec<_>, Vec<_>) = fundings.into_iter().unzip();
    let drafts = parts.into_iter().zip(&funded_records).map(|((keys, funding, memo_salt), record)| {
        let quote = record.response.as_quote().expect("only a quote is awarded");
        let expiry_ms = quote.get_funding_expiry_ms(&record.request.authorization.body);
        FundingDraft { keys, order_digest: record.order_digest, quote, funding, expiry_ms, memo_salt }
    });
    for ((key, inputs), funded) in funded_keys.into_iter().zip(create_funded_quotes(drafts.collect())) {
        signed.push((key, SignedMessage::Funding(inputs, QuoteFunding::Funded(Box::new(funded)))));
    }
    signed
}
