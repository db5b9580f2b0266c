//! When a defender's jobs start, and how many claims each takes.
//!
//! A claim's evidence costs the network about a tenth of its trade, so a window of claims that are defended at once
//! would stop all trading for seconds. A burst is therefore spread evenly up to a target time early in the response
//! window, and from that time on it is proved without a pause. The schedule never waits for the ledger, so a network
//! that is too slow for it always has evidence queued, and loses no time. See `journal/challenge-bursts.md`.

use vireo_protocol::{
    Parameters,
    limits::{DECISION_QUORUM, MAX_EVIDENCE_PER_BATCH},
};

/// The target time as a share of the response window, without CPU pressure.
const MIN_TARGET_PERCENT: u64 = 10;
/// The same at the full pressure. It precedes the 43% at which the next node takes a claim.
const MAX_TARGET_PERCENT: u64 = 33;
/// A smaller job would mostly pay the fixed costs of a submission.
const MIN_CLAIMS_PER_JOB: usize = 32;
/// A shorter queue waits for a whole interval, so that a steady flow of challenges makes few submissions.
const LONG_QUEUE_CLAIMS: usize = 128;
/// A queue of more jobs of the steady size is a burst.
const MAX_STEADY_JOBS: usize = 4;

/// The claims that a node has taken and not started to prove.
#[derive(Clone, Copy)]
pub(super) struct Backlog {
    pub claim_count: usize,
    /// The earliest response deadline.
    pub deadline_ms: u64,
    /// The claims that the venue has made in somewhat more than a challenge window.
    pub witness_count: usize,
}

#[derive(Clone, Copy)]
struct StartedJob {
    local_ms: u64,
    ledger_time_ms: u64,
    claim_count: usize,
    is_burst_unfinished: bool,
}

pub(super) struct Pacer {
    pub cpu_pressure_percent: u64,
    /// The longest time between two jobs while claims are queued.
    interval_ms: u64,
    response_window_ms: u64,
    challenge_window_ms: u64,
    last_job: Option<StartedJob>,
}

impl Pacer {
    pub fn new(parameters: &Parameters, interval_ms: u64) -> Self {
        Self {
            cpu_pressure_percent: 0,
            interval_ms,
            response_window_ms: parameters.response_window_ms,
            challenge_window_ms: parameters.challenge_window_ms,
            last_job: None,
        }
    }

    /// Returns one interval's share of `count` claims that are spread over `period_ms`.
    fn compute_share(&self, count: usize, period_ms: u64) -> usize {
        (count as u64 * self.interval_ms).div_ceil(period_ms.max(1)) as usize
    }

    /// Returns the claims for each interval with which five nodes keep up if every claim of the venue is challenged.
    fn compute_steady_job_size(&self, backlog: Backlog) -> usize {
        (self.compute_share(backlog.witness_count, self.challenge_window_ms) / DECISION_QUORUM)
            .max(MIN_CLAIMS_PER_JOB)
    }

    /// Returns the time from `ledger_time_ms` to the target of `backlog`.
    ///
    /// Only a burst has any. Spreading a steady flow would save no CPU time, and delay the claims that were challenged late.
    fn compute_slack_ms(&self, ledger_time_ms: u64, backlog: Backlog) -> u64 {
        if !self.last_job.is_some_and(|job| job.is_burst_unfinished)
            && backlog.claim_count <= MAX_STEADY_JOBS * self.compute_steady_job_size(backlog)
        {
            return 0;
        }
        let target_percent =
            MIN_TARGET_PERCENT + (MAX_TARGET_PERCENT - MIN_TARGET_PERCENT) * self.cpu_pressure_percent / 100;
        backlog
            .deadline_ms
            .saturating_sub(ledger_time_ms + self.response_window_ms * (100 - target_percent) / 100)
    }

    /// Returns the local time of the next job. The last job has its claims' share of the slack, up to one interval.
    pub fn compute_start_ms(&self, backlog: Backlog) -> u64 {
        let Some(job) = self.last_job else { return 0 };
        if backlog.claim_count < LONG_QUEUE_CLAIMS {
            return job.local_ms + self.interval_ms;
        }
        let slack_ms = self.compute_slack_ms(job.ledger_time_ms, backlog);
        let share_ms = slack_ms * job.claim_count as u64 / (job.claim_count + backlog.claim_count) as u64;
        job.local_ms + share_ms.min(self.interval_ms)
    }

    /// Returns the most claims of a job that starts at `ledger_time_ms`: one interval's share of `backlog`.
    pub fn compute_job_size(&self, ledger_time_ms: u64, backlog: Backlog) -> usize {
        self.compute_share(backlog.claim_count, self.compute_slack_ms(ledger_time_ms, backlog))
            .max(self.compute_steady_job_size(backlog))
            .min(MAX_EVIDENCE_PER_BATCH)
    }

    /// Records a job that has taken `claim_count` claims of `backlog`.
    pub fn record_job(&mut self, local_ms: u64, ledger_time_ms: u64, backlog: Backlog, claim_count: usize) {
        let is_burst_unfinished =
            claim_count < backlog.claim_count && self.compute_slack_ms(ledger_time_ms, backlog) > 0;
        self.last_job = Some(StartedJob { local_ms, ledger_time_ms, claim_count, is_burst_unfinished });
    }
}
