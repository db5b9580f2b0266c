//! A queue of orders in which members take turns, so that an order's wait depends on its own member's backlog.

use std::collections::{BTreeMap, VecDeque};

use vireo_protocol::Nullifier;

use crate::accounts::AccountIndex;

#[derive(Default)]
pub(super) struct MemberQueue {
    /// No value is empty.
    orders: BTreeMap<AccountIndex, VecDeque<Nullifier>>,
    /// The keys of `orders`, in the order of their turns.
    turns: VecDeque<AccountIndex>,
    order_count: usize,
}

impl MemberQueue {
    pub fn len(&self) -> usize {
        self.order_count
    }

    pub fn is_empty(&self) -> bool {
        self.order_count == 0
    }

    pub fn count_orders(&self, account: AccountIndex) -> usize {
        self.orders.get(&account).map_or(0, VecDeque::len)
    }

    /// Returns whether the queue is below `max_length`, or `account` below an equal share of it.
    pub fn has_capacity(&self, account: AccountIndex, max_length: usize) -> bool {
        let own_count = self.count_orders(account);
        let account_count = self.turns.len() + usize::from(own_count == 0);
        self.order_count < max_length || own_count < max_length / account_count
    }

    /// An order that `is_repeat` goes ahead of its member's others.
    pub fn push_order(&mut self, account: AccountIndex, nullifier: Nullifier, is_repeat: bool) {
        let orders = self.orders.entry(account).or_default();
        self.turns.extend(orders.is_empty().then_some(account));
        if is_repeat {
            orders.push_front(nullifier)
        } else {
            orders.push_back(nullifier)
        }
        self.order_count += 1;
    }

    pub fn pop_order(&mut self) -> Option<Nullifier> {
        let account = self.turns.pop_front()?;
        let orders = self.orders.get_mut(&account)?;
        let nullifier = orders.pop_front();
        if orders.is_empty() {
            self.orders.remove(&account);
        } else {
            self.turns.push_back(account);
        }
        self.order_count -= 1;
        nullifier
    }
}
