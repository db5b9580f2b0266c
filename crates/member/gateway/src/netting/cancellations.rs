//! The calls that propose, accept or reject a cancellation. They are not logged: a caller gets its reply only once the
//! ledger shows the effect, and repeats the call until then.

use std::collections::BTreeMap;

use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::{Nullifier, SetKind};
use vireo_wallet::{Book, BookedObligation};

use super::{
    account_view::AccountView,
    batch::{Batch, Eligibility, Environment, PlannedSet},
    reports::{find_obligation, find_proposal, get_obligation},
    responses::{DUE_CANCELLATION_LIFETIME_MS, can_await_answer},
};
use crate::{
    api::{ApiError, CancellationAction, ErrorCode, ObligationState, Reply},
    context::{CallResult, Caller},
};

const MAX_REQUESTS_PER_ACCOUNT: usize = 64;
const SCHEDULED_CANCELLATION_LIFETIME_MS: u32 = 86_400_000;
/// It exceeds the lifetime of the account's own set, for whose release a proposal may have to wait.
const REQUEST_TIMEOUT_MS: u64 = 90_000;

struct Request {
    nullifier: Nullifier,
    /// The counterparty and the digest of the obligation.
    key: (PublicKey, Digest),
    action: CancellationAction,
    deadline_ms: u64,
}

/// What a call still needs.
enum Progress {
    Submit(Batch),
    Wait,
    Reply,
}

fn find_progress(
    book: &Book,
    booked: &BookedObligation,
    action: CancellationAction,
    view: &mut AccountView,
) -> Progress {
    let proposal = find_proposal(book, booked).map(|(set_id, proposal)| (set_id, proposal.is_own));
    match (action, proposal, booked.set_id) {
        (CancellationAction::Reject, Some((set_id, false)), _) => {
            Progress::Submit(Batch::Release(vec![set_id]))
        }
        // The responses release a proposal that has ended, or that holds several obligations.
        (_, Some((set_id, _)), _)
            if !book.get_set(&set_id).is_some_and(|set| can_await_answer(book, set, view)) =>
        {
            Progress::Wait
        }
        (_, Some((set_id, false)), _) => Progress::Submit(Batch::Cancel(vec![set_id])),
        (CancellationAction::Accept | CancellationAction::Reject, ..) | (_, Some((_, true)), _) => {
            Progress::Reply
        }
        (_, None, Some(set_id)) if book.get_set(&set_id).is_some_and(|set| set.is_own()) => Progress::Wait,
        (_, None, Some(set_id)) => Progress::Submit(Batch::Release(vec![set_id])),
        (_, None, None) => {
            let is_scheduled = view.classify_obligation(booked) == Eligibility::Scheduled;
            Progress::Submit(Batch::Tender(vec![PlannedSet {
                kind: SetKind::Cancellation,
                counterparty: booked.counterparty,
                lifetime_ms: if is_scheduled {
                    SCHEDULED_CANCELLATION_LIFETIME_MS
                } else {
                    DUE_CANCELLATION_LIFETIME_MS
                },
                digests: vec![booked.reference.digest],
            }]))
        }
    }
}

/// Returns the reply to a call that needs no further submission.
fn create_reply(
    view: &mut AccountView,
    nullifier: &Nullifier,
    action: CancellationAction,
) -> Result<Reply, ApiError> {
    let status = get_obligation(view.context, view.account, nullifier)?;
    let cause = match (status.state, action) {
        (ObligationState::Cancelled(_), CancellationAction::Reject) => "is cancelled",
        (ObligationState::Settled(_), CancellationAction::Propose | CancellationAction::Accept) => {
            "has settled"
        }
        (ObligationState::Cancelled(_), _)
        | (_, CancellationAction::Propose | CancellationAction::Reject) => {
            return Ok(Reply::Obligation(status));
        }
        (_, CancellationAction::Accept) => "has no open proposal of its counterparty",
    };
    Err(ApiError::new(ErrorCode::Conflict, format!("obligation {nullifier} {cause}")))
}

/// One account's calls in progress.
#[derive(Default)]
pub(super) struct Cancellations(BTreeMap<Caller, Request>);

impl Cancellations {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_call(
        &mut self,
        book: &Book,
        view: &mut AccountView,
        caller: Caller,
        (nullifier, action): (Nullifier, CancellationAction),
    ) -> CallResult {
        let Some(booked) = find_obligation(book, &nullifier) else {
            return create_reply(view, &nullifier, action).map(Some);
        };
        if self.0.len() >= MAX_REQUESTS_PER_ACCOUNT && !self.0.contains_key(&caller) {
            let message = format!("the member has {MAX_REQUESTS_PER_ACCOUNT} cancellations in progress");
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        let (key, deadline_ms) =
            ((booked.counterparty, booked.reference.digest), view.time_ms + REQUEST_TIMEOUT_MS);
        self.0.entry(caller).or_insert(Request { nullifier, key, action, deadline_ms });
        Ok(None)
    }

    /// Answers the calls that have ended, and returns the batch that the first of the others needs.
    ///
    /// The account must have no submission in progress, whose effect could contradict an answer.
    pub fn advance(&mut self, book: &Book, view: &mut AccountView) -> Option<Batch> {
        let mut first_batch = None;
        self.0.retain(|caller, &mut Request { nullifier, key, action, deadline_ms }| {
            let booked = book.get_obligation(key.0, key.1);
            let result =
                match booked.map_or(Progress::Reply, |booked| find_progress(book, booked, action, view)) {
                    Progress::Reply => create_reply(view, &nullifier, action),
                    _ if action != CancellationAction::Reject
                        && let Err(error) = view.context.check_unfrozen(view.account, &key.0) =>
                    {
                        Err(error)
                    }
                    _ if deadline_ms <= view.time_ms => {
                        Err(ApiError::new(ErrorCode::Unavailable, "the ledger has not applied the call yet"))
                    }
                    Progress::Submit(batch) => {
                        first_batch.get_or_insert(batch);
                        return true;
                    }
                    Progress::Wait => return true,
                };
            view.context.send_reply(*caller, result);
            false
        });
        first_batch
    }
}
