//! The threads that answer reads from the store, and park long polls until the next certificate.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, RecvTimeoutError},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use vireo_crypto::PublicKey;
use vireo_ledger_access::HoldingAttestor;
use vireo_protocol::{
    rpc::{LedgerResponse, Query, ReadCapability, ReadRequest, ReadResult},
    wire::Envelope,
};

use super::{
    Shared, Threads,
    fair_queue::{FairQueue, QueueLimits},
};

const QUEUE_LIMITS: QueueLimits =
    QueueLimits { max_bytes_per_peer: 4 << 20, max_bytes: 256 << 20, min_charged_bytes: 32 << 10 };
const MAX_PARKED_PER_READER: usize = 16;
const MAX_PARKED_READS: usize = 4096;
const MAX_PARKED_BYTES: usize = 256 << 20;
const MAX_WAIT: Duration = Duration::from_secs(30);

pub(super) struct Read {
    pub reader: PublicKey,
    pub request: ReadRequest,
}

impl Read {
    fn count_bytes(&self) -> usize {
        match &self.request.query {
            Query::Records { cursors, .. } => size_of_val(&cursors[..]),
            Query::Holdings(query) => size_of_val(&query.notes[..]),
            Query::Notes(note_ids) => size_of_val(&note_ids[..]),
            Query::State { keys } => size_of_val(&keys[..]),
            Query::Confirm(assertion) => {
                size_of_val(&assertion.entries[..]) + size_of_val(&assertion.withheld[..])
            }
            Query::Blocks { .. } | Query::BlockPage { .. } | Query::Public(_) | Query::Locate(_) => 0,
        }
    }

    pub fn send_result(&self, shared: &Shared, result: ReadResult) {
        for response in LedgerResponse::list_read_responses(self.request.request_id, result) {
            shared.endpoint.send(Envelope::new(self.reader, &response));
        }
    }
}

/// Reads of whole blocks are large, and unknown keys are unlimited in number, so neither may delay the receipts of
/// a known reader.
#[derive(Clone)]
pub(super) struct ReadServices {
    known_records: ReadService,
    known_blocks: ReadService,
    /// One query can take seconds.
    holdings: ReadService,
    unknown: ReadService,
}

impl ReadServices {
    pub fn start(threads: &Threads, shared: &Arc<Shared>) -> anyhow::Result<Self> {
        Ok(Self {
            known_records: ReadService::start(threads, "read-records", shared.clone())?,
            known_blocks: ReadService::start(threads, "read-blocks", shared.clone())?,
            holdings: ReadService::start(threads, "read-holdings", shared.clone())?,
            unknown: ReadService::start(threads, "read-unknown", shared.clone())?,
        })
    }

    pub fn submit(&self, read: Read, is_known_reader: bool) {
        let service = match &read.request.query {
            Query::Holdings(_) => &self.holdings,
            _ if !is_known_reader => &self.unknown,
            Query::Blocks { .. } | Query::BlockPage { .. } | Query::Public(_) | Query::Locate(_) => {
                &self.known_blocks
            }
            Query::Confirm(assertion) if assertion.page.is_some() => &self.known_blocks,
            Query::Records { .. } | Query::State { .. } | Query::Confirm(_) | Query::Notes(_) => {
                &self.known_records
            }
        };
        let max_wait = Duration::from_millis(read.request.max_wait_ms.into()).min(MAX_WAIT);
        service.submit_job(Job::Read { deadline: Instant::now() + max_wait, read, is_permitted: false });
    }

    /// Queues `capabilities` ahead of the sender's next read of records.
    pub fn submit_capabilities(
        &self,
        reader: PublicKey,
        capabilities: Vec<ReadCapability>,
        is_known_reader: bool,
    ) {
        let service = if is_known_reader { &self.known_records } else { &self.unknown };
        service.submit_job(Job::Authorize { reader, capabilities });
    }

