//! Divides a gateway's limits among its accounts.

use crate::accounts::AccountIndex;

/// Counts the items, such as open orders, that each account holds.
#[derive(Default)]
pub(crate) struct Shares {
    counts: Vec<usize>,
    total_count: usize,
}

impl Shares {
    /// An account alone may hold `max_count` items, and all together about twice that. Each may take only half of what
    /// the others leave, and always one item, so none can exclude another.
    pub fn has_capacity(&self, account: AccountIndex, max_count: usize) -> bool {
        let own_count = self.counts.get(account).copied().unwrap_or(0);
        own_count == 0 || own_count + self.total_count < 2 * max_count
    }

    /// Returns the account that holds more items than all others together, with its count and theirs.
    pub fn find_majority(&self) -> Option<(AccountIndex, usize, usize)> {
        let account = self.counts.iter().position(|count| 2 * count > self.total_count)?;
        Some((account, self.counts[account], self.total_count - self.counts[account]))
    }

    pub fn add_item(&mut self, account: AccountIndex) {
        self.counts.resize(self.counts.len().max(account + 1), 0);
        self.counts[account] += 1;
        self.total_count += 1;
    }

    pub fn remove_item(&mut self, account: AccountIndex) {
        self.counts[account] -= 1;
        self.total_count -= 1;
    }
}
