//! Worker threads with two priorities.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use tokio::sync::mpsc::UnboundedSender;

use crate::{Job, Priority};

/// A rayon pool, so a job's parallel iterators run on the same threads. The core bounds its outstanding jobs.
pub(crate) struct Workers<C> {
    pool: ThreadPool,
    queues: Arc<Mutex<JobQueues<C>>>,
    completion_sender: UnboundedSender<C>,
}

struct JobQueues<C> {
    urgent: VecDeque<Job<C>>,
    normal: VecDeque<Job<C>>,
}

impl<C> JobQueues<C> {
    fn pop_job(&mut self) -> Option<Job<C>> {
        self.urgent.pop_front().or_else(|| self.normal.pop_front())
    }
}

impl<C: Send + 'static> Workers<C> {
    pub(crate) fn start(
        thread_count: usize,
        completion_sender: UnboundedSender<C>,
    ) -> Result<Self, ThreadPoolBuildError> {
        let builder = ThreadPoolBuilder::new().num_threads(thread_count);
        let pool = builder.thread_name(|index| format!("worker-{index}")).build()?;
        let queues = Arc::new(Mutex::new(JobQueues { urgent: VecDeque::new(), normal: VecDeque::new() }));
        Ok(Self { pool, queues, completion_sender })
    }

    pub(crate) fn submit_jobs(&self, jobs: &mut Vec<Job<C>>) {
        let job_count = jobs.len();
        let mut queues = self.queues.lock();
        for job in jobs.drain(..) {
            match job.priority {
                Priority::Urgent => queues.urgent.push_back(job),
                Priority::Normal => queues.normal.push_back(job),
            }
        }
        drop(queues);
        // Each rayon task chooses its job only when a thread starts it.
        for _ in 0..job_count {
            let (queues, completion_sender) = (self.queues.clone(), self.completion_sender.clone());
            self.pool.spawn(move || {
                let job = queues.lock().pop_job().expect("there is one task for each job");
                // The receiver is closed only during shutdown.
                let _ = completion_sender.send((job.run)());
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Effects;

    #[test]
    fn start_urgent_jobs_first_inside_the_pool() {
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let workers = Workers::start(1, sender).unwrap();
        let mut effects = Effects::default();
        for (index, priority) in [Priority::Normal, Priority::Urgent].repeat(2).into_iter().enumerate() {
            effects.spawn_job(priority, move || (index, rayon::current_num_threads()));
        }
        workers.submit_jobs(&mut effects.jobs);
        let completions = [(); 4].map(|()| receiver.blocking_recv().unwrap());
        assert_eq!(completions, [(1, 1), (3, 1), (0, 1), (2, 1)]);
    }
}