    pub fn notify_certified(&self) {
        [&self.known_records, &self.known_blocks, &self.holdings, &self.unknown]
            .into_iter()
            .filter(|service| service.has_parked_reads.load(Ordering::SeqCst))
            .for_each(ReadService::wake_thread);
    }
}

enum Job {
    Authorize {
        reader: PublicKey,
        capabilities: Vec<ReadCapability>,
    },
    /// `is_permitted` is set for a read that has been parked, and so has been checked before.
    Read {
        deadline: Instant,
        read: Read,
        is_permitted: bool,
    },
}

impl Job {
    fn get_reader(&self) -> PublicKey {
        let (Self::Authorize { reader, .. } | Self::Read { read: Read { reader, .. }, .. }) = self;
        *reader
    }
}

/// A page of old records costs far more than a poll, so readers get equal time: otherwise one member could keep
/// every watcher from seeing a false claim.
type ReadQueue = Arc<Mutex<FairQueue<Job>>>;

fn queue_job(shared: &Shared, queue: &ReadQueue, job: Job) {
    let byte_count = match &job {
        Job::Authorize { capabilities, .. } => size_of_val(&capabilities[..]),
        Job::Read { read, .. } => read.count_bytes(),
    };
    let refused_jobs = queue.lock().push_item(job.get_reader(), job, byte_count);
    for job in refused_jobs {
        if let Job::Read { read, .. } = job {
            read.send_result(shared, ReadResult::Unavailable);
        }
    }
}

#[derive(Clone)]
struct ReadService {
    shared: Arc<Shared>,
    queue: ReadQueue,
    wake_sender: mpsc::SyncSender<()>,
    has_parked_reads: Arc<AtomicBool>,
}

impl ReadService {
    fn start(threads: &Threads, name: &'static str, shared: Arc<Shared>) -> anyhow::Result<Self> {
        let ((wake_sender, wake_receiver), queue) =
            (mpsc::sync_channel(1), Arc::new(Mutex::new(FairQueue::new(QUEUE_LIMITS))));
        let (reads, counts, attestor) = Default::default();
        let parked_reads = ParkedReads {
            shared: shared.clone(),
            queue: queue.clone(),
            reads,
            counts,
            byte_count: 0,
            attestor,
        };
        let service = Self { shared, queue, wake_sender, has_parked_reads: Arc::default() };
        let has_parked_reads = service.has_parked_reads.clone();
        threads.spawn(name, move || parked_reads.run(&wake_receiver, &has_parked_reads))?;
        Ok(service)
    }

    fn submit_job(&self, job: Job) {
        queue_job(&self.shared, &self.queue, job);
        self.wake_thread();
    }

    fn wake_thread(&self) {
        // If the channel is full, the thread is about to wake anyway.
        let _ = self.wake_sender.try_send(());
    }
}

struct ParkedReads {
    shared: Arc<Shared>,
    queue: ReadQueue,
    /// Ordered by deadline.
    reads: Vec<(Instant, Read)>,
    counts: HashMap<PublicKey, usize>,
    byte_count: usize,
    attestor: HoldingAttestor,
}

impl ParkedReads {
    fn run(
        mut self,
        wake_receiver: &mpsc::Receiver<()>,
        has_parked_reads: &AtomicBool,
    ) -> anyhow::Result<()> {
        let mut checked_height = 0;
        loop {
            // This precedes the read of the height, so that a later certificate wakes the thread.
            has_parked_reads.store(!self.reads.is_empty(), Ordering::SeqCst);
            let certified_height = self.shared.get_certified_height();
            if certified_height > checked_height {
                checked_height = certified_height;
                self.counts.clear();
                self.byte_count = 0;
                for (deadline, read) in self.reads.drain(..) {
                    queue_job(&self.shared, &self.queue, Job::Read { deadline, read, is_permitted: true });
                }
            }
            self.answer_timed_out();
            let next_job = self.queue.lock().pop_item();
            if let Some(job) = next_job {
                let (reader, start) = (job.get_reader(), Instant::now());
                self.run_job(job)?;
                self.queue.lock().add_usage(reader, start.elapsed());
                continue;
            }
            let wakeup = match self.reads.first() {
                Some((deadline, _)) => {
                    wake_receiver.recv_timeout(deadline.saturating_duration_since(Instant::now()))
                }
                None => wake_receiver.recv().map_err(RecvTimeoutError::from),
            };
            if wakeup == Err(RecvTimeoutError::Disconnected) {
                return Ok(());
            }
        }
    }

