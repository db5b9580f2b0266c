//! The threads that answer reads from the store, and park long polls until the next certificate.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    time::{Duration, Instant},
};

use vireo_crypto::PublicKey;
use vireo_protocol::{
    rpc::{LedgerResponse, Query, ReadRequest, ReadResult},
    wire::Envelope,
};

use super::{Shared, Threads};

const MAX_QUEUED_REQUESTS: usize = 1024;
const MAX_PARKED_PER_READER: usize = 16;
const MAX_PARKED_READS: usize = 4096;
const MAX_WAIT: Duration = Duration::from_secs(30);

pub(super) struct Read {
    pub reader: PublicKey,
    pub request: ReadRequest,
}

impl Read {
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
        if let Err(mpsc::TrySendError::Full(Some(read))) = service.sender.try_send(Some(read)) {
            read.send_result(&service.shared, ReadResult::Unavailable);
        }
    }

    pub fn notify_certified(&self) {
        for service in [&self.known_records, &self.known_blocks, &self.unknown] {
            // If the queue is full the thread is awake, and it checks the height after every request.
            let _ = service.sender.try_send(None);
        }
    }
}

#[derive(Clone)]
struct ReadService {
    shared: Arc<Shared>,
    /// `None` only wakes the thread.
    sender: mpsc::SyncSender<Option<Read>>,
}

impl ReadService {
    fn start(threads: &Threads, name: &'static str, shared: Arc<Shared>) -> anyhow::Result<Self> {
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_REQUESTS);
        let parked_reads = ParkedReads { shared: shared.clone(), reads: Vec::new(), counts: HashMap::new() };
        threads.spawn(name, move || parked_reads.run(&receiver))?;
        Ok(Self { shared, sender })
    }
}

struct ParkedReads {
    shared: Arc<Shared>,
    /// Ordered by deadline.
    reads: Vec<(Instant, Read)>,
    counts: HashMap<PublicKey, usize>,
}

impl ParkedReads {
    fn run(mut self, receiver: &mpsc::Receiver<Option<Read>>) -> anyhow::Result<()> {
        let mut checked_height = 0;
        loop {
            let message = match self.reads.first() {
                Some((deadline, _)) => {
                    receiver.recv_timeout(deadline.saturating_duration_since(Instant::now()))
                }
                None => receiver.recv().map_err(RecvTimeoutError::from),
            };
            let certified_height = self.shared.get_certified_height();
            if certified_height > checked_height {
                checked_height = certified_height;
                self.counts.clear();
                for (deadline, read) in std::mem::take(&mut self.reads) {
                    self.answer_or_park(deadline, read)?;
                }
            }
            match message {
                Ok(Some(read)) => {
                    let max_wait = Duration::from_millis(read.request.max_wait_ms.into()).min(MAX_WAIT);
                    self.answer_or_park(Instant::now() + max_wait, read)?;
                }
                Ok(None) | Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
            self.answer_timed_out();
        }
    }

    fn answer_or_park(&mut self, deadline: Instant, read: Read) -> anyhow::Result<()> {
        if self.shared.get_certified_height() >= read.request.min_height
            && let Some(result) = self.shared.store_reader.answer_query(&read.request.query)?
        {
            read.send_result(&self.shared, result);
        } else if self.counts.get(&read.reader) == Some(&MAX_PARKED_PER_READER)
            || self.reads.len() == MAX_PARKED_READS
        {
            read.send_result(&self.shared, ReadResult::Unavailable);
        } else {
            *self.counts.entry(read.reader).or_default() += 1;
            let index = self.reads.partition_point(|(other_deadline, _)| *other_deadline <= deadline);
            self.reads.insert(index, (deadline, read));
        }
        Ok(())
    }

    fn answer_timed_out(&mut self) {
        let now = Instant::now();
        let timed_out_count = self.reads.partition_point(|(deadline, _)| *deadline <= now);
        for (_, read) in self.reads.drain(..timed_out_count) {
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
