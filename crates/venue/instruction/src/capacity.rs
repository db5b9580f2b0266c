//! Estimates how many more claims the ledger would accept from the venue.
//!
//! An estimate that is too high costs one refusal, after which the trade goes proven. One that is too low costs
//! the evidence of a few trades.

use vireo_protocol::{BondBalance, Configuration, VenueStatus};

/// A number of claims with their total evidence weight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClaimLoad {
    pub count: u64,
    pub weight: u64,
}

impl ClaimLoad {
    pub fn add_claim(&mut self, weight: u16) {
        self.count += 1;
        self.weight += u64::from(weight);
    }

    /// Removes one claim and returns `true`, or returns `false` if the load is too small.
    pub fn remove_claim(&mut self, weight: u16) -> bool {
        let remainder = self.count.checked_sub(1).zip(self.weight.checked_sub(weight.into()));
        remainder.map(|(count, weight)| *self = Self { count, weight }).is_some()
    }
}

impl std::ops::AddAssign for ClaimLoad {
    fn add_assign(&mut self, other: Self) {
        *self = Self { count: self.count + other.count, weight: self.weight + other.weight };
    }
}

impl std::ops::SubAssign for ClaimLoad {
    fn sub_assign(&mut self, other: Self) {
        *self = Self { count: self.count - other.count, weight: self.weight - other.weight };
    }
}

/// The venue's bond and status at the highest height at which this member has seen them.
#[derive(Default)]
pub struct Capacity {
    height: u64,
    bond: BondBalance,
    status: VenueStatus,
}

impl Capacity {
    pub fn update(&mut self, height: u64, bond: BondBalance, status: VenueStatus) {
        if height >= self.height {
            *self = Self { height, bond, status };
        }
    }

    /// Returns the claims that fit besides `in_flight`, which the ledger has not executed yet.
    pub fn compute_headroom(
        &self,
        configuration: &Configuration,
        ledger_time_ms: u64,
        in_flight: ClaimLoad,
    ) -> ClaimLoad {
        let (claim_bond, weight_cap) =
            (configuration.parameters.claim_bond, configuration.get_venue_weight_cap());
        let headroom = self
            .status
            .compute_headroom(self.bond, claim_bond, weight_cap, ledger_time_ms)
            .unwrap_or_default();
        ClaimLoad {
            count: headroom.count.saturating_sub(in_flight.count),
            weight: headroom.weight.saturating_sub(in_flight.weight),
        }
    }

    /// Returns whether bond or weight is nearly used up. Both come back without any event on the venue's streams.
    pub fn is_low(&self, configuration: &Configuration) -> bool {
        const LOW_CLAIM_COUNT: u64 = 64;
        let headroom = self.compute_headroom(configuration, u64::MAX, ClaimLoad::default());
        headroom.count < LOW_CLAIM_COUNT || headroom.weight < 4 * LOW_CLAIM_COUNT
    }
}