    fn run_job(&mut self, job: Job) -> anyhow::Result<()> {
        let (shared, reader) = (self.shared.clone(), job.get_reader());
        // An account may get its first deposit after its capability, so each audit looks for a sponsor again.
        let may_have_sponsor = match job {
            Job::Authorize { capabilities, .. } => {
                shared.access.add_capabilities(&shared, reader, &capabilities);
                true
            }
            Job::Read { read, is_permitted: false, .. }
                if !shared.access.permits_query(&shared, &reader, &read.request.query) =>
            {
                read.send_result(&shared, ReadResult::Unauthorized);
                false
            }
            Job::Read { deadline, read, .. } => {
                let is_audit = matches!(read.request.query, Query::Records { with_counts: true, .. });
                self.answer_or_park(deadline, read)?;
                is_audit
            }
        };
        if may_have_sponsor && !shared.access.is_known(&shared, &reader) {
            shared.access.find_sponsor(&shared, reader)?;
        }
        Ok(())
    }

    fn answer_request(&mut self, request: &ReadRequest) -> anyhow::Result<Option<ReadResult>> {
        let Shared { store_reader, configuration, signing_key, .. } = &*self.shared;
        if let Some(held) = request.held_header {
            let Some(certificate) = store_reader.read_certificate(held.height)? else {
                return Ok(Some(ReadResult::Unavailable));
            };
            if certificate.header.compute_id(configuration.get_network_id()) != held {
                return Ok(Some(ReadResult::Fork(Arc::unwrap_or_clone(certificate))));
            }
        }
        Ok(match &request.query {
            Query::Holdings(query) => Some(self.attestor.attest_holdings(
                store_reader,
                configuration.get_network_id(),
                signing_key,
                query,
            )?),
            query => store_reader.answer_query(query)?,
        })
    }

    fn answer_or_park(&mut self, deadline: Instant, read: Read) -> anyhow::Result<()> {
        if self.shared.get_certified_height() >= read.request.min_height
            && let Some(result) = self.answer_request(&read.request)?
        {
            read.send_result(&self.shared, result);
        } else if self.counts.get(&read.reader) == Some(&MAX_PARKED_PER_READER)
            || self.reads.len() == MAX_PARKED_READS
            || self.byte_count + read.count_bytes() > MAX_PARKED_BYTES
        {
            read.send_result(&self.shared, ReadResult::Unavailable);
        } else {
            *self.counts.entry(read.reader).or_default() += 1;
            self.byte_count += read.count_bytes();
            let index = self.reads.partition_point(|(other_deadline, _)| *other_deadline <= deadline);
            self.reads.insert(index, (deadline, read));
        }
        Ok(())
    }

    fn answer_timed_out(&mut self) {
        let now = Instant::now();
        let timed_out_count = self.reads.partition_point(|(deadline, _)| *deadline <= now);
        for (_, read) in self.reads.drain(..timed_out_count) {
            self.byte_count -= read.count_bytes();
            if let Entry::Occupied(mut count) = self.counts.entry(read.reader) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
            let result = match self.shared.get_certified_height() < read.request.min_height {
                true => ReadResult::Unavailable,
                false => read.request.query.create_empty_result(),
            };
            read.send_result(&self.shared, result);
        }
    }
}
