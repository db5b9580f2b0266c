//! Runs a history on the production cores, without faults and with constant delays, and records one party's view.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    rc::Rc,
};

use vireo_crypto::{Blinding, Opening, PublicKey};
use vireo_gateway::api::{Call, EventCursor, EventKind, EventPoll, GatewayRequest, GatewayResponse, Reply};
use vireo_market::messages::{ToVenue, get_coordinator_index};
use vireo_protocol::{
    Event, Nullifier, Output, PaymentKind,
    limits::SETTLEMENT_NODE_COUNT,
    rpc::{LedgerRequest, PublicRecord, Query, ReadRequest},
    wire::Envelope,
};
use vireo_prover::Funding;
use vireo_runtime::simulation::{Conditions, Simulation};

use super::{
    history::{Action, Auction, History, NOTE_AMOUNT},
    queries::list_queries,
    view::View,
};
use crate::{
    Counters, Plan,
    adversary::{list_challenge_messages, sign_order},
    application::Request,
    directory::{ASSETS, DIRECTORY, GATEWAYS, OPERATOR, get_key, get_member, get_name, parse_literal},
    network::{STEP_MS, start_settlement_nodes, start_trading_nodes},
    oracle::{Oracle, SharedOracle},
    plan::create_rng,
    report::Recorder,
    settlement::Consensus,
    workload::Operation,
};

const SEED: u64 = 1;
const MEMBERS: [&str; 6] = ["client-0", "client-1", "client-2", "dealer-0", "dealer-1", "dealer-2"];
const NOTES_PER_ASSET: usize = 2;
/// The issuer refuses new deposits until those of any earlier process have expired.
const ISSUER_STARTUP_MS: u64 = 12_000;
const DEPOSIT_INTERVAL_MS: u64 = 50;
/// The resolution of a view's times. It exceeds a gateway's linger, whose phase differs among gateways.
const DELIVERY_INTERVAL_MS: u64 = 20;
const ACTION_INTERVAL_MS: u64 = 2_000;
/// Every order and claim is final after this many intervals.
const CLOSING_INTERVAL_COUNT: usize = 6;

type Message = (PublicKey, Envelope);

struct Run<'a> {
    history: &'a History,
    observers: Vec<PublicKey>,
    view: View,
    /// What was sent since the last delivery, each with its sender. It is `None` while those are delivered.
    held_messages: Rc<RefCell<Option<Vec<Message>>>>,
    simulation: Simulation,
    consensus: Consensus,
    oracle: SharedOracle,
    recorder: Recorder,
    /// The number of calls of each member so far.
    call_counts: BTreeMap<&'static str, u64>,
    /// (due time, dealer, answer), oldest first.
    pending_answers: VecDeque<(u64, &'static str, Call)>,
}

/// Returns all that the keys named in `observers` receive, and the counts of the ledger's events.
///
/// The challenger challenges every claim, and each observer sends every ledger query after each action.
pub fn observe_history(history: &History, observers: &[&str]) -> (View, Counters) {
    let (plan, recorder) = (Rc::new(Plan::default()), Recorder::default());
    let oracle = Rc::new(RefCell::new(Oracle::new(plan.clone(), Rc::default(), recorder.clone())));
    let mut simulation = Simulation::new(SEED);
    simulation.conditions = Conditions {
        message_delay_ms: 1..=1,
        job_delay_ms: 1..=1,
        sync_delay_ms: 1..=1,
        ..Conditions::default()
    };
    let held_messages = Rc::new(RefCell::new(Some(Vec::new())));
    simulation.set_message_filter({
        let held_messages = held_messages.clone();
        move |sender, envelope| {
            held_messages.borrow_mut().as_mut().map(|held| held.push((*sender, envelope.clone()))).is_none()
        }
    });
    let consensus = start_settlement_nodes(&mut simulation, SEED, &plan, &Rc::default(), &oracle, &recorder);
    start_trading_nodes(&mut simulation, &[&GATEWAYS[..], &["gateway-client-1"]].concat());
    let mut run = Run {
        history,
        observers: observers.iter().map(|name| get_key(name)).collect(),
        view: View::default(),
        held_messages,
        simulation,
        consensus,
        oracle,
        recorder,
        call_counts: BTreeMap::new(),
        pending_answers: VecDeque::new(),
    };
    run.open_accounts();
    let closing_actions = std::iter::repeat_n(&Action::Wait, CLOSING_INTERVAL_COUNT);
    for (index, action) in history.actions.iter().chain(closing_actions).enumerate() {
        run.start_action(index, action);
        if history.is_simultaneous && index + 1 < history.actions.len() {
            continue;
        }
        run.run_interval();
        run.challenge_and_query();
    }
    run.run_interval();
    let report = run.recorder.create_report(SEED);
    assert_eq!(report.violation, None);
    (run.view, report.counters)
}

