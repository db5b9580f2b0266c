//! A production decision core that awards the runners-up of its proposals, and discloses their fundings to the forger.
//!
//! It delays those proposals, since the honest instruction would otherwise reach the ledger before most forged ones.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use anyhow::Result;
use vireo_crypto::{Digest, PublicKey};
use vireo_decision::{
    DecisionCore,
    peer::{PeerMessage, Proposal},
};
use vireo_market::{
    Auction, Market,
    messages::{Award, ToMember, ToVenue},
};
use vireo_market_sync::{MarketFollower, UpdatesFile};
use vireo_metrics::Report;
use vireo_protocol::{
    Configuration, Header,
    wire::{Envelope, Outbox},
};
use vireo_runtime::{Core, Effects, Input, NodeConfig, NodeContext, run_node};

use super::{
    CORRUPT_MEMBER_INDEXES, ForgerConfig,
    forgery::{set_funding, skip_winner},
};
use crate::faults::CounterFile;

/// How long an award counts towards the target and delays its proposal, while the forger submits and records its claim.
const AWARD_LIFETIME_MS: u64 = 500;

struct LeakingCore<C> {
    honest_core: C,
    configuration: Arc<Configuration>,
    market: Arc<Market>,
    forger: ForgerConfig,
    forger_key: PublicKey,
    target_count: CounterFile,
    /// The number of the forger's accepted claims, as last read.
    accepted_count: usize,
    /// By order digest and runner-up, the time of each recent award, and its auction until it is funded.
    awards: BTreeMap<(Digest, PublicKey), (u64, Option<Auction>)>,
    /// The coordinator repeats a delayed proposal, whose orders get no second award.
    visited_orders: BTreeSet<Digest>,
    /// Each with the time at which to send it.
    delayed_proposals: VecDeque<(u64, Envelope)>,
}

/// Runs a decision node that supplies the forger until it has reached its target count, until SIGTERM.
pub(crate) fn run_leaking_node(config: &NodeConfig, forger: &ForgerConfig) -> Result<()> {
    let (store, market) = UpdatesFile::open(config)?;
    let market = Arc::new(market);
    let gateways: Vec<_> = market.members.iter().map(|member| member.gateway).collect();
    run_node(config, gateways, |NodeContext { configuration, signing_key, seed, entries, .. }| {
        let own_key = signing_key.get_public_key();
        let core = DecisionCore::new(configuration.clone(), market.clone(), signing_key, &seed, entries)?;
        Ok(LeakingCore {
            honest_core: MarketFollower::new(core, market.clone(), store, own_key, &seed),
            forger_key: configuration.venues[usize::from(forger.venue)].instruction_nodes
                [CORRUPT_MEMBER_INDEXES[0]],
            configuration,
            market,
            forger: forger.clone(),
            target_count: CounterFile::open(&forger.target_count_file)?,
            accepted_count: 0,
            awards: BTreeMap::new(),
            visited_orders: BTreeSet::new(),
            delayed_proposals: VecDeque::new(),
        })
    })
}

impl<C> LeakingCore<C> {
    /// Each award without a trade counts against this node, so it gives no more than the target needs.
    fn award_runners_up(&mut self, now_ms: u64, outbox: &mut Outbox) {
        self.awards.retain(|_, (award_ms, _)| now_ms < *award_ms + AWARD_LIFETIME_MS);
        let target_count = self.target_count.read_value() as usize;
        if self.accepted_count >= target_count {
            return;
        }
        // A coordinator sends one proposal to several members. A leak has the same form.
        let proposals: BTreeMap<_, _> =
            (outbox.envelopes.iter().filter(|envelope| envelope.peer != self.forger_key))
                .filter_map(|envelope| match envelope.decode() {
                    Ok(PeerMessage::Proposal(proposal)) => Some((proposal.batch_id, proposal.auctions)),
                    _ => None,
                })
                .collect();
        if proposals.is_empty() {
            return;
        }
        self.accepted_count = self.forger.read_claims().expect("cannot read claims_file").len();
        for mut auction in proposals.into_values().flatten().map(Arc::unwrap_or_clone) {
            let order_digest =
                auction.order.get_authorization().compute_digest(self.configuration.get_network_id());
            if self.accepted_count + self.awards.len() < target_count
                && self.visited_orders.insert(order_digest)
                && let Some(dealer) = skip_winner(&mut auction)
                && let Some(member) = self.market.get_member_by_account(&dealer)
            {
                outbox.send(
                    member.gateway,
                    &ToMember::Awards(vec![Award { order_digest, dealer, resent: None }]),
                );
                self.awards.insert((order_digest, dealer), (now_ms, Some(auction)));
            }
        }
    }

