//! The orders that wait for a credit. Members take turns, so an order's wait depends on its own member's backlog.

use std::collections::{BTreeMap, VecDeque};

use vireo_protocol::Nullifier;

use crate::accounts::AccountIndex;

#[derive(Default)]
pub(super) struct OrderQueue {
    /// The orders that have been admitted before, which precede all others.
    retries: VecDeque<Nullifier>,
    /// No value is empty.
    new_orders: BTreeMap<AccountIndex, VecDeque<Nullifier>>,
    /// The keys of `new_orders`, in the order of their turns.
    turns: VecDeque<AccountIndex>,
    order_count: usize,
}

impl OrderQueue {
    pub fn len(&self) -> usize {
        self.order_count
    }

    pub fn is_empty(&self) -> bool {
        self.order_count == 0
    }

    /// Returns whether the queue is below `max_length`, or `account` below an equal share of it.
    pub fn has_capacity(&self, account: AccountIndex, max_length: usize) -> bool {
        let own_count = self.new_orders.get(&account).map_or(0, VecDeque::len);
        let account_count = self.turns.len() + usize::from(own_count == 0);
        self.order_count < max_length
            || own_count < max_length.saturating_sub(self.retries.len()) / account_count
    }

    pub fn push_order(&mut self, account: AccountIndex, nullifier: Nullifier) {
        let orders = self.new_orders.entry(account).or_default();
        self.turns.extend(orders.is_empty().then_some(account));
        orders.push_back(nullifier);
        self.order_count += 1;
    }

    pub fn push_retry(&mut self, nullifier: Nullifier) {
        self.retries.push_front(nullifier);
        self.order_count += 1;
    }

    pub fn pop_order(&mut self) -> Option<Nullifier> {
        self.order_count = self.order_count.checked_sub(1)?;
        if let Some(nullifier) = self.retries.pop_front() {
            return Some(nullifier);
        }
        let account = self.turns.pop_front()?;
        let orders = self.new_orders.get_mut(&account)?;
        let nullifier = orders.pop_front();
        if orders.is_empty() {
            self.new_orders.remove(&account);
        } else {
            self.turns.push_back(account);
        }
        nullifier
    }
}
