//! The final failures, as a ring of pages. A failure is reported as final only once a quorum has its page.
//!
//! One page is written at a time, and each process first writes the latest page again. So a write that reached only a
//! few nodes is either completed or replaced before the gateway answers anything.
//!
//! At a fixed interval, the next of a few small registers gets a delta of a fixed size, whether or not an order has
//! failed. A settlement node therefore sees only when a page or a delta has filled, since the whole page is then written.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::PublicKey;
use vireo_protocol::Nullifier;

use super::{
    CONTROLS_INDEX, Copies, DELTA_COUNT, FIRST_DELTA_INDEX, PAGE_COUNT,
    client::{DELTA_BYTES, PAGE_BYTES, TAG_BYTES, VERSIONS_PER_PAGE, compute_page_version},
    filter::{FailureFilter, Shard},
};
use crate::{
    api::FailedOrder,
    context::{Context, count_bytes},
    failures::TagAliases,
    finished::{Fingerprint, Finished, Outcome, create_key},
    log::LogRecord,
};

/// A write starts at each multiple of this on the local clock, and directly after one that has filled its page.
const WRITE_INTERVAL_MS: u64 = 1_000;
/// A process that replaces this one reports no final failure before the expiry of an attempt that is signed this long
/// after the start of a completed write.
pub(crate) const EXCLUSIVE_DURATION_MS: u64 = 8_000;
/// This much ledger time after its catch-up, a process starts a second epoch. It follows those of all earlier processes, even one
/// whose only write has reached no node that this process can read.
const SECOND_EPOCH_DELAY_MS: u64 = 1_000;
/// A page is full once less than this remains, which is more than the largest failure with its alias.
const PAGE_RESERVE_BYTES: usize = 288;
/// A backfill copies at most this many failures, which is all that an earlier release has kept with their ids.
const MAX_BACKFILLED_FAILURES: usize = 1 << 18;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct FinalFailure {
    pub client: PublicKey,
    pub order: FailedOrder,
    pub fingerprint: Fingerprint,
}

/// A delta has the same form.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Page {
    number: u64,
    /// Stored by earlier releases, and never read.
    reserved_version: u64,
    /// Whether this page and the earlier ones include the failures that the log had before the first page.
    is_backfilled: bool,
    failures: Vec<FinalFailure>,
    /// Stored by earlier releases, and never read.
    reserved_times_ms: [u64; 2],
    /// Those of `failures`. They are stored after the shard, so a delta has none.
    #[borsh(skip)]
    tag_aliases: TagAliases,
}

impl Page {
    /// Returns its position in the ring.
    fn get_position(&self) -> u16 {
        (self.number % u64::from(PAGE_COUNT)) as u16
    }

    fn get_index(&self) -> u16 {
        CONTROLS_INDEX + 1 + self.get_position()
    }

    fn count_free_bytes(&self) -> usize {
        (PAGE_BYTES - TAG_BYTES - PAGE_RESERVE_BYTES).saturating_sub(count_bytes(&(self, &self.tag_aliases)))
    }
}

/// Serves the clients in turn, so that one client's backlog does not delay another's failure.
#[derive(Default)]
struct FailureQueue {
    failures: BTreeMap<PublicKey, VecDeque<FinalFailure>>,
    /// The keys of `failures`.
    clients: VecDeque<PublicKey>,
    failure_count: usize,
}

impl FailureQueue {
    fn push_failure(&mut self, failure: FinalFailure) {
        let failures = self.failures.entry(failure.client).or_default();
        self.clients.extend(failures.is_empty().then_some(failure.client));
        failures.push_back(failure);
        self.failure_count += 1;
    }

    fn pop_failure(&mut self) -> Option<FinalFailure> {
        let client = self.clients.pop_front()?;
        let failures = self.failures.get_mut(&client).expect("each queued client has failures");
        let failure = failures.pop_front();
        self.failure_count -= 1;
        if failures.is_empty() {
            self.failures.remove(&client);
        } else {
            self.clients.push_back(client);
        }
        failure
    }