impl Run<'_> {
    fn open_accounts(&mut self) {
        self.run_for(ISSUER_STARTUP_MS);
        for member in MEMBERS {
            let amount = self.history.note_amounts.get(member).copied().unwrap_or(NOTE_AMOUNT);
            let note_count = self.history.note_counts.get(member).copied().unwrap_or(NOTES_PER_ASSET);
            // Each note has its own deposit and amount, so that no shuffle and no digest selects an input.
            for (asset, index) in ASSETS.iter().flat_map(|asset| vec![asset; note_count]).zip(0..) {
                let (operation_id, notes) =
                    (format!("{member}-{index}"), vec![(parse_literal(asset), amount + index)]);
                let deposit = Request::Operation(Operation::Deposit { operation_id, member, notes });
                self.simulation
                    .send_message(get_key(OPERATOR), deposit.create_envelope(self.recorder.get_time_ms()));
                self.run_for(DEPOSIT_INTERVAL_MS);
            }
            self.poll_events(member, None);
            if let Some(&venue) = self.history.venues.get(member) {
                self.send_call(
                    member,
                    Call::SetVenues { member: parse_literal(member), venues: vec![venue] },
                );
            }
        }
        self.run_interval();
    }

    fn send_call(&mut self, member: &'static str, call: Call) {
        let call_id = *self.call_counts.entry(member).and_modify(|count| *count += 1).or_default();
        let envelope = Envelope::new(get_member(member).gateway, &GatewayRequest(vec![(call_id, call)]));
        self.simulation.send_message(get_key(member), envelope);
    }

    fn poll_events(&mut self, member: &'static str, cursor: Option<EventCursor>) {
        self.send_call(
            member,
            Call::PollEvents(EventPoll { cursor, with_receipts: true, cached_heights: Vec::new() }),
        );
    }

    fn start_action(&mut self, index: usize, action: &Action) {
        match action {
            Action::Order(auction) => {
                let (member, order) =
                    (parse_literal(auction.client), auction.create_order(index.to_string()));
                self.send_call(auction.client, Call::SubmitOrder { member, order });
            }
            Action::OrderWithoutNotes { auction, cash_amount } => {
                self.send_order_without_notes(index, auction, *cash_amount)
            }
            Action::Call(member, call) => self.send_call(member, call.clone()),
            Action::Wait => {}
        }
    }

    fn send_order_without_notes(&mut self, index: usize, auction: &Auction, cash_amount: u64) {
        let (rng, client, mut funding) =
            (&mut create_rng(SEED, "order"), get_member(auction.client), Funding::default());
        let opening = Opening::new(cash_amount, Blinding::generate(rng));
        let output = Output {
            asset: DIRECTORY.market.get_asset_id(&parse_literal("USD")).unwrap(),
            commitment: opening.commit(),
        };
        funding.add_notes(&[output.create_note(client.address.account, Nullifier([1; 32]), 0).body], opening);
        let ledger_time_ms = self.oracle.borrow().get_header().ledger_time_ms;
        let order = sign_order(
            auction.client,
            &auction.create_order(index.to_string()),
            vec![0],
            funding,
            ledger_time_ms,
            rng,
        );
        let coordinator = DIRECTORY.configuration.venues[0].decision_nodes[get_coordinator_index(0)];
        let message = ToVenue::Orders { round: 0, orders: vec![order.into()] };
        self.simulation.send_message(client.gateway, Envelope::new(coordinator, &message));
    }

    fn challenge_and_query(&mut self) {
        let oracle = self.oracle.borrow();
        let events: Vec<_> =
            oracle.get_blocks().iter().flat_map(|block| &block.records).map(|record| &record.event).collect();
        let find_nullifier = |event: &&Event| PublicRecord::new(0, event).nullifier;
        let nullifiers: Vec<_> = events.iter().filter_map(find_nullifier).collect();
        let claims: Vec<_> = events
            .iter()
            .filter(|event| matches!(event, Event::ClaimAccepted { .. }))
            .filter_map(find_nullifier)
            .collect();
        let (header, mut messages) = (oracle.get_header(), Vec::new());
        if oracle.has_open_claims() {
            messages = list_challenge_messages(claims, header.ledger_time_ms + ACTION_INTERVAL_MS);
        }
        let deposits = events.iter().filter_map(|event| match event {
            Event::PaymentApplied(effects) if effects.kind == PaymentKind::Deposit => Some(effects),
            _ => None,
        });
        let notes = deposits.flat_map(|effects| effects.list_payout_notes()).flat_map(|(_, notes)| notes);
        let notes_query = Query::Notes(notes.map(|note| note.compute_nullifier()).collect());
        drop(oracle);
        messages.push((get_key(OPERATOR), Request::Supply.create_envelope(0)));
        for (query, request_id) in
            list_queries(&nullifiers, header.height - 1).into_iter().chain([notes_query]).zip(1 << 62..)
        {
            // A decision node may ask about any note, but can name only those that members have shown to it.
            let is_about_notes = matches!(query, Query::Notes(_));
            let readers = self
                .observers
                .iter()
                .filter(|key| !is_about_notes || !get_name(key).starts_with("decision-"));
            let request = LedgerRequest::Read(ReadRequest {
                request_id,
                min_height: 1,
                max_wait_ms: 0,
                query,
                held_header: None,
            });
            let envelope = Envelope::new(DIRECTORY.configuration.settlement_nodes[1], &request);
            messages.extend(readers.map(|key| (*key, envelope.clone())));
        }
        messages.into_iter().for_each(|(sender, envelope)| self.simulation.send_message(sender, envelope));
    }

    fn run_interval(&mut self) {
        self.run_for(ACTION_INTERVAL_MS);
    }

    fn run_for(&mut self, duration_ms: u64) {
        let all_nodes: Vec<_> = (0..SETTLEMENT_NODE_COUNT).collect();
        for _ in 0..duration_ms / STEP_MS {
            self.consensus.run_step(&mut self.simulation, &all_nodes);
            MEMBERS.into_iter().for_each(|member| self.handle_responses(member));
            if self.simulation.get_time_ms().is_multiple_of(DELIVERY_INTERVAL_MS) {
                self.deliver_messages();
            }
            self.simulation.run_for(STEP_MS);
            self.recorder.set_time_ms(self.simulation.get_time_ms());
        }
    }

    /// Delivers in the order of the keys, since the order of simultaneous events depends on unrelated nodes' timers.
    fn deliver_messages(&mut self) {
        let mut messages = self.held_messages.take().unwrap();
        messages.sort_by_key(|(sender, envelope)| (*sender, envelope.peer));
        let observed = messages.iter().filter(|(_, envelope)| self.observers.contains(&envelope.peer));
        let observed = observed.filter(|(_, envelope)| {
            !self.history.omits_registers || envelope.channel != vireo_protocol::wire::Channel::Register
        });
        self.view.add_messages(self.simulation.get_time_ms(), observed.collect());
        for (sender, envelope) in messages {
            self.recorder.report_result(self.oracle.borrow_mut().record_message(&envelope));
            self.simulation.send_message(sender, envelope);
        }
        self.held_messages.replace(Some(Vec::new()));
    }

    /// Continues the member's poll, and answers its requests for quote.
    fn handle_responses(&mut self, name: &'static str) {
        let (now_ms, envelopes) =
            (self.simulation.get_time_ms(), self.simulation.take_messages(get_key(name)));
        for (_, reply) in
            envelopes.iter().flat_map(Envelope::decode).flat_map(|GatewayResponse(replies)| replies)
        {
            let Reply::Events(batch) = reply.unwrap() else { continue };
            self.poll_events(name, Some(batch.next_cursor));
            for event in batch.unpack_events(&mut BTreeMap::new()) {
                let (member, EventKind::Request(request)) = (event.member, event.kind) else { continue };
                let (action, request_id) =
                    (&self.history.actions[parse_literal::<usize>(&request.reference)], request.request_id);
                let call = match action.find_auction().unwrap().quotes[name] {
                    Some(price) => Call::Quote { member, request_id, prices: vec![price], lifetime_ms: None },
                    None => Call::Decline { member, request_id },
                };
                self.pending_answers.push_back((now_ms + self.history.answer_delay_ms, name, call));
            }
        }
        while let Some((_, dealer, call)) =
            self.pending_answers.pop_front_if(|(due_ms, ..)| *due_ms <= now_ms)
        {
            self.send_call(dealer, call);
        }
    }
}
