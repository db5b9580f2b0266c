//! Dates the calls whose effect depends on their order, so that a delayed one cannot undo a later one.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize, de::EnumExt};

use super::Call;

/// When a request reached the gateway's host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Arrival {
    /// Identifies the monotonic clock of one process, which [`Call::GetArrivalTime`] reads.
    pub clock_id: u64,
    pub time_us: u64,
}

impl Arrival {
    /// The first `time_us` of a process. It leaves room for the dates of requests from before its start.
    pub(crate) const ORIGIN_US: u64 = 1 << 44;
}

/// A call with the arrival of its request. Without one, a call counts as arriving when the core handles it.
///
/// If `arrival` is on the clock of another process, the call has no effect, and gets [`super::Reply::ArrivalTime`].
#[derive(Clone, PartialEq, Eq, BorshSerialize)]
pub struct DatedCall {
    pub arrival: Arrival,
    pub call: Call,
}

/// Refuses a nested one, so that no message sets the depth of the recursion.
impl BorshDeserialize for DatedCall {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        match <(Arrival, u8)>::deserialize_reader(reader)? {
            (_, Call::DATED_TAG) => Err(io::Error::new(io::ErrorKind::InvalidData, "Dated is nested")),
            (arrival, tag) => Ok(Self { arrival, call: Call::deserialize_variant(reader, tag)? }),
        }
    }
}

impl Call {
    pub(crate) fn get_arrival(&self) -> Option<Arrival> {
        if let Self::Dated(dated) = self { Some(dated.arrival) } else { None }
    }

    /// Returns whether the gateway refuses the call if a later one has changed the same control.
    pub(crate) fn can_be_superseded(&self) -> bool {
        match self.get_inner_call() {
            Self::SetKillSwitch { is_on, .. } => !is_on,
            Self::UpdateCreditLimits { .. } | Self::UpdateHolds { .. } | Self::ChangeUser { .. } => true,
            call => call.get_setting().is_some(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::{Actor, FIX_USER_ID, UserCall};

    #[test]
    fn decode_a_date_only_as_the_outermost_wrapper() {
        let arrival = Arrival { clock_id: 0, time_us: 1 };
        let add_date = |call| Call::Dated(Box::new(DatedCall { arrival, call }));
        let add_user =
            |call| Call::ForUser(Box::new(UserCall { actor: Actor::from_members_file(FIX_USER_ID), call }));
        let call = add_date(add_user(Call::CheckMarket { min_height: 1 }));
        let decode_call = |call: &Call| borsh::from_slice::<Call>(&borsh::to_vec(call).unwrap()).ok();

        assert_eq!(decode_call(&call), Some(call.clone()));
        assert_eq!(decode_call(&add_date(call)), None);
        assert_eq!(decode_call(&add_user(add_date(Call::GetArrivalTime))), None);
    }
}