    fn is_empty(&self) -> bool {
        self.clients.is_empty()
    }
}

#[derive(Default)]
pub(crate) struct FailureCopies {
    /// It includes the failures of `deltas`.
    page: Page,
    deltas: [Vec<FinalFailure>; DELTA_COUNT],
    /// That of the latest write.
    version: u64,
    written_index: u16,
    /// Whether the log has failures that no quorum has stored yet.
    pub(super) is_backfilling: bool,
    /// The backfill lasts at least until the page with this number.
    min_backfilled_number: u64,
    /// The gateway has applied the failures of every page up to this version.
    pub(super) applied_version: u64,
    /// Whether this process has completed a write.
    pub(super) is_restored: bool,
    /// The local time until which this process knows every final failure. It is `None` once that has passed.
    exclusive_until_ms: Option<u64>,
    /// The ledger times at the starts of the current write, and of the latest one that made this process exclusive.
    write_ledger_time_ms: u64,
    exclusive_ledger_time_ms: u64,
    /// The ledger time since which another process may have run whose copies are lost. `Orders` clears it.
    pub copies_lost_since_ms: Option<u64>,
    filter: FailureFilter,
    /// Whether the ring may have overwritten pages that this disk has never read, so that only `filter` has their failures.
    pub(super) lacks_overwritten_pages: bool,
    /// The ledger time from which the second epoch is due. It is `u64::MAX` once that has started.
    second_epoch_ms: Option<u64>,
    is_writing: bool,
    write_started_ms: u64,
    next_write_ms: u64,
    /// The failures that no page has yet.
    queue: FailureQueue,
    /// The failures that are final once `page` is copied.
    written_failures: Vec<FinalFailure>,
    /// The highest tag of each client's failures in this process.
    last_tags: BTreeMap<PublicKey, u64>,
}

impl FailureCopies {
    /// Returns whether no other process can have reported a final failure that this one lacks.
    pub fn is_exclusive(&self, now_ms: u64) -> bool {
        Some(now_ms) < self.exclusive_until_ms && self.copies_lost_since_ms.is_none()
    }

    /// Returns whether an order that the disk does not know may have finally failed on another one.
    pub fn may_have_failed(&self, compute_nullifier: impl FnOnce() -> Nullifier) -> bool {
        self.lacks_overwritten_pages && self.filter.is_key_likely_contained(create_key(&compute_nullifier()))
    }

    fn needs_new_page(&self) -> bool {
        self.page.count_free_bytes() == 0 || self.page.number < self.min_backfilled_number
    }

    pub(super) fn get_next_deadline_ms(&self) -> Option<u64> {
        (self.is_restored && !self.is_writing).then_some(self.next_write_ms)
    }
}

impl Context {
    /// Starts to copy `failure`, whose tag is raised above the client's earlier ones.
    pub fn queue_failure(&mut self, mut failure: FinalFailure) {
        let copies = &mut self.copies.failures;
        let last_tag = copies.last_tags.entry(failure.client).or_default();
        *last_tag = failure.order.tag.max(self.failures.get_highest_tag(&failure.client).max(*last_tag) + 1);
        failure.order.tag = *last_tag;
        copies.queue.push_failure(failure);
    }

