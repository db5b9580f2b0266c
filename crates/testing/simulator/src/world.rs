//! One run: starts the nodes, funds the members, trades under faults, heals, and checks the end state.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use rand::{RngExt, rngs::ChaCha8Rng};
use vireo_crypto::PublicKey;
use vireo_protocol::limits::SETTLEMENT_NODE_COUNT;
use vireo_runtime::{Core, simulation::Simulation};

use crate::{
    Counter, Fault, FaultKind, Plan, Promise,
    adversary::Adversary,
    application::Application,
    auction_log::log_message,
    directory::{
        CLIENTS, DEALERS, DIRECTORY, GATEWAYS, LYING_DEALER, get_key, get_member, list_nodes,
        list_single_nodes,
    },
    network::{STEP_MS, start_settlement_nodes, start_trading_nodes},
    old_disks::OldDisks,
    oracle::{Oracle, SharedOracle},
    plan::create_rng,
    report::Recorder,
    settlement::{Consensus, SharedCommittee},
    settlement_plan::{FIRST_SETTLING_SEED, SettlementPlan},
    workload::Workload,
};

/// How long each phase may take once no fault is in force.
const LIVENESS_TIMEOUT_MS: u64 = 60_000;

pub struct World {
    plan: Rc<Plan>,
    settlement_plan: Option<Rc<SettlementPlan>>,
    simulation: Simulation,
    committee: SharedCommittee,
    consensus: Consensus,
    application: Application,
    adversary: Rc<RefCell<Adversary>>,
    oracle: SharedOracle,
    recorder: Recorder,
    rng: ChaCha8Rng,
    old_disks: OldDisks,
    /// The number of faults in force on each node that is paused or down.
    outage_counts: BTreeMap<PublicKey, usize>,
    /// The indexes of the partitions in force among the plan's faults. Only the last one applies.
    partition_indexes: Vec<usize>,
    /// The settlement nodes that are on the smaller side of the partition.
    is_cut_off: [bool; SETTLEMENT_NODE_COUNT],
}

fn find_settlement_index(key: &PublicKey) -> Option<usize> {
    DIRECTORY.configuration.settlement_nodes.iter().position(|node| node == key)
}

impl World {
    pub fn new(seed: u64, recorder: Recorder) -> Self {
        let plan = Rc::new(Plan::generate(seed));
        let workload = Rc::new(Workload::generate(seed, &plan));
        let oracle = Rc::new(RefCell::new(Oracle::new(plan.clone(), workload.clone(), recorder.clone())));
        let adversary = Adversary::new(
            plan.clone(),
            workload.clone(),
            oracle.clone(),
            recorder.clone(),
            create_rng(seed, "adversary"),
        );
        let (adversary, committee) = (Rc::new(RefCell::new(adversary)), SharedCommittee::default());
        let mut simulation = Simulation::new(seed);
        simulation.conditions = plan.conditions.clone();
        simulation.set_message_filter({
            let (adversary, oracle, recorder) = (adversary.clone(), oracle.clone(), recorder.clone());
            move |sender, envelope| {
                let is_new_payload = recorder.record_message(sender, envelope);
                log_message(&recorder, sender, envelope);
                if is_new_payload {
                    recorder.report_result(oracle.borrow_mut().check_message(sender, envelope));
                }
                adversary.borrow_mut().filter_message(sender, envelope, is_new_payload)
            }
        });
        let consensus = start_settlement_nodes(&mut simulation, seed, &plan, &committee, &oracle, &recorder);
        start_trading_nodes(&mut simulation, &GATEWAYS);
        Self {
            settlement_plan: (seed >= FIRST_SETTLING_SEED)
                .then(|| SettlementPlan::generate(seed, &plan).into()),
            consensus,
            application: Application::new(
                workload,
                oracle.clone(),
                recorder.clone(),
                create_rng(seed, "application"),
            ),
            old_disks: OldDisks::default(),
            rng: create_rng(seed, "faults"),
            outage_counts: BTreeMap::new(),
            partition_indexes: Vec::new(),
            is_cut_off: Default::default(),
            plan,
            simulation,
            committee,
            adversary,
            oracle,
            recorder,
        }
    }

    /// Returns `None` at the first violation.
    pub fn run(mut self) -> Option<()> {
        self.wait_for_calls("funding")?;
        self.check_wallets()?;
        self.application.grant_credit();
        if self.settlement_plan.is_some() {
            self.application.set_holds(true);
        }
        self.wait_for_calls("granting credit")?;
        self.trade_under_faults()?;
        self.wait_for_calls("trading")?;
        self.run_until("the lying members", |world| !world.adversary.borrow().has_delayed_messages())?;
        self.run_until("the claims' deadlines", |world| !world.oracle.borrow().has_open_claims())?;
        self.application.is_quiescent = true;
        if let Some(plan) = self.settlement_plan.clone() {
            self.settle_under_faults(&plan)?;
        }
        self.check_wallets()?;
        let height = self.application.max_receipt_height;
        self.run_until("every settlement node's copy of every receipt", |world| {
            world.committee.borrow().disks.iter().all(|disk| disk.get_certified_height() >= height)
        })?;
        // A member that has an old disk or only its seed knows no later height, and must still get its current balances.
        self.application.min_balance_height = height;
        self.replace_disks(FaultKind::Rollback)?;
        self.replace_disks(FaultKind::Wipe)?;
        self.recorder.add_count(Counter::RestoredWallets, CLIENTS.len() + DEALERS.len());
        self.recorder.report_result(self.oracle.borrow().check_final_answers());
        Some(())
    }

