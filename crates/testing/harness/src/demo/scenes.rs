//! What each scene does, and what must be true after it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use vireo_ceremony::LoadMarket;
use vireo_crypto::PublicKey;
use vireo_gateway::api::{GatewayClient, SettlementReceipt, TradeStage, TradeStatus};
use vireo_market::{Asset, Market, MemberId, Tenor};
use vireo_protocol::{
    Configuration, Event, Receipt, Refusal, Side, VenueId,
    limits::{SETTLEMENT_NODE_COUNT, VENUE_COMMITTEE_SIZE},
};
use vireo_workload::{Order, Workload};

use super::{
    Check, DemoEvent, Row,
    client_view::{group_digits, list_client_rows},
    members::{Members, Observation},
    node_view::{get_effects, get_reference, list_node_rows},
    settlement_node::SettlementNode,
};
use crate::{
    corrupt::{CORRUPT_MEMBER_INDEXES, Forger},
    network::{Network, NodeId},
};

const INSTRUCTION_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Attack {
    None,
    Challenge,
    FalseClaim,
    DoubleSubmission,
}

pub(super) struct Scene {
    pub title: &'static str,
    pub description: &'static str,
    order_id: &'static str,
    attack: Attack,
    /// With one, the order is netted.
    tenor: Option<Tenor>,
    /// The dealer and each line's cash, in cents, of the trade that reaches the ledger.
    expected_dealer: &'static str,
    expected_cash: &'static [u64],
}

pub(super) const SCENES: [Scene; 7] = [
    Scene {
        title: "A bond trade",
        description: "The client asks three dealers for a price. The venue posts a claim backed by its bond, and the \
                      claim settles when nobody has challenged it within the window.",
        order_id: "bond",
        attack: Attack::None,
        tenor: None,
        expected_dealer: "BirchCapital",
        expected_cash: &[515_735_022],
    },
    Scene {
        title: "An FX trade",
        description: "This order is proven: the venue attaches a zero-knowledge proof that the best quote won, so the \
                      trade settles at once.",
        order_id: "fx",
        attack: Attack::None,
        tenor: None,
        expected_dealer: "AlderBank",
        expected_cash: &[268_836_449],
    },
    Scene {
        title: "A package",
        description: "The client switches from a Treasury into a Bund and buys the euros for it. One dealer wins all \
                      three lines, and all six legs move in one record or none does.",
        order_id: "package",
        attack: Attack::None,
        tenor: None,
        expected_dealer: "CedarMarkets",
        expected_cash: &[307_317_323, 271_039_604, 292_913_390],
    },
    Scene {
        title: "A defended challenge",
        description: "The client challenges an honest claim. The venue answers with evidence that the best quote won, \
                      which reveals no price, and the challenger's bond goes to the venue.",
        order_id: "defended",
        attack: Attack::Challenge,
        tenor: None,
        expected_dealer: "AlderBank",
        expected_cash: &[183_978_935],
    },
    Scene {
        title: "A false claim",
        description: "Three corrupt signers claim the second-best quote while the other members are paused. A gateway \
                      finds no certified decision behind the claim and challenges it, and no evidence can exist.",
        order_id: "false-claim",
        attack: Attack::FalseClaim,
        tenor: None,
        expected_dealer: "AlderBank",
        expected_cash: &[429_460_108],
    },
    Scene {
        title: "A double submission",
        description: "One signed order goes to two venues, and each sends a valid instruction to the ledger. Both carry \
                      the order's nullifier, which the ledger consumes once.",
        order_id: "double",
        attack: Attack::DoubleSubmission,
        tenor: None,
        expected_dealer: "CedarMarkets",
        expected_cash: &[172_535_598],
    },
    Scene {
        title: "A netted trade",
        description: "The client buys more bonds than its dollars pay for, and sells euros for the rest. The trade is \
                      booked on credit for T+0, and the two gateways settle one net amount of each asset.",
        order_id: "netted",
        attack: Attack::None,
        tenor: Some(Tenor::BusinessDays(0)),
        expected_dealer: "BirchCapital",
        expected_cash: &[2_953_411_534, 749_401_088],
    },
];

/// The balances that a scene may change.
struct Holdings {
    client_totals: BTreeMap<Asset, i128>,
    bonds: BTreeMap<PublicKey, i128>,
}

pub(super) struct Demo<'a> {
    network: &'a Network,
    workload: &'a Workload,
    configuration: Arc<Configuration>,
    market: Arc<Market>,
    members: Members<'a>,
    node: SettlementNode,
    forgers: Vec<Forger>,
    show_event: &'a dyn Fn(DemoEvent),
    /// The client's stream, as far as it has been read from the settlement node.
    stored_receipts: Vec<Receipt>,
    /// As of the end of the previous scene.
    holdings: Option<Holdings>,
}