    /// Passes each failure that a quorum has stored to `apply_failure`, oldest first, also those of other disks.
    pub fn copy_failures(&mut self, mut apply_failure: impl FnMut(&mut Self, FinalFailure)) {
        let Some(ledger_time_ms) = self.ledger.get_header().map(|header| header.ledger_time_ms) else {
            return;
        };
        let Copies { client, failures: copies, .. } = &mut self.copies;
        if let Some(complete) = self.complete {
            copies.second_epoch_ms.get_or_insert(complete.ledger_time_ms + SECOND_EPOCH_DELAY_MS);
        }
        if copies.exclusive_until_ms.take_if(|until_ms| *until_ms <= self.now_ms).is_some() {
            client.invalidate_versions();
        }
        // No ledger event is applied before the first write, so the gateway has a wall time once it has caught up.
        if !client.check_read_quorum() || self.clock.get_time_ms(self.now_ms).is_none() {
            copies.next_write_ms = (self.now_ms + 1).next_multiple_of(WRITE_INTERVAL_MS);
            return;
        }
        let is_first_write = !(copies.is_restored || copies.is_writing);
        let pages = self.take_fetched_pages();
        let has_adopted_pages = !pages.is_empty();
        let copied_failures = pages.iter().flat_map(|(_, page)| &page.failures);
        let copied_nullifiers = copied_failures.map(|failure| failure.order.nullifier).collect();
        let copied_aliases = pages.iter().flat_map(|(_, page)| page.tag_aliases.clone()).collect();
        if has_adopted_pages {
            // Another process has run since this one's start, and may have reserved credit.
            if self.copies.is_restored() {
                self.credit.recovery = crate::credit::Recovery::Unknown;
            }
            self.adopt_aliases(&copied_aliases);
            self.adopt_pages(pages);
        }
        let copies = &mut self.copies.failures;
        if copies.is_writing && !has_adopted_pages && self.copies.client.is_copied(copies.written_index) {
            let until_ms = copies.write_started_ms + EXCLUSIVE_DURATION_MS;
            let is_recent = self.now_ms < until_ms;
            if is_recent || !copies.is_restored {
                let was_exclusive = copies.exclusive_until_ms.replace(until_ms).is_some();
                if self.copies.client.take_excess_loss() && !was_exclusive && copies.is_restored {
                    copies.copies_lost_since_ms.get_or_insert(copies.exclusive_ledger_time_ms);
                }
                copies.exclusive_ledger_time_ms = copies.write_ledger_time_ms;
            }
            // A start reads the latest page with all its deltas, so an empty delta needs no commit.
            let is_empty_delta = copies.written_index >= FIRST_DELTA_INDEX
                && copies.written_failures.is_empty()
                && !copies.is_backfilling;
            (copies.is_writing, copies.is_restored) = (false, true);
            copies.applied_version = copies.version;
            copies.is_backfilling &= !copies.page.is_backfilled;
            copies.next_write_ms = if is_recent && !copies.needs_new_page() {
                (self.now_ms + 1).next_multiple_of(WRITE_INTERVAL_MS)
            } else {
                self.now_ms
            };
            for failure in std::mem::take(&mut copies.written_failures) {
                self.copies.failures.filter.insert_key(create_key(&failure.order.nullifier));
                apply_failure(self, failure);
            }
            if !is_empty_delta {
                self.log.append_change(self.copies.create_log_record());
                self.log.request_sync();
            }
        }
        let copies = &self.copies.failures;
        if has_adopted_pages || is_first_write {
            let previous_version = copies.version.max(copies.applied_version);
            // A standby's pages say nothing of this disk. In a full ring, old failures would replace later ones.
            let is_new_disk = copies.applied_version == 0 && copies.page.number < PAGE_COUNT.into();
            if is_first_write && (is_new_disk || !copies.page.is_backfilled) {
                self.queue_logged_failures(&copied_nullifiers, &copied_aliases);
            }
            self.write_page(self.copies.client.create_epoch(ledger_time_ms, previous_version));
        } else if copies.get_next_deadline_ms().is_some_and(|due_ms| due_ms <= self.now_ms) {
            if copies.second_epoch_ms.is_some_and(|due_ms| due_ms <= ledger_time_ms)
                && copies.is_exclusive(self.now_ms)
            {
                // Like the first write, it adds no failure, since the next process's first one may not outrank it.
                self.write_page(self.copies.client.create_epoch(ledger_time_ms, copies.version));
                self.copies.failures.second_epoch_ms = Some(u64::MAX);
            } else {
                self.write_queued_failures();
            }
        }
    }