    /// Restarts the gateways and the issuer on old or empty disks, and repeats every finished id and every read.
    fn replace_disks(&mut self, kind: FaultKind) -> Option<()> {
        self.recorder.append_log(format_args!("{kind:?} of the gateways and the issuer"));
        for key in list_single_nodes().map(get_key) {
            self.stop_node(key, kind);
            self.release_node(key);
        }
        self.application.read_all_balances(0);
        self.wait_for_calls(&format!("the recovery from a {kind:?}"))
    }

    fn check_wallets(&mut self) -> Option<()> {
        self.application.read_all_balances(self.oracle.borrow().get_header().height);
        self.wait_for_calls("reading the wallets")
    }

    fn trade_under_faults(&mut self) -> Option<()> {
        let (plan, start_ms) = (self.plan.clone(), self.simulation.get_time_ms());
        self.application.start_trading(start_ms);
        self.oracle.borrow_mut().trading_start_ms = start_ms;
        self.adversary.borrow_mut().start_trading(start_ms);
        self.run_faults(&plan.faults)
    }

    fn settle_under_faults(&mut self, plan: &SettlementPlan) -> Option<()> {
        let has_due_obligations =
            |world: &Self, ignored_dealer| world.oracle.borrow().has_due_obligations(ignored_dealer);
        let stopped_gateway = plan.stopped_dealer.map(|dealer| get_member(dealer).gateway);
        self.application.set_holds(false);
        stopped_gateway.into_iter().for_each(|key| self.stop_node(key, FaultKind::Crash));
        self.run_until("the first tender", |world| {
            world.oracle.borrow().has_open_sets() || !has_due_obligations(world, None)
        })?;
        self.run_faults(&plan.faults)?;
        // A gateway that has lost its disk before the settlement nodes had the change keeps the stricter holds.
        self.application.set_holds(false);
        self.run_until("the settlement with the running dealers", |world| {
            !has_due_obligations(world, plan.stopped_dealer)
        })?;
        if let Some(key) = stopped_gateway {
            self.recorder.add_count(Counter::StoppedDealers, has_due_obligations(self, None).into());
            let end_ms = self.simulation.get_time_ms() + plan.outage_ms;
            while self.simulation.get_time_ms() < end_ms && has_due_obligations(self, None) {
                self.run_step()?;
            }
            self.release_node(key);
        }
        self.run_until("the settlement with every dealer", |world| !has_due_obligations(world, None))?;
        self.wait_for_calls("the calls during the settlement")
    }

    /// The times of `faults` count from now.
    fn run_faults(&mut self, faults: &[Fault]) -> Option<()> {
        let start_ms = self.simulation.get_time_ms();
        let mut changes: Vec<_> = (faults.iter().enumerate())
            .flat_map(|(index, fault)| {
                [(fault.period_ms.start, index, true), (fault.period_ms.end, index, false)]
            })
            .collect();
        changes.sort_unstable();
        for (time_ms, index, is_start) in changes {
            while self.simulation.get_time_ms() < start_ms + time_ms {
                self.run_step()?;
            }
            let fault = &faults[index];
            self.recorder.append_log(format_args!("{} {fault:?}", if is_start { "start" } else { "end" }));
            if is_start { self.start_fault(index, fault) } else { self.end_fault(index, fault) }
        }
        Some(())
    }

    fn start_fault(&mut self, index: usize, fault: &Fault) {
        self.recorder.increment_counter(Counter::Fault(fault.kind));
        match fault.kind {
            FaultKind::LossyNetwork => self.simulation.conditions = self.plan.lossy_conditions.clone(),
            FaultKind::Partition | FaultKind::SettlementPartition => {
                self.partition_indexes.push(index);
                self.apply_partition();
            }
            kind => fault.nodes.iter().for_each(|name| self.stop_node(get_key(name), kind)),
        }
    }

    fn end_fault(&mut self, index: usize, fault: &Fault) {
        match fault.kind {
            FaultKind::LossyNetwork => self.simulation.conditions = self.plan.conditions.clone(),
            FaultKind::Partition | FaultKind::SettlementPartition => {
                self.partition_indexes.retain(|other_index| *other_index != index);
                self.apply_partition();
            }
            _ => fault.nodes.iter().for_each(|name| self.release_node(get_key(name))),
        }
    }