impl<'a> Demo<'a> {
    pub fn new(
        network: &'a Network,
        workload: &'a Workload,
        members: Members<'a>,
        node: SettlementNode,
        forgers: Vec<Forger>,
        show_event: &'a dyn Fn(DemoEvent),
    ) -> Result<Self> {
        let (configuration, market, stored_receipts) =
            (network.load_configuration()?, network.load_market()?, Vec::new());
        Ok(Self {
            network,
            workload,
            configuration,
            market,
            members,
            node,
            forgers,
            show_event,
            stored_receipts,
            holdings: None,
        })
    }

    pub async fn run_scene(&mut self, scene: &Scene) -> Result<()> {
        let order = self.workload.orders.iter().find(|order| *order.id == *scene.order_id);
        let order = order.with_context(|| format!("the workload has no order {:?}", scene.order_id))?;
        let client = &self.workload.get_member(order.client_index).id;
        let before = match self.holdings.take() {
            Some(holdings) => holdings,
            None => self.read_holdings(client, 0).await?,
        };
        let observation = self.trade_order(order, scene).await?;
        let mut receipts = self.read_stored_receipts(client, &observation, scene.attack).await?;
        let mut client_rows = list_client_rows(self.workload, order, &observation);
        let mut settlement = None;
        if scene.tenor.is_some() {
            settlement = Some(self.follow_obligation(client, &observation.trade, &mut receipts).await?);
            client_rows.push(Row::new("then", "settled net"));
        }
        (self.show_event)(DemoEvent::Compared {
            client_name: client.to_string(),
            client_rows,
            node_name: self.node.name.clone(),
            node_rows: list_node_rows(&receipts),
        });

        let height = receipts.last().map_or(0, |receipt| receipt.get_header().height);
        let after = self.read_holdings(client, height).await?;
        self.check_trade(scene, order, &observation.trade, &before, &after);
        self.check_attack(scene.attack, &observation.trade, &receipts, &before, &after);
        settlement
            .inspect(|settlement| self.check_settlement(settlement, order, &observation.trade, &before));
        self.check_receipt(&observation.receipt, &receipts);
        self.check_privacy(order, &observation.trade, &receipts)?;
        self.holdings = Some(after);
        Ok(())
    }

    async fn trade_order(&mut self, order: &Order, scene: &Scene) -> Result<Observation> {
        let (network, forgers, attack) = (self.network, &self.forgers, scene.attack);
        if scene.tenor.is_some() {
            self.members.grant_credit(order).await?;
        }
        if attack == Attack::FalseClaim {
            set_forging(network, forgers, true)?;
        }
        let handle_first_status = async |gateway: &GatewayClient, trade: &TradeStatus| match attack {
            Attack::Challenge => Ok(gateway.challenge_claims(vec![trade.nullifier]).await?),
            Attack::FalseClaim => set_forging(network, forgers, false),
            Attack::None | Attack::DoubleSubmission => Ok(()),
        };
        let trading = self.members.trade_order(order, scene.tenor, handle_first_status);
        if attack == Attack::DoubleSubmission {
            return Ok(tokio::try_join!(biased; delay_instructions(network, forgers.len()), trading)?.1);
        }
        trading.await
    }

    /// Waits until the booked `trade` has settled, and appends the node's records of its sets to `receipts`.
    async fn follow_obligation(
        &mut self,
        client: &MemberId,
        trade: &TradeStatus,
        receipts: &mut Vec<Receipt>,
    ) -> Result<SettlementReceipt> {
        let settlement = self.members.wait_for_settlement(client, trade.nullifier).await?;
        let is_final = |receipt: &Receipt| matches!(receipt.get_event(), Event::SetSettled(_));
        self.node
            .read_receipts(settlement.client, &mut self.stored_receipts, |stored| stored.iter().any(is_final))
            .await?;
        receipts.extend(
            self.stored_receipts.iter().filter(|receipt| receipt.get_event().find_set().is_some()).cloned(),
        );
        Ok(settlement)
    }

    fn check_settlement(
        &self,
        settlement: &SettlementReceipt,
        order: &Order,
        trade: &TradeStatus,
        before: &Holdings,
    ) {
        let cash_asset = self.workload.get_instrument(order.lines[0].instrument_index).get_cash_asset();
        self.show_check(
            i128::from(trade.lines[0].cash) > before.client_totals[&cash_asset]
                && settlement.obligation.nullifier == trade.nullifier
                && settlement.verify(&self.configuration, &mut rand::rng()).is_ok(),
            "The bonds cost more than the client's dollars, and a second receipt proves that the trade has settled",
        );
    }

