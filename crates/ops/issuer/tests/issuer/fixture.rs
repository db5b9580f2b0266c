//! An issuer and a settlement committee, driven through the operator's interface.

use vireo_crypto::PublicKey;
use vireo_issuer::{IssuerCore, api::*};
use vireo_mock_settlement::MemoryCommittee;
use vireo_protocol::{Event, GenesisSpec, Parameters, wire::Envelope};
use vireo_prover::testing::*;
use vireo_runtime::simulation::Simulation;

const STEP_MS: u64 = 50;
const TIMEOUT_MS: u64 = 60_000;

pub type CallResult = Result<IssuerReply, IssuerError>;

pub fn get_issuer() -> PublicKey {
    derive_test_key("issuer")
}

fn get_operator() -> PublicKey {
    derive_test_key("issuer-operator")
}

pub fn create_issuance(member: &str, amounts: &[u64]) -> Issuance {
    let notes = amounts.iter().map(|amount| ("USD".parse().unwrap(), *amount)).collect();
    Issuance::Deposit { member: member.parse().unwrap(), notes }
}

pub fn create_deposit(id: &str, member: &str, amounts: &[u64]) -> IssuerCall {
    IssuerCall::Issue { operation_id: id.to_owned(), issuance: create_issuance(member, amounts) }
}

pub struct Fixture {
    pub simulation: Simulation,
    pub committee: MemoryCommittee,
    pub network: TestNetwork,
    /// The name of the issuer that is started and called.
    pub issuer_name: &'static str,
    request_count: u64,
}

impl Fixture {
    /// Starts only the committee.
    pub fn without_issuer(seed: u64) -> Self {
        Self::from_genesis(seed, create_genesis_spec(Parameters::default()))
    }

    pub fn from_genesis(seed: u64, spec: GenesisSpec) -> Self {
        let (network, committee) = (TestNetwork::new(spec.clone()), MemoryCommittee::new(spec));
        let mut simulation = Simulation::new(seed);
        for key in network.configuration.settlement_nodes {
            let committee = committee.clone();
            simulation.add_node(key, move |_| committee.create_node());
        }
        Self { simulation, committee, network, issuer_name: "issuer", request_count: 0 }
    }

    pub fn new(seed: u64) -> Self {
        let mut fixture = Self::without_issuer(seed);
        fixture.start_issuer(Vec::new());
        fixture
    }

    /// Returns once an issuer with the log `entries` has caught up.
    pub fn start_issuer(&mut self, entries: Vec<Vec<u8>>) {
        let (configuration, market) = (self.network.configuration.clone(), self.network.market.clone());
        let name = self.issuer_name;
        self.simulation.add_node(derive_test_key(name), move |startup| {
            let (secret, entries) =
                (derive_test_secret(name), entries.iter().cloned().chain(startup.entries));
            IssuerCore::new(
                &secret,
                configuration.clone(),
                market.clone(),
                get_operator(),
                &startup.seed,
                entries,
            )
            .unwrap()
        });
        self.get_supply();
    }

    pub fn wipe_issuer(&mut self) {
        self.simulation.wipe_node(get_issuer());
        self.simulation.restart_node(get_issuer());
    }

    pub fn start_call(&mut self, call: IssuerCall) -> u64 {
        self.request_count += 1;
        let request = IssuerRequest { request_id: self.request_count, call };
        self.simulation
            .send_message(get_operator(), Envelope::new(derive_test_key(self.issuer_name), &request));
        self.request_count
    }

    /// Repeats `call` while the issuer is busy.
    pub fn send_call(&mut self, call: IssuerCall) -> CallResult {
        let mut request_id = self.start_call(call.clone());
        for _ in 0..TIMEOUT_MS / STEP_MS {
            self.simulation.run_for(STEP_MS);
            for envelope in self.simulation.take_messages(get_operator()) {
                match envelope.decode::<IssuerResponse>().unwrap() {
                    response if response.request_id != request_id => {}
                    IssuerResponse { result: Err(IssuerError::Busy), .. } => {
                        request_id = self.start_call(call.clone())
                    }
                    response => return response.result,
                }
            }
        }
        panic!("no reply within {TIMEOUT_MS} ms");
    }

    /// Has the issuer sign `first_call` during a halt, wipes it, and sends `second_call` before the ledger resumes.
    pub fn send_across_wipe(&mut self, first_call: IssuerCall, second_call: IssuerCall) -> CallResult {
        self.committee.set_halted(true);
        self.start_call(first_call);
        self.simulation.run_for(500);
        self.wipe_issuer();
        self.get_supply();
        self.start_call(second_call.clone());
        self.simulation.run_for(500);
        self.committee.set_halted(false);
        self.send_call(second_call)
    }

    /// Returns the supply of USD.
    pub fn get_supply(&mut self) -> Supply {
        let Ok(IssuerReply::Supply { assets, .. }) = self.send_call(IssuerCall::GetSupply) else {
            panic!("the reply is not a supply")
        };
        assets.into_iter().find(|(asset, _)| asset.as_str() == "USD").unzip().1.unwrap_or_default()
    }

    pub fn count_payments(&self) -> usize {
        self.committee.list_events().iter().filter(|event| matches!(event, Event::PaymentApplied(_))).count()
    }
}
