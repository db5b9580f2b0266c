//! A thread that answers reads from the store, and parks long polls until the next certificate.

use std::{
    collections::HashMap,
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
/// The cap on the parked reads of unknown keys. The address book bounds the others.
const MAX_PARKED_UNKNOWN: usize = 512;
const MAX_WAIT: Duration = Duration::from_secs(30);

pub(super) struct Read {
    pub reader: PublicKey,
    pub is_known_reader: bool,
    pub request: ReadRequest,
}

impl Read {
    pub fn send_result(&self, shared: &Shared, result: ReadResult) {
        let response = LedgerResponse::Read { request_id: self.request.request_id, result };
        shared.endpoint.send(Envelope::new(self.reader, &response));
    }
}

#[derive(Clone)]
pub(super) struct ReadService {
    shared: Arc<Shared>,
    /// `None` only wakes the thread.
    sender: mpsc::SyncSender<Option<Read>>,
}

impl ReadService {
    pub fn start(threads: &Threads, name: &'static str, shared: Arc<Shared>) -> anyhow::Result<Self> {
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_REQUESTS);
        let parked_reads = ParkedReads {
            shared: shared.clone(),
            reads: Vec::new(),
            counts: HashMap::new(),
            unknown_count: 0,
        };
        threads.spawn(name, move || parked_reads.run(&receiver))?;
        Ok(Self { shared, sender })
    }

    pub fn submit(&self, read: Read) {
        if let Err(mpsc::TrySendError::Full(Some(read))) = self.sender.try_send(Some(read)) {
            read.send_result(&self.shared, ReadResult::Unavailable);
        }
    }

    pub fn notify_certified(&self) {
        // If the queue is full the thread is awake, and it checks the height after every request.
        let _ = self.sender.try_send(None);
    }
}

struct ParkedReads {
    shared: Arc<Shared>,
    /// Ordered by deadline.
    reads: Vec<(Instant, Read)>,
    counts: HashMap<PublicKey, usize>,
    unknown_count: usize,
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
                (self.counts, self.unknown_count) = Default::default();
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
            || (!read.is_known_reader && self.unknown_count == MAX_PARKED_UNKNOWN)
        {
            read.send_result(&self.shared, ReadResult::Unavailable);
        } else {
            *self.counts.entry(read.reader).or_default() += 1;
            self.unknown_count += usize::from(!read.is_known_reader);
            let index = self.reads.partition_point(|(other_deadline, _)| *other_deadline <= deadline);
            self.reads.insert(index, (deadline, read));
        }
        Ok(())
    }

    fn answer_timed_out(&mut self) {
        let now = Instant::now();
        let timed_out_count = self.reads.partition_point(|(deadline, _)| *deadline <= now);
        for (_, read) in self.reads.drain(..timed_out_count) {
            if self
                .counts
                .get_mut(&read.reader)
                .is_some_and(|count| std::mem::replace(count, *count - 1) == 1)
            {
                self.counts.remove(&read.reader);
            }
            self.unknown_count -= usize::from(!read.is_known_reader);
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