    /// Queues the log's failures that are not among `copied_nullifiers`: those of an earlier release, or those whose pages
    /// the nodes have lost. It also queues those whose aliases have no copy. The filter must have only the fetched shards.
    fn queue_logged_failures(
        &mut self,
        copied_nullifiers: &BTreeSet<Nullifier>,
        copied_aliases: &TagAliases,
    ) {
        let copies = &mut self.copies.failures;
        let mut copied_keys = BTreeSet::from_iter(copied_nullifiers.iter().map(create_key));
        for (client, order) in self.failures.list_latest_failures(&self.history, MAX_BACKFILLED_FAILURES) {
            let lacks_alias = self.failures.tag_aliases.get(&(client, order.tag)).is_some_and(|&alias| {
                [order.tag, alias].into_iter().all(|tag| !copied_aliases.contains_key(&(client, tag)))
            });
            if (lacks_alias || !copied_nullifiers.contains(&order.nullifier))
                && let Some(Finished { fingerprint: Some(fingerprint), outcome: Outcome::Failed(_) }) =
                    self.history.get_finished(&order.nullifier)
            {
                copied_keys.insert(create_key(&order.nullifier));
                copies.queue.push_failure(FinalFailure { client, order, fingerprint });
            }
        }
        // Only the filter can have a failure that gets no copy, and another disk consults it only once the ring
        // has wrapped. A disk that has read only the latest pages cannot tell which shards lack it.
        if copies.applied_version == 0 {
            let first_number = copies.page.number.max(1);
            let find_last_number = |key| {
                let is_stored = copies.filter.may_contain_key(key);
                let number = if is_stored { 0 } else { FailureFilter::find_page_number(key, first_number) };
                number.max(PAGE_COUNT.into())
            };
            let evicted_keys =
                self.history.list_failure_keys(0..=u16::MAX).filter(|key| !copied_keys.contains(key));
            copies.min_backfilled_number = evicted_keys.map(find_last_number).max().unwrap_or(0);
        }
        copies.is_backfilling =
            !copies.queue.is_empty() || copies.min_backfilled_number >= copies.page.number.max(1);
        copies.page.is_backfilled = !copies.is_backfilling;
    }

    /// Returns the pages that other processes have written since this disk's latest, with their versions, oldest first.
    fn take_fetched_pages(&mut self) -> Vec<(u64, Page)> {
        let Copies { client, failures: copies, .. } = &mut self.copies;
        let min_version = compute_page_version(copies.applied_version).max(copies.version + 1);
        let values = client.take_fetched_values::<(Page, Shard, TagAliases)>(
            CONTROLS_INDEX + 1..super::CREDIT_INDEX,
            min_version,
        );
        let mut pages = Vec::<(u64, Page)>::new();
        for (index, version, (content, shard, tag_aliases)) in values {
            if index < FIRST_DELTA_INDEX {
                copies.filter.merge_shard(content.get_position(), &shard);
                pages.push((version, Page { tag_aliases, ..content }));
            } else if let Some((page_version, page)) = pages.last_mut()
                && compute_page_version(*page_version) == compute_page_version(version)
            {
                page.failures.extend(content.failures);
                page.failures.sort_by_key(|failure| failure.order.tag);
                (*page_version, page.is_backfilled) = (version, content.is_backfilled);
            }
        }
        let list_numbers = || pages.iter().map(|(_, page)| page.number);
        let page_count = list_numbers().max().zip(list_numbers().min()).map_or(0, |(max, min)| max - min + 1);
        copies.lacks_overwritten_pages |= page_count >= PAGE_COUNT.into();
        let last_number = pages.last().map_or(0, |(_, page)| page.number);
        // A page with a higher number and a lower version never reached a quorum.
        pages.retain(|(_, page)| page.number <= last_number);
        pages
    }

    /// Logs those of `aliases` that the disk lacks.
    fn adopt_aliases(&mut self, aliases: &TagAliases) {
        let mut has_new_alias = false;
        for (&(client, tag), &alias) in aliases {
            has_new_alias |= self.failures.insert_alias(client, tag, alias);
        }
        if has_new_alias {
            self.log.append_change(LogRecord::TagsAliased(self.failures.tag_aliases.clone()));
        }
    }

