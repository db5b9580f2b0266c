//! Collects the items of several bursts of inputs for one job, since eight cost about as much as one.

use vireo_market::timing::VERIFICATION_INTERVAL_MS;

pub(super) struct JobQueue<T> {
    items: Vec<T>,
    due_ms: Option<u64>,
}

impl<T> Default for JobQueue<T> {
    fn default() -> Self {
        Self { items: Vec::new(), due_ms: None }
    }
}

impl<T> JobQueue<T> {
    pub fn push(&mut self, now_ms: u64, item: T) {
        self.due_ms.get_or_insert((now_ms + 1).next_multiple_of(VERIFICATION_INTERVAL_MS));
        self.items.push(item);
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.due_ms
    }

    pub fn take_due_items(&mut self, now_ms: u64) -> Option<Vec<T>> {
        self.due_ms.take_if(|due_ms| *due_ms <= now_ms).map(|_| std::mem::take(&mut self.items))
    }
}
