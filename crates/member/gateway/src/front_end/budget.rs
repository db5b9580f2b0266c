//! Bounds the memory that a front end holds for unfinished requests and unsent output.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use vireo_market::MemberId;

const DEFAULT_MAX_SHARE_BYTES: usize = 64 << 20;
/// A member may hold the free bytes divided by this.
const FREE_BYTES_DIVISOR: usize = 4;

/// A budget with a dynamic threshold: each member's share shrinks with the free bytes, so a member that takes its
/// whole share leaves four fifths of the free bytes to the others.
#[derive(Clone)]
pub struct ByteBudget(Arc<Mutex<Usage>>);

#[derive(Default)]
struct Usage {
    max_bytes: usize,
    total_bytes: usize,
    bytes_by_member: HashMap<MemberId, usize>,
}

#[derive(Debug, thiserror::Error)]
#[error("the member's unfinished requests and unread responses exceed its share of the gateway's memory")]
pub struct BudgetExceeded;

/// Returns its bytes to the budget when it is dropped.
pub struct Reservation {
    budget: ByteBudget,
    member: MemberId,
    byte_count: usize,
}

impl Default for ByteBudget {
    fn default() -> Self {
        Self::from_max_share(DEFAULT_MAX_SHARE_BYTES)
    }
}

impl ByteBudget {
    /// Returns a budget in which a member may hold `byte_count` if no other holds any.
    pub fn from_max_share(byte_count: usize) -> Self {
        Self(Arc::new(Mutex::new(Usage {
            max_bytes: byte_count * (FREE_BYTES_DIVISOR + 1),
            ..Usage::default()
        })))
    }

    pub fn reserve_bytes(&self, member: &MemberId, byte_count: usize) -> Result<Reservation, BudgetExceeded> {
        let mut reservation = Reservation { budget: self.clone(), member: member.clone(), byte_count: 0 };
        reservation.grow_to(byte_count)?;
        Ok(reservation)
    }
}

impl Reservation {
    /// Does nothing if the reservation already has `byte_count` bytes.
    pub fn grow_to(&mut self, byte_count: usize) -> Result<(), BudgetExceeded> {
        let added_bytes @ 1.. = byte_count.saturating_sub(self.byte_count) else { return Ok(()) };
        let Usage { max_bytes, total_bytes, bytes_by_member } = &mut *self.budget.0.lock();
        let member_bytes = bytes_by_member.entry(self.member.clone()).or_default();
        let free_bytes = (*max_bytes - *total_bytes).checked_sub(added_bytes).ok_or(BudgetExceeded)?;
        if *member_bytes + added_bytes > free_bytes / FREE_BYTES_DIVISOR {
            return Err(BudgetExceeded);
        }
        *member_bytes += added_bytes;
        *total_bytes += added_bytes;
        self.byte_count = byte_count;
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.byte_count > 0 {
            let mut usage = self.budget.0.lock();
            usage.total_bytes -= self.byte_count;
            *usage.bytes_by_member.get_mut(&self.member).expect("grow_to added the member") -=
                self.byte_count;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reserves ever smaller amounts until not one more byte is granted.
    fn exhaust_share(budget: &ByteBudget, member: &str) -> Vec<Reservation> {
        let member = member.parse().unwrap();
        (0..30).rev().filter_map(|exponent| budget.reserve_bytes(&member, 1 << exponent).ok()).collect()
    }

    fn sum_bytes(reservations: &[Reservation]) -> usize {
        reservations.iter().map(|reservation| reservation.byte_count).sum()
    }

    #[test]
    fn leave_bytes_for_another_member_after_many_have_exhausted_their_shares() {
        let budget = ByteBudget::default();
        let shares: Vec<_> =
            (0..20).map(|index| exhaust_share(&budget, &format!("member-{index}"))).collect();
        assert_eq!(sum_bytes(&shares[0]), 64 << 20);
        assert!(shares.iter().map(|share| sum_bytes(share)).sum::<usize>() < 320 << 20);
        assert!(sum_bytes(&exhaust_share(&budget, "other")) > 512 << 10);

        drop(shares);
        assert_eq!(sum_bytes(&exhaust_share(&budget, "member-19")), 64 << 20);
    }
}