    /// Returns the settlement node's records of the trade, once it has the final one and any expected refusal.
    async fn read_stored_receipts(
        &mut self,
        client: &MemberId,
        observation: &Observation,
        attack: Attack,
    ) -> Result<Vec<Receipt>> {
        let account = self.market.get_member(client).context("the client is not listed")?.address.account;
        let is_of_trade = |receipt: &&Receipt| {
            get_reference(receipt.get_event())
                .is_some_and(|trade| trade.nullifier == observation.trade.nullifier)
        };
        let is_complete = |receipts: &[Receipt]| {
            let final_height = observation.receipt.get_header().height;
            let mut duplicates = receipts.iter().filter(is_of_trade).filter_map(get_duplicate_venue);
            receipts.iter().filter(is_of_trade).any(|receipt| receipt.get_header().height >= final_height)
                && (attack != Attack::DoubleSubmission
                    || duplicates.any(|venue| venue != observation.trade.venue))
        };
        self.node.read_receipts(account, &mut self.stored_receipts, is_complete).await?;
        Ok(self.stored_receipts.iter().filter(is_of_trade).cloned().collect())
    }

    async fn read_holdings(&self, client: &MemberId, min_height: u64) -> Result<Holdings> {
        let mut bonds = BTreeMap::new();
        for bond in &self.configuration.opening_bonds {
            let balance = self.members.get_gateway(client).get_bond(bond.account, min_height).await?.balance;
            bonds.insert(bond.account, i128::from(balance.available + balance.locked));
        }
        Ok(Holdings { client_totals: self.members.read_totals(client, min_height).await?, bonds })
    }

    fn show_check(&self, has_passed: bool, statement: impl Into<String>) {
        (self.show_event)(DemoEvent::Checked(Check { statement: statement.into(), has_passed }));
    }

    fn check_trade(
        &self,
        scene: &Scene,
        order: &Order,
        trade: &TradeStatus,
        before: &Holdings,
        after: &Holdings,
    ) {
        let has_expected_terms = trade.counterparty.as_ref().map(MemberId::as_str)
            == Some(scene.expected_dealer)
            && trade.lines.iter().map(|line| line.cash).eq(scene.expected_cash.iter().copied());
        if scene.attack == Attack::FalseClaim {
            return self.show_check(
                has_expected_terms
                    && matches!(trade.stage, TradeStage::Rejected(_))
                    && after.client_totals == before.client_totals,
                "The claim for the losing quote was rejected, and the client has its cash back",
            );
        }
        let mut expected_totals = before.client_totals.clone();
        for (line, &cash) in std::iter::zip(&order.lines, scene.expected_cash) {
            let instrument = self.workload.get_instrument(line.instrument_index);
            let sign = if line.side == Side::Buy { 1 } else { -1 };
            *expected_totals.entry(instrument.get_traded_asset()).or_default() +=
                sign * i128::from(line.quantity);
            *expected_totals.entry(instrument.get_cash_asset()).or_default() -= sign * i128::from(cash);
        }
        self.show_check(
            has_expected_terms
                && matches!(trade.stage, TradeStage::Settled(_) | TradeStage::Booked(_))
                && after.client_totals == expected_totals,
            "The best quote settled, and the client's balances moved by exactly this trade",
        );
        if let (Some(deadline_ms), TradeStage::Settled(position)) =
            (trade.challenge_deadline_ledger_ms, trade.stage)
        {
            let window_ms = self.configuration.parameters.challenge_window_ms;
            self.show_check(
                deadline_ms == trade.accepted.ledger_time_ms + window_ms
                    && position.ledger_time_ms >= deadline_ms,
                "It settled only after the whole challenge window",
            );
        }
    }