    /// Ends one fault of a node, which runs again if it has no other.
    fn release_node(&mut self, key: PublicKey) {
        let count = self.outage_counts.remove(&key).expect("the node has a fault") - 1;
        if count > 0 {
            self.outage_counts.insert(key, count);
        } else if self.simulation.is_running(key) {
            self.simulation.resume_node(key);
        } else {
            self.simulation.restart_node(key);
            self.application.repeat_ids(key);
        }
    }

    fn stop_node(&mut self, key: PublicKey, kind: FaultKind) {
        *self.outage_counts.entry(key).or_default() += 1;
        if kind == FaultKind::Pause {
            if self.simulation.is_running(key) {
                self.simulation.pause_node(key);
            }
            return;
        }
        let kept_fraction = match kind {
            FaultKind::Wipe => Some(0.0),
            FaultKind::Rollback => Some(self.rng.random::<f64>()),
            _ => None,
        };
        self.simulation.crash_node(key);
        if let Some(index) = find_settlement_index(&key) {
            let disk = &mut self.committee.borrow_mut().disks[index];
            self.recorder.add_count(Counter::LostUnsyncedEntries, disk.lose_power(&mut self.rng));
            if let Some(fraction) = kept_fraction {
                disk.roll_back((fraction * self.simulation.get_time_ms() as f64) as u64);
            }
            self.consensus.handle_crash(index, kept_fraction.is_some());
        } else if let Some(fraction) = kept_fraction {
            self.oracle.borrow_mut().record_disk_loss(key);
            match self.old_disks.select_copy(&key, &mut self.rng).filter(|_| kind == FaultKind::Rollback) {
                Some(copy) => {
                    self.recorder.increment_counter(Counter::RestoredDisks);
                    self.simulation.restore_disk(key, copy);
                }
                None => {
                    let entry_count = self.simulation.list_synced_entries(key).len();
                    self.simulation.roll_back_node(key, (fraction * entry_count as f64) as usize);
                }
            }
        }
    }

    fn apply_partition(&mut self) {
        let mut sides = [Vec::new(), Vec::new()];
        if let Some(fault) = self.partition_indexes.last().map(|index| &self.plan.faults[*index]) {
            for name in list_nodes() {
                let is_included = match find_settlement_index(&get_key(&name)) {
                    Some(_) => !self.plan.lying_nodes.contains(&name),
                    None => fault.kind == FaultKind::Partition,
                };
                sides[usize::from(fault.nodes.contains(&name))].extend(is_included.then(|| get_key(&name)));
            }
        }
        sides.sort_by_key(|side| side.iter().filter_map(find_settlement_index).count());
        self.is_cut_off = DIRECTORY.configuration.settlement_nodes.map(|key| sides[0].contains(&key));
        self.simulation.set_partition(&[&sides[0], &sides[1]]);
    }

    fn wait_for_calls(&mut self, phase: &str) -> Option<()> {
        self.run_until(phase, |world| world.application.list_unfinished().next().is_none())
    }

    fn run_until(&mut self, phase: &str, is_done: impl Fn(&Self) -> bool) -> Option<()> {
        let deadline_ms = self.simulation.get_time_ms() + LIVENESS_TIMEOUT_MS;
        while !is_done(self) {
            if self.simulation.get_time_ms() >= deadline_ms {
                let unfinished: Vec<_> = self.application.list_unfinished().collect();
                let header = self.oracle.borrow().get_header();
                let message =
                    format!("{phase} timed out at height {}; unfinished: {unfinished:?}", header.height);
                self.recorder.report_violation(Promise::Liveness, message);
            }
            self.run_step()?;
        }
        Some(())
    }

    fn run_step(&mut self) -> Option<()> {
        let is_connected = |&index: &usize| {
            let node = self.consensus.get_node(index);
            !self.is_cut_off[index]
                && !self.outage_counts.contains_key(&node.key)
                && self.simulation.get_core(node).is_ready()
        };
        let connected: Vec<_> = (0..SETTLEMENT_NODE_COUNT).filter(is_connected).collect();
        self.consensus.run_step(&mut self.simulation, &connected);
        self.application.run_step(&mut self.simulation);
        self.adversary.borrow_mut().leader =
            DIRECTORY.configuration.settlement_nodes[self.consensus.get_leader()];
        let requests = self.simulation.take_messages(get_member(LYING_DEALER).gateway);
        let messages = self.adversary.borrow_mut().run_step(requests);
        messages.into_iter().for_each(|(sender, envelope)| self.simulation.send_message(sender, envelope));
        self.simulation.run_for(STEP_MS);
        self.old_disks.copy_changed_disks(&self.simulation);
        self.recorder.set_time_ms(self.simulation.get_time_ms());
        (!self.recorder.has_violation()).then_some(())
    }
}
