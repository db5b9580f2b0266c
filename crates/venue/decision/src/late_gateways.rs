//! Decides whether an auction waits beyond the quote timeout for a dealer's gateway.
//!
//! A correct gateway answers every request, at the latest with a signed timeout, so a missing response is in transit
//! or its gateway is faulty. A client can send requests that a correct gateway drops, so lateness is counted for each
//! pair of gateways. See `journal/late-quotes.md`.
//!
//! One gateway that is alive and late may be faulty, and must not stop an order. Two show an overload, which must not
//! change an auction's winner. See `journal/bug-worse-quotes-on-a-slow-machine.md`.

use std::collections::BTreeSet;

use foldhash::HashMap;
use vireo_crypto::PublicKey;
use vireo_market::messages::MAX_EXTENSION_MS;
use vireo_runtime::{Budget, Budgets};

/// The first extension, which covers the usual transit of a signed timeout.
pub(crate) const TRANSIT_MS: u64 = 100;
/// Each further extension. Only one that starts this long after the quote timeout is charged.
pub(crate) const EXTENSION_STEP_MS: u64 = 250;
/// A gateway that is overdue and sends nothing for this long is not waited for, until it responds or connects.
const MAX_SILENCE_MS: u64 = MAX_EXTENSION_MS;
/// A gateway counts as running for this long after a heartbeat.
const MAX_HEARTBEAT_AGE_MS: u64 = 5 * vireo_market::messages::HEARTBEAT_INTERVAL_MS / 2;
/// An answer that arrives this long after the quote timeout shows a backlog for the next [`BACKLOG_WINDOW_MS`].
const MIN_BACKLOG_MS: u64 = 500;
const BACKLOG_WINDOW_MS: u64 = 5_000;
/// A token is a millisecond in which a dealer extends any number of one client gateway's auctions.
const EXTENSION_BUDGET: Budget = Budget { capacity: 60_000, period_ms: 300_000 };
/// A token is one repeated request, so the repeats do not grow with a gateway's backlog.
const REPEAT_BUDGET: Budget = Budget { capacity: 64, period_ms: 4_000 };
/// How long after its disconnect a gateway counts as restarting. It includes the time to catch up with the ledger.
const RESTART_WINDOW_MS: u64 = 10_000;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct GatewayPair {
    pub dealer_gateway: PublicKey,
    pub client_gateway: PublicKey,
}

struct Outage {
    start_ms: u64,
    reconnected_ms: Option<u64>,
}

#[derive(Default)]
pub(crate) struct LateGateways {
    /// By dealer gateway and client gateway, when a response first was overdue since the former's last message.
    silent_since_ms: HashMap<PublicKey, HashMap<PublicKey, u64>>,
    /// By dealer and client gateway, the time up to which extensions have been charged.
    charged_until_ms: HashMap<(PublicKey, PublicKey), u64>,
    /// By dealer and client gateway, since one dealer's program can delay its gateway's timeouts.
    extension_budgets: Budgets<(PublicKey, PublicKey)>,
    /// The extensions that have ended in a quote or decline, so that a gateway's dealers cannot take turns at answering late.
    answer_budgets: Budgets<GatewayPair>,
    /// The recent steps that `answer_budgets` has been charged for, as times divided by [`EXTENSION_STEP_MS`].
    charged_steps: HashMap<GatewayPair, BTreeSet<u64>>,
    repeat_budgets: Budgets<PublicKey>,
    /// The time and the absent dealers of the latest heartbeat of each gateway that has not disconnected since.
    heartbeats: HashMap<PublicKey, (u64, Vec<PublicKey>)>,
    /// The latest outage of each gateway of the market.
    outages: HashMap<PublicKey, Outage>,
    /// By client gateway and dealer gateway, when an answer of the latter last showed a backlog.
    backlog_times_ms: HashMap<PublicKey, HashMap<PublicKey, u64>>,
}

impl LateGateways {
    pub fn record_response(&mut self, dealer_gateway: &PublicKey) {
        self.silent_since_ms.remove(dealer_gateway);
    }

