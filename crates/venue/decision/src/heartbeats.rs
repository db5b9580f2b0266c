//! Tells a dealer whose gateway is down from one that is only late.

use foldhash::HashMap;
use vireo_crypto::PublicKey;
use vireo_market::{
    messages::{Heartbeat, SilentDealer},
    timing::{HEARTBEAT_INTERVAL_MS, IDLE_HEARTBEAT_INTERVAL_MS, MAX_WAIT_MS, SILENCE_GRACE_MS},
};

use crate::context::Context;

/// A gateway's latest heartbeat.
struct GatewayStatus {
    /// The time of its arrival, plus any time by which the next one is announced to be later than usual.
    present_ms: u64,
    /// Each dealer that it lists as absent, with the time of the last heartbeat that did not, if there was one.
    absent_dealers: HashMap<PublicKey, Option<u64>>,
}

#[derive(Default)]
pub(crate) struct Heartbeats {
    gateways: HashMap<PublicKey, GatewayStatus>,
}

impl Heartbeats {
    pub fn record_heartbeat(&mut self, now_ms: u64, gateway: PublicKey, heartbeat: Heartbeat) {
        let delay_ms = if heartbeat.is_idle { IDLE_HEARTBEAT_INTERVAL_MS - HEARTBEAT_INTERVAL_MS } else { 0 };
        let absent_dealers = heartbeat
            .absent_dealers
            .into_iter()
            .map(|dealer| (dealer, self.find_present_ms(&gateway, &dealer)))
            .collect();
        self.gateways.insert(gateway, GatewayStatus { present_ms: now_ms + delay_ms, absent_dealers });
    }

    fn find_present_ms(&self, gateway: &PublicKey, dealer: &PublicKey) -> Option<u64> {
        let status = self.gateways.get(gateway)?;
        status.absent_dealers.get(dealer).copied().unwrap_or(Some(status.present_ms))
    }

    /// Returns for how long `dealer` has not been present, if that makes it silent.
    ///
    /// After a restart of this member, a dealer that it has not seen yet may be recovering from the same outage.
    pub fn find_silence_ms(&self, context: &Context, dealer: &PublicKey) -> Option<u64> {
        let (committee, disputes) = (&context.committee, &context.disputes);
        let min_silence_ms = committee.market.quote_timeout_ms + MAX_WAIT_MS;
        let (since_ms, min_silence_ms) = match self.find_present_ms(&committee.find_gateway(dealer)?, dealer)
        {
            Some(present_ms) => (present_ms, min_silence_ms),
            None if disputes.has_restarted => (disputes.completed_ms?, min_silence_ms.max(SILENCE_GRACE_MS)),
            None => (disputes.completed_ms?, min_silence_ms),
        };
        context.now_ms.checked_sub(since_ms).filter(|silence_ms| *silence_ms >= min_silence_ms)
    }

    pub fn list_silent_dealers(&self, context: &Context) -> Vec<SilentDealer> {
        let find_silent_dealer = |&dealer| {
            let duration_ms = self.find_silence_ms(context, &dealer)?;
            let status = self.gateways.get(&context.committee.find_gateway(&dealer)?);
            let is_gateway_running =
                status.is_some_and(|status| context.now_ms < status.present_ms + MAX_WAIT_MS);
            Some(SilentDealer { dealer, duration_ms, is_gateway_running })
        };
        context.committee.dealers.iter().filter_map(find_silent_dealer).collect()
    }
}