    /// Continues from the last of `pages`.
    fn adopt_pages(&mut self, pages: Vec<(u64, Page)>) {
        let copies = &mut self.copies.failures;
        for (version, page) in pages {
            for failure in &page.failures {
                let last_tag = copies.last_tags.entry(failure.client).or_default();
                // The tags of an earlier release's disk need not be in the order of the copies.
                if failure.order.tag > self.failures.get_highest_tag(&failure.client).max(*last_tag)
                    || self.history.get_finished(&failure.order.nullifier).is_none()
                {
                    *last_tag = failure.order.tag.max(*last_tag);
                    copies.written_failures.push(failure.clone());
                }
            }
            copies.version = version;
            if (page.number, page.failures.len()) >= (copies.page.number, copies.page.failures.len()) {
                copies.page = page;
            }
        }
        // A backfill can follow a standby's later failures.
        copies.written_failures.sort_by_key(|failure| failure.order.tag);
    }

    /// Adds queued failures to the page, and writes them as a delta if they fit.
    fn write_queued_failures(&mut self) {
        let is_new_page = self.copies.failures.needs_new_page();
        let FailureCopies { page, deltas, version, queue, written_failures, min_backfilled_number, .. } =
            &mut self.copies.failures;
        if is_new_page {
            (page.number, page.failures, page.tag_aliases) = (page.number + 1, Vec::new(), TagAliases::new());
        }
        let alias_count = page.tag_aliases.len();
        let (version, mut free_bytes) = (*version + 1, page.count_free_bytes());
        let delta_index = (version % DELTA_COUNT as u64) as usize;
        // The queue is spread over the backfill's pages, so that a later failure is final only once all are written.
        let later_page_count = min_backfilled_number.saturating_sub(page.number) as usize;
        let deferred_count = queue.failure_count - queue.failure_count / (later_page_count + 1);
        while free_bytes > 0
            && queue.failure_count > deferred_count
            && let Some(failure) = queue.pop_failure()
        {
            free_bytes = free_bytes.saturating_sub(count_bytes(&failure));
            if let Some(entry) = self.failures.tag_aliases.get_key_value(&(failure.client, failure.order.tag))
            {
                free_bytes = free_bytes.saturating_sub(count_bytes(&entry));
                page.tag_aliases.insert(*entry.0, *entry.1);
            }
            page.failures.push(failure.clone());
            deltas[delta_index].push(failure.clone());
            written_failures.push(failure);
        }
        page.is_backfilled |= queue.is_empty() && later_page_count == 0;
        let delta = Page { failures: deltas[delta_index].clone(), tag_aliases: TagAliases::new(), ..*page };
        if is_new_page
            || free_bytes == 0
            || page.tag_aliases.len() > alias_count
            || count_bytes(&delta) + TAG_BYTES > DELTA_BYTES
            || version.is_multiple_of(VERSIONS_PER_PAGE)
        {
            self.write_page(version.next_multiple_of(VERSIONS_PER_PAGE));
        } else {
            self.start_write(FIRST_DELTA_INDEX + delta_index as u16, version, delta);
        }
    }

    fn write_page(&mut self, version: u64) {
        let copies = &mut self.copies.failures;
        copies.deltas = Default::default();
        let page = copies.page.clone();
        self.start_write(page.get_index(), version, page);
    }

    fn start_write(&mut self, index: u16, version: u64, content: Page) {
        let Copies { client, failures: copies, .. } = &mut self.copies;
        // No failure precedes the first page, so it has a shard only if aliases follow.
        if index < FIRST_DELTA_INDEX && (content.number > 0 || !content.tag_aliases.is_empty()) {
            let position = content.get_position();
            self.history.list_failure_keys(position..=position).for_each(|key| copies.filter.insert_key(key));
            let shard = copies.filter.get_shard(position);
            client.write_value(index, version, &(&content, shard, &content.tag_aliases));
        } else {
            client.write_value(index, version, &content);
        }
        (copies.version, copies.written_index) = (version, index);
        (copies.is_writing, copies.write_started_ms) = (true, self.now_ms);
        copies.write_ledger_time_ms = self.ledger.get_header().map_or(0, |header| header.ledger_time_ms);
    }
}
