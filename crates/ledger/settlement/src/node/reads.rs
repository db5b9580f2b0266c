//! The threads that answer reads from the store, and park long polls until the next certificate.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use vireo_crypto::PublicKey;
use vireo_protocol::{
    rpc::{LedgerResponse, Query, ReadRequest, ReadResult},
    wire::Envelope,
};

use super::{Shared, Threads, fair_queue::FairQueue};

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
            Query::State { keys } => size_of_val(&keys[..]),
            Query::Blocks { .. } => 0,
        }
    }

    pub fn send_result(&self, shared: &Shared, result: ReadResult) {
        let response = LedgerResponse::Read { request_id: self.request.request_id, result };
        shared.endpoint.send(Envelope::new(self.reader, &response));
    }
}

/// Reads of whole blocks are large, and unknown keys are unlimited in number, so neither may delay the receipts of
/// a known reader.
#[derive(Clone)]
pub(super) struct ReadServices {
    known_records: ReadService,
    known_blocks: ReadService,
    unknown: ReadService,
}

impl ReadServices {
    pub fn start(threads: &Threads, shared: &Arc<Shared>) -> anyhow::Result<Self> {
        Ok(Self {
            known_records: ReadService::start(threads, "read-records", shared.clone())?,
            known_blocks: ReadService::start(threads, "read-blocks", shared.clone())?,
            unknown: ReadService::start(threads, "read-unknown", shared.clone())?,
        })
    }

    pub fn submit(&self, read: Read, is_known_reader: bool) {
        let service = match read.request.query {
            _ if !is_known_reader => &self.unknown,
            Query::Blocks { .. } => &self.known_blocks,
            Query::Records { .. } | Query::State { .. } => &self.known_records,
        };
        let max_wait = Duration::from_millis(read.request.max_wait_ms.into()).min(MAX_WAIT);
        queue_read(&service.shared, &service.queue, Instant::now() + max_wait, read);
        service.wake_thread();
    }

    pub fn notify_certified(&self) {
        [&self.known_records, &self.known_blocks, &self.unknown]
            .into_iter()
            .for_each(ReadService::wake_thread);
    }
}

/// Each read with the end of its wait. A page of old records costs far more than a poll, so readers
/// get equal time: otherwise one member could keep every watcher from seeing a false claim.
type ReadQueue = Arc<Mutex<FairQueue<(Instant, Read)>>>;

fn queue_read(shared: &Shared, queue: &ReadQueue, deadline: Instant, read: Read) {
    let (reader, byte_count) = (read.reader, read.count_bytes());
    let result = queue.lock().push_item(reader, (deadline, read), byte_count);
    if let Err((_, read)) = result {
        read.send_result(shared, ReadResult::Unavailable);
    }
}

#[derive(Clone)]
struct ReadService {
    shared: Arc<Shared>,
    queue: ReadQueue,
    wake_sender: mpsc::SyncSender<()>,
}

impl ReadService {
    fn start(threads: &Threads, name: &'static str, shared: Arc<Shared>) -> anyhow::Result<Self> {
        let ((wake_sender, wake_receiver), queue) = (mpsc::sync_channel(1), ReadQueue::default());
        let (reads, counts) = Default::default();
        let parked_reads =
            ParkedReads { shared: shared.clone(), queue: queue.clone(), reads, counts, byte_count: 0 };
        threads.spawn(name, move || parked_reads.run(&wake_receiver))?;
        Ok(Self { shared, queue, wake_sender })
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
}

impl ParkedReads {
    fn run(mut self, wake_receiver: &mpsc::Receiver<()>) -> anyhow::Result<()> {
        let mut checked_height = 0;
        loop {
            let certified_height = self.shared.get_certified_height();
            if certified_height > checked_height {
                checked_height = certified_height;
                self.counts.clear();
                self.byte_count = 0;
                for (deadline, read) in self.reads.drain(..) {
                    queue_read(&self.shared, &self.queue, deadline, read);
                }
            }
            self.answer_timed_out();
            let next_read = self.queue.lock().pop_item();
            if let Some((deadline, read)) = next_read {
                let (reader, start) = (read.reader, Instant::now());
                self.answer_or_park(deadline, read)?;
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

    fn answer_or_park(&mut self, deadline: Instant, read: Read) -> anyhow::Result<()> {
        if self.shared.get_certified_height() >= read.request.min_height
            && let Some(result) = self.shared.store_reader.answer_query(&read.request.query)?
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
            let result = match read.request.query {
                _ if self.shared.get_certified_height() < read.request.min_height => ReadResult::Unavailable,
                Query::Records { with_counts: false, .. } => {
                    ReadResult::Records { blocks: Vec::new(), counts: None }
                }
                Query::Blocks { .. } => ReadResult::Blocks(Vec::new()),
                Query::Records { with_counts: true, .. } | Query::State { .. } => ReadResult::Unavailable,
            };
            read.send_result(&self.shared, result);
        }
    }
}