    fn check_attack(
        &self,
        attack: Attack,
        trade: &TradeStatus,
        receipts: &[Receipt],
        before: &Holdings,
        after: &Holdings,
    ) {
        let has_moved_to_venue = |amount: i128| {
            let challenger = receipts.iter().find_map(|receipt| match receipt.get_event() {
                Event::ClaimChallenged { challenger, .. } => Some(*challenger),
                _ => None,
            });
            challenger.is_some_and(|challenger| {
                let mut expected_bonds = before.bonds.clone();
                let venue_account = self.configuration.venues[usize::from(trade.venue)].bond_account;
                *expected_bonds.entry(venue_account).or_default() += amount;
                *expected_bonds.entry(challenger).or_default() -= amount;
                after.bonds == expected_bonds
            })
        };
        let (claim_bond, challenge_bond) =
            (self.configuration.parameters.claim_bond, self.configuration.parameters.challenge_bond);
        let format_bond = |amount: u64| group_digits(&amount.to_string());
        match attack {
            Attack::None => {}
            Attack::Challenge => self.show_check(
                has_moved_to_venue(challenge_bond.into()),
                format!(
                    "The challenger's bond of {} went to venue {}",
                    format_bond(challenge_bond),
                    trade.venue
                ),
            ),
            Attack::FalseClaim => self.show_check(
                has_moved_to_venue(-i128::from(claim_bond)),
                format!(
                    "Venue {} lost its bond of {} to the challenger",
                    trade.venue,
                    format_bond(claim_bond)
                ),
            ),
            Attack::DoubleSubmission => self.show_check(
                receipts.iter().filter_map(|receipt| get_effects(receipt.get_event())).count() == 1
                    && receipts.iter().filter_map(get_duplicate_venue).any(|venue| venue != trade.venue),
                "Both venues' instructions reached the ledger, and exactly one settled",
            ),
        }
    }

    fn check_receipt(&self, receipt: &Receipt, stored_receipts: &[Receipt]) {
        let is_stored = |stored: &Receipt| {
            (stored.get_header(), &stored.proved.path, stored.proved.record.compute_digest())
                == (receipt.get_header(), &receipt.proved.path, receipt.proved.record.compute_digest())
        };
        self.show_check(
            receipt.verify(&self.configuration, &mut rand::rng()).is_ok()
                && stored_receipts.iter().any(is_stored),
            format!(
                "The client's receipt is the node's record, signed by {} of {SETTLEMENT_NODE_COUNT} nodes",
                receipt.certificate.signatures.len()
            ),
        );
    }

    /// Searches the node's files for the trade's plaintext. Finding its commitments shows that the search works.
    fn check_privacy(&self, order: &Order, trade: &TradeStatus, receipts: &[Receipt]) -> Result<()> {
        let contents = self.node.read_files()?;
        let is_stored = |pattern: &[u8]| memchr::memmem::find(&contents, pattern).is_some();
        let amounts = (trade.lines.iter().flat_map(|line| [line.quantity, line.cash]))
            .chain(order.iter_quotes().flat_map(|quote| quote.iter_prices()))
            .chain(order.lines.iter().filter_map(|line| line.limit_price));
        let names = (self.workload.members.iter().map(|member| member.id.as_str()))
            .chain(trade.lines.iter().map(|line| line.instrument.as_str()));
        let mut plaintexts = amounts
            .flat_map(|amount| [amount.to_le_bytes().into(), amount.to_string().into_bytes()])
            .chain(names.map(Vec::from));
        let effects = receipts.iter().find_map(|receipt| get_effects(receipt.get_event()));
        let has_commitments = effects.is_some_and(|effects| {
            effects.lines.iter().all(|line| is_stored(&line.quantity.0) && is_stored(&line.cash.0))
        });
        self.show_check(
            has_commitments && !plaintexts.any(|plaintext| is_stored(&plaintext)),
            "The node's files hold these commitments, but none of the trade's amounts, prices or names",
        );
        Ok(())
    }
}

/// Returns the venue whose instruction `receipt` refuses as a duplicate.
fn get_duplicate_venue(receipt: &Receipt) -> Option<VenueId> {
    match receipt.get_event() {
        Event::InstructionRefused { reference, refusal: Refusal::DuplicateNullifier, .. } => {
            Some(reference.venue)
        }
        _ => None,
    }
}

/// Starts or stops every forger. While they forge, the other members are paused, so the false claim wins its race.
fn set_forging(network: &Network, forgers: &[Forger], is_forging: bool) -> Result<()> {
    for (venue, forger) in forgers.iter().enumerate() {
        forger.set_target_count(is_forging.into())?;
        for index in (0..VENUE_COMMITTEE_SIZE).filter(|&index| index != CORRUPT_MEMBER_INDEXES[0]) {
            let name = NodeId::Instruction(venue, index).to_string();
            if is_forging { network.pause_node(&name) } else { network.resume_node(&name) }?;
        }
    }
    Ok(())
}

/// Lets both venues decide before either instructs, since a dealer that has read an order's trade funds no other award of it.
async fn delay_instructions(network: &Network, venue_count: usize) -> Result<()> {
    let names = (0..venue_count).flat_map(|venue| {
        (0..VENUE_COMMITTEE_SIZE).map(move |index| NodeId::Instruction(venue, index).to_string())
    });
    names.clone().try_for_each(|name| network.pause_node(&name))?;
    tokio::time::sleep(INSTRUCTION_DELAY).await;
    names.into_iter().try_for_each(|name| network.resume_node(&name))
}