    pub fn record_heartbeat(
        &mut self,
        now_ms: u64,
        dealer_gateway: PublicKey,
        absent_dealers: Vec<PublicKey>,
    ) {
        self.record_response(&dealer_gateway);
        self.heartbeats.insert(dealer_gateway, (now_ms, absent_dealers));
    }

    pub fn is_running(&self, now_ms: u64, dealer_gateway: &PublicKey, dealer: &PublicKey) -> bool {
        self.heartbeats.get(dealer_gateway).is_some_and(|(time_ms, absent_dealers)| {
            now_ms < time_ms + MAX_HEARTBEAT_AGE_MS && !absent_dealers.contains(dealer)
        })
    }

    /// Returns whether a new auction will probably close without the gateway's response.
    pub fn is_likely_down(&self, now_ms: u64, pair: &GatewayPair) -> bool {
        self.get_silence_ms(now_ms, pair) >= MAX_SILENCE_MS / 2
    }

    /// Returns whether a gateway with an overdue response is working through a backlog.
    pub fn is_responding(&self, now_ms: u64, pair: &GatewayPair) -> bool {
        self.get_silence_ms(now_ms, pair) < TRANSIT_MS
    }

    pub fn record_answer(&mut self, now_ms: u64, pair: GatewayPair, timeout_ms: u64) {
        if now_ms >= timeout_ms + MIN_BACKLOG_MS {
            self.backlog_times_ms.entry(pair.client_gateway).or_default().insert(pair.dealer_gateway, now_ms);
        }
    }

    /// Charges the gateway for the extension in which its answer has just arrived. Overlapping extensions count once.
    pub fn charge_answer(&mut self, now_ms: u64, pair: GatewayPair, timeout_ms: u64) {
        if self.is_overloaded(now_ms, &pair) {
            return;
        }
        let steps = self.charged_steps.entry(pair).or_default();
        steps.retain(|step| (step + 1) * EXTENSION_STEP_MS + MAX_EXTENSION_MS >= now_ms);
        // A member that has been paused reads answers that are late by more steps than `steps` retains.
        let start_ms = timeout_ms.max(now_ms.saturating_sub(MAX_EXTENSION_MS));
        let late_steps = start_ms / EXTENSION_STEP_MS + 1..now_ms / EXTENSION_STEP_MS;
        let step_count = late_steps.filter(|step| steps.insert(*step)).count() as u64;
        self.answer_budgets.spend_tokens(now_ms, pair, EXTENSION_BUDGET, step_count * EXTENSION_STEP_MS);
    }

    /// Returns whether the pair's dealer gateway and another one are both working through long backlogs.
    pub fn is_overloaded(&self, now_ms: u64, pair: &GatewayPair) -> bool {
        let is_recent = |time_ms: &u64| now_ms < time_ms + BACKLOG_WINDOW_MS;
        self.backlog_times_ms.get(&pair.client_gateway).is_some_and(|times_ms| {
            times_ms.get(&pair.dealer_gateway).is_some_and(is_recent)
                && times_ms.values().filter(|time_ms| is_recent(time_ms)).count() > 1
        })
    }

    fn get_silence_ms(&self, now_ms: u64, pair: &GatewayPair) -> u64 {
        let clients = self.silent_since_ms.get(&pair.dealer_gateway);
        clients.and_then(|clients| clients.get(&pair.client_gateway)).map_or(0, |since_ms| now_ms - since_ms)
    }

    /// Returns whether an auction whose response of `dealer` is `overdue_ms` late is extended by another step.
    pub fn grant_extension(
        &mut self,
        now_ms: u64,
        pair: GatewayPair,
        dealer: PublicKey,
        overdue_ms: u64,
    ) -> bool {
        let clients = self.silent_since_ms.entry(pair.dealer_gateway).or_default();
        if now_ms >= *clients.entry(pair.client_gateway).or_insert(now_ms) + MAX_SILENCE_MS {
            return false;
        }
        if overdue_ms < EXTENSION_STEP_MS || self.is_overloaded(now_ms, &pair) {
            return true;
        }
        let key = (dealer, pair.client_gateway);
        let (charged_until_ms, end_ms) =
            (self.charged_until_ms.entry(key).or_default(), now_ms + EXTENSION_STEP_MS);
        let cost_ms = end_ms - now_ms.max(*charged_until_ms);
        let is_granted = self.answer_budgets.has_token(now_ms, &pair, EXTENSION_BUDGET)
            && self.extension_budgets.try_spend_tokens(now_ms, key, EXTENSION_BUDGET, cost_ms);
        if is_granted {
            *charged_until_ms = end_ms;
        }
        is_granted
    }