    fn delay_awarded_proposals(&mut self, now_ms: u64, outbox: &mut Outbox) {
        let is_awarded = |auction: &Arc<Auction>| {
            let digest =
                auction.order.get_authorization().compute_digest(self.configuration.get_network_id());
            self.awards.keys().any(|(order_digest, _)| *order_digest == digest)
        };
        let awarded = outbox.envelopes.extract_if(.., |envelope| {
            !self.awards.is_empty()
                && envelope.peer != self.forger_key
                && matches!(envelope.decode(), Ok(PeerMessage::Proposal(proposal)) if proposal.auctions.iter().any(is_awarded))
        });
        self.delayed_proposals.extend(awarded.map(|envelope| (now_ms + AWARD_LIFETIME_MS, envelope)));
        while let Some((_, envelope)) = self.delayed_proposals.pop_front_if(|(due_ms, _)| *due_ms <= now_ms) {
            outbox.envelopes.push(envelope);
        }
    }

    fn leak_fundings(&mut self, envelope: &Envelope, outbox: &mut Outbox) {
        let Some(Ok(ToVenue::Fundings(fundings))) = (!self.awards.is_empty()).then(|| envelope.decode())
        else {
            return;
        };
        let fund_auction = |(order_digest, dealer, funding)| {
            let mut auction = self.awards.get_mut(&(order_digest, dealer))?.1.take()?;
            set_funding(&mut auction, &dealer, funding);
            Some(Arc::new(auction))
        };
        let auctions: Vec<_> = fundings.into_iter().filter_map(fund_auction).collect();
        if !auctions.is_empty() {
            outbox
                .send(self.forger_key, &PeerMessage::Proposal(Proposal { auctions, ..Proposal::default() }));
        }
    }
}

impl<C: Core> Core for LeakingCore<C> {
    type Completion = C::Completion;

    fn handle_input(
        &mut self,
        now_ms: u64,
        input: Input<C::Completion>,
        effects: &mut Effects<C::Completion>,
    ) {
        if let Input::Message(envelope) = &input {
            self.leak_fundings(envelope, &mut effects.outbox);
        }
        self.honest_core.handle_input(now_ms, input, effects);
    }

    fn advance(&mut self, now_ms: u64, effects: &mut Effects<C::Completion>) {
        self.honest_core.advance(now_ms, effects);
        self.award_runners_up(now_ms, &mut effects.outbox);
        self.delay_awarded_proposals(now_ms, &mut effects.outbox);
    }

    fn get_next_deadline_ms(&self) -> Option<u64> {
        let due_ms = self.delayed_proposals.front().map(|(due_ms, _)| *due_ms);
        self.honest_core.get_next_deadline_ms().into_iter().chain(due_ms).min()
    }

    fn set_cpu_pressure(&mut self, pressure: vireo_runtime::CpuPressure) {
        self.honest_core.set_cpu_pressure(pressure);
    }

    fn is_ready(&self) -> bool {
        self.honest_core.is_ready()
    }

    fn get_ledger_header(&self) -> Option<&Header> {
        self.honest_core.get_ledger_header()
    }

    fn report_metrics(&self, now_ms: u64, report: &mut Report) {
        self.honest_core.report_metrics(now_ms, report);
    }
}
