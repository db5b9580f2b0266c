//! The final failures, as a ring of pages. A failure is reported as final only once a quorum has its page.
//!
//! One page is written at a time, and each process first writes the latest page again. So a write that reached only a
//! few nodes is either completed or replaced before the gateway answers anything.
//!
//! The latest page is written at a fixed interval and size, whether or not it has changed. A settlement node therefore
//! sees only when a page has filled, and when the first one has outgrown its initial size.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::PublicKey;
use vireo_runtime::{REGISTER_COUNT, get_max_register_bytes};

use super::{CONTROLS_INDEX, Replicas, client::TAG_BYTES};
use crate::{
    api::FailedOrder,
    context::{Context, SyncAction, count_bytes},
    finished::Fingerprint,
};

/// A write starts at each multiple of this on the local clock, and directly after one that has filled its page.
const WRITE_INTERVAL_MS: u64 = 1_000;
/// A process that replaces this one reports no final failure before the expiry of an attempt that is signed this long
/// after the start of a completed write.
pub(crate) const EXCLUSIVE_DURATION_MS: u64 = 8_000;
/// A page is full once less than this remains, which is more than the largest failure.
const PAGE_RESERVE_BYTES: usize = 256;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct FinalFailure {
    pub client: PublicKey,
    pub order: FailedOrder,
    pub fingerprint: Fingerprint,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Page {
    number: u64,
    /// The highest version of a page that a gateway's log was known to have synced before this write.
    synced_version: u64,
    /// Whether this page and the earlier ones include the failures that the log had before the first page.
    is_backfilled: bool,
    failures: Vec<FinalFailure>,
}

impl Page {
    fn get_index(&self) -> u16 {
        CONTROLS_INDEX + 1 + (self.number % u64::from(REGISTER_COUNT - 1)) as u16
    }

    fn count_free_bytes(&self) -> usize {
        (get_max_register_bytes(self.get_index()) - TAG_BYTES - PAGE_RESERVE_BYTES)
            .saturating_sub(count_bytes(self))
    }
}

#[derive(Default)]
pub(crate) struct FailureReplicas {
    page: Page,
    /// That of `page`.
    version: u64,
    /// The gateway has applied the failures of every page up to this version.
    pub(super) applied_version: u64,
    /// Whether a page has shown that the log lacks synced entries, while requests from before the start may be open.
    pub is_log_outdated: bool,
    /// The local time by which any earlier process had stopped. A standby can start before that.
    pub takeover_ms: u64,
    /// The [`Page::synced_version`] of the next write.
    synced_version: u64,
    /// Whether this process has completed a write.
    pub(super) is_restored: bool,
    /// The local time until which this process knows every final failure. It is `None` once that has passed.
    exclusive_until_ms: Option<u64>,
    /// Whether another process may have reported final failures whose copies are lost.
    pub may_lack_failures: bool,
    is_writing: bool,
    write_started_ms: u64,
    next_write_ms: u64,
    /// The failures that no page has yet.
    queue: VecDeque<FinalFailure>,
    /// The failures that are final once `page` is replicated.
    written_failures: Vec<FinalFailure>,
    /// The highest tag of each client's failures in this process.
    last_tags: BTreeMap<PublicKey, u64>,
}

impl FailureReplicas {
    /// Applies a [`SyncAction::ConfirmPage`].
    pub fn confirm_page(&mut self, version: u64) {
        self.synced_version = self.synced_version.max(version);
    }

    /// Returns whether no other process can have reported a final failure that this one lacks.
    pub fn is_exclusive(&self, now_ms: u64) -> bool {
        Some(now_ms) < self.exclusive_until_ms
    }

    pub(super) fn get_next_deadline_ms(&self) -> Option<u64> {
        (self.is_restored && !self.is_writing).then_some(self.next_write_ms)
    }
}

impl Context {
    /// Starts to replicate `failure`, whose tag is raised above the client's earlier ones.
    pub fn queue_failure(&mut self, mut failure: FinalFailure) {
        let replicas = &mut self.replicas.failures;
        let last_tag = replicas.last_tags.entry(failure.client).or_default();
        *last_tag = failure.order.tag.max(self.failures.get_highest_tag(&failure.client).max(*last_tag) + 1);
        failure.order.tag = *last_tag;
        replicas.queue.push_back(failure);
    }

    /// Passes each failure that a quorum has stored to `apply_failure`, oldest first, also those of other disks.
    pub fn replicate_failures(&mut self, mut apply_failure: impl FnMut(&mut Self, FinalFailure)) {
        let Some(ledger_time_ms) = self.ledger.get_header().map(|header| header.ledger_time_ms) else {
            return;
        };
        let Replicas { client, failures: replicas, .. } = &mut self.replicas;
        if replicas.exclusive_until_ms.take_if(|until_ms| *until_ms <= self.now_ms).is_some() {
            client.invalidate_versions();
        }
        if !client.check_read_quorum() {
            replicas.next_write_ms = (self.now_ms + 1).next_multiple_of(WRITE_INTERVAL_MS);
            return;
        }
        let has_adopted_pages = self.adopt_pages();
        let replicas = &mut self.replicas.failures;
        if replicas.is_writing
            && !has_adopted_pages
            && self.replicas.client.is_replicated(replicas.page.get_index())
        {
            let until_ms = replicas.write_started_ms + EXCLUSIVE_DURATION_MS;
            let is_recent = self.now_ms < until_ms;
            if is_recent || !replicas.is_restored {
                let was_exclusive = replicas.exclusive_until_ms.replace(until_ms).is_some();
                replicas.may_lack_failures |=
                    self.replicas.client.take_excess_loss() && !was_exclusive && replicas.is_restored;
            }
            (replicas.is_writing, replicas.is_restored) = (false, true);
            replicas.applied_version = replicas.version;
            replicas.next_write_ms = if is_recent && replicas.page.count_free_bytes() > 0 {
                (self.now_ms + 1).next_multiple_of(WRITE_INTERVAL_MS)
            } else {
                self.now_ms
            };
            for failure in std::mem::take(&mut replicas.written_failures) {
                apply_failure(self, failure);
            }
            self.log.append_change(self.replicas.create_log_record());
            self.log.run_after_sync(SyncAction::ConfirmPage(self.replicas.failures.version));
        }
        let replicas = &self.replicas.failures;
        let is_first_write = !(replicas.is_restored || replicas.is_writing);
        if has_adopted_pages || is_first_write {
            let previous_version = replicas.version.max(replicas.applied_version);
            if is_first_write && !replicas.page.is_backfilled {
                self.queue_logged_failures();
            }
            self.write_page(self.replicas.client.create_epoch(ledger_time_ms, previous_version));
        } else if replicas.get_next_deadline_ms().is_some_and(|due_ms| due_ms <= self.now_ms) {
            self.fill_page();
            self.write_page(self.replicas.failures.version + 1);
        }
    }

    /// Queues the failures of an earlier release, or those whose pages the nodes have lost.
    fn queue_logged_failures(&mut self) {
        let failures = self.failures.list_entries().into_iter().filter_map(|(client, order)| {
            let finished = self.finished.get(&order.nullifier)?;
            let fingerprint = finished.fingerprint.filter(|_| finished.outcome.get_sequences().is_none())?;
            Some(FinalFailure { client, order: order.clone(), fingerprint })
        });
        self.replicas.failures.queue.extend(failures);
    }

    /// Continues from the latest page of another process, and returns whether there is one.
    fn adopt_pages(&mut self) -> bool {
        let replicas = &mut self.replicas.failures;
        let min_version = replicas.applied_version.max(replicas.version + 1);
        let pages = self.replicas.client.take_fetched_values::<Page>(CONTROLS_INDEX + 1.., min_version);
        let Some(last_number) = pages.last().map(|(.., page)| page.number) else { return false };
        // A page with a higher number and a lower version never reached a quorum.
        for (_, version, page) in pages.into_iter().filter(|(.., page)| page.number <= last_number) {
            for failure in &page.failures {
                let last_tag = replicas.last_tags.entry(failure.client).or_default();
                // The tags of an earlier release's disk need not be in the order of the copies.
                if failure.order.tag > self.failures.get_highest_tag(&failure.client).max(*last_tag)
                    || self.finished.get(&failure.order.nullifier).is_none()
                {
                    *last_tag = failure.order.tag.max(*last_tag);
                    replicas.written_failures.push(failure.clone());
                }
            }
            replicas.version = version;
            if page.synced_version > replicas.applied_version {
                // Only the holder of the lease can read a register.
                (replicas.is_log_outdated, replicas.takeover_ms) = (true, self.now_ms);
            }
            replicas.confirm_page(page.synced_version);
            if (page.number, page.failures.len()) >= (replicas.page.number, replicas.page.failures.len()) {
                replicas.page = page;
            }
        }
        true
    }

    fn fill_page(&mut self) {
        let FailureReplicas { page, queue, written_failures, .. } = &mut self.replicas.failures;
        if page.count_free_bytes() == 0 {
            (page.number, page.failures) = (page.number + 1, Vec::new());
        }
        let mut free_bytes = page.count_free_bytes();
        while let Some(failure) = queue.pop_front_if(|_| free_bytes > 0) {
            free_bytes = free_bytes.saturating_sub(count_bytes(&failure));
            page.failures.push(failure.clone());
            written_failures.push(failure);
        }
        page.is_backfilled |= queue.is_empty();
    }

    fn write_page(&mut self, version: u64) {
        let (client, replicas) = (&mut self.replicas.client, &mut self.replicas.failures);
        replicas.page.synced_version = replicas.synced_version;
        client.write_value(replicas.page.get_index(), version, &replicas.page);
        (replicas.version, replicas.is_writing, replicas.write_started_ms) = (version, true, self.now_ms);
    }
}