    /// Returns whether to send an overdue request again.
    pub fn admit_repeat(&mut self, now_ms: u64, dealer_gateway: PublicKey) -> bool {
        self.repeat_budgets.try_spend_tokens(now_ms, dealer_gateway, REPEAT_BUDGET, 1)
    }

    pub fn is_restarting(&self, now_ms: u64, gateway: &PublicKey) -> bool {
        self.outages.get(gateway).is_some_and(|outage| now_ms < outage.start_ms + RESTART_WINDOW_MS)
    }

    /// Returns whether the gateway may ignore requests that a lost part of its log could have answered.
    pub fn is_recovering(&self, now_ms: u64, gateway: &PublicKey) -> bool {
        (self.outages.get(gateway).and_then(|outage| outage.reconnected_ms))
            .is_some_and(|time_ms| now_ms < time_ms + RESTART_WINDOW_MS)
    }

    /// Returns whether the connection ends an outage.
    pub fn handle_connect(&mut self, now_ms: u64, peer: PublicKey) -> bool {
        self.silent_since_ms.remove(&peer);
        self.outages.get_mut(&peer).is_some_and(|outage| outage.reconnected_ms.replace(now_ms).is_none())
    }

    /// Each failed dial repeats the disconnect, and starts no new outage.
    pub fn handle_disconnect(&mut self, now_ms: u64, gateway: PublicKey) {
        self.heartbeats.remove(&gateway);
        if self.outages.get(&gateway).is_none_or(|outage| outage.reconnected_ms.is_some()) {
            self.outages.insert(gateway, Outage { start_ms: now_ms, reconnected_ms: None });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEALER: PublicKey = PublicKey([9; 32]);

    fn create_pair(client: u8) -> GatewayPair {
        GatewayPair { dealer_gateway: PublicKey([0; 32]), client_gateway: PublicKey([client; 32]) }
    }

    #[test]
    fn stop_waiting_for_a_silent_gateway_until_it_responds() {
        let (mut gateways, pair) = (LateGateways::default(), create_pair(1));

        assert!(gateways.grant_extension(0, pair, DEALER, 0));
        assert!(!gateways.grant_extension(MAX_SILENCE_MS, pair, DEALER, 0));
        assert!(gateways.grant_extension(MAX_SILENCE_MS, create_pair(2), DEALER, 0));
        gateways.record_response(&pair.dealer_gateway);
        assert!(gateways.grant_extension(MAX_SILENCE_MS, pair, DEALER, 0));
    }

    #[test]
    fn charge_the_answers_that_a_paused_member_reads_together_once() {
        let (mut gateways, pair) = (LateGateways::default(), create_pair(1));

        (0..100).for_each(|_| gateways.charge_answer(10_000, pair, 1_000));

        assert!(gateways.grant_extension(10_000, pair, DEALER, EXTENSION_STEP_MS));
    }

    #[test]
    fn limit_a_gateway_that_is_always_late_to_a_fifth_of_the_time() {
        let (mut gateways, pair) = (LateGateways::default(), create_pair(1));
        let mut count_granted_steps = |steps: std::ops::Range<u64>| {
            let is_granted = |step: &u64| {
                gateways.record_response(&pair.dealer_gateway);
                gateways.grant_extension(step * EXTENSION_STEP_MS, pair, DEALER, EXTENSION_STEP_MS)
            };
            steps.filter(is_granted).count()
        };

        assert_eq!(count_granted_steps(0..240), 240);
        count_granted_steps(240..1_000);
        assert_eq!(count_granted_steps(1_000..2_000), 200);
    }
}
