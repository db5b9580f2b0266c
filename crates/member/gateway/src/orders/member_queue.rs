//! A queue of orders in which members take turns, so that an order's wait depends on its own member's backlog.
//!
//! Every second order is the oldest of all instead. Otherwise the new orders of many members, each within its share,
//! would keep one member's accepted backlog waiting until it expires.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use vireo_protocol::Nullifier;

use crate::accounts::AccountIndex;

struct Member {
    /// Never empty. Each order has the sequence number of its arrival, and a repeat that of the order behind it.
    orders: VecDeque<(u64, Nullifier)>,
    turn_sequence: u64,
}

#[derive(Default)]
pub(super) struct MemberQueue {
    members: BTreeMap<AccountIndex, Member>,
    /// Each member by its `turn_sequence`, and by the sequence number of its first order.
    turns: BTreeSet<(u64, AccountIndex)>,
    first_orders: BTreeSet<(u64, AccountIndex)>,
    last_sequence: u64,
    was_oldest_popped: bool,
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
        self.members.get(&account).map_or(0, |member| member.orders.len())
    }

    /// Returns whether the queue is below `max_length`, or `account` below an equal share of it.
    pub fn has_capacity(&self, account: AccountIndex, max_length: usize) -> bool {
        let own_count = self.count_orders(account);
        let account_count = self.turns.len() + usize::from(own_count == 0);
        self.order_count < max_length || own_count < max_length / account_count
    }

    /// An order that `is_repeat` goes ahead of its member's others.
    pub fn push_order(&mut self, account: AccountIndex, nullifier: Nullifier, is_repeat: bool) {
        self.last_sequence += 1;
        let sequence = self.last_sequence;
        let member = self.members.entry(account).or_insert_with(|| {
            self.turns.insert((sequence, account));
            self.first_orders.insert((sequence, account));
            Member { orders: VecDeque::new(), turn_sequence: sequence }
        });
        match member.orders.front() {
            Some(&(first_sequence, _)) if is_repeat => member.orders.push_front((first_sequence, nullifier)),
            _ => member.orders.push_back((sequence, nullifier)),
        }
        self.order_count += 1;
    }

    pub fn pop_order(&mut self) -> Option<Nullifier> {
        let &(_, account) = if self.was_oldest_popped { &self.turns } else { &self.first_orders }.first()?;
        let member = self.members.get_mut(&account)?;
        let (sequence, nullifier) = member.orders.pop_front()?;
        self.turns.remove(&(member.turn_sequence, account));
        self.first_orders.remove(&(sequence, account));
        if let Some(&(first_sequence, _)) = member.orders.front() {
            self.last_sequence += 1;
            member.turn_sequence = self.last_sequence;
            self.turns.insert((member.turn_sequence, account));
            self.first_orders.insert((first_sequence, account));
        } else {
            self.members.remove(&account);
        }
        self.was_oldest_popped ^= true;
        self.order_count -= 1;
        Some(nullifier)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn give_an_old_backlog_half_of_the_starts_beside_the_new_orders_of_many_members() {
        let mut queue = MemberQueue::default();
        (0..100).for_each(|_| queue.push_order(0, Nullifier([0; 32]), false));
        (1..=50).for_each(|account| queue.push_order(account, Nullifier([account as u8; 32]), false));

        let accounts = [(); 200].map(|()| {
            let nullifier = queue.pop_order().unwrap();
            let account = AccountIndex::from(nullifier.0[0]);
            if account > 0 {
                queue.push_order(account, nullifier, false);
            }
            account
        });

        assert_eq!(queue.count_orders(0), 0);
        assert_eq!(BTreeSet::from_iter(&accounts[..100]), BTreeSet::from_iter(&Vec::from_iter(0..=50)));
    }
}
