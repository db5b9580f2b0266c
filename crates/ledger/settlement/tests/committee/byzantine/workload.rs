//! Submissions with real signatures and proofs: deposits, claims with their disputes, and a double spend.

use std::sync::Arc;

use vireo_protocol::{
    ChallengeBatch, Configuration, EncodedSubmission, GenesisSpec, MIN_SAFE_WINDOW_MS, Mode, Nullifier,
    Parameters, Side, Signed, Submission, limits::SETTLEMENT_NODE_COUNT,
};
use vireo_prover::{
    create_evidence_batch,
    testing::{BOND_ID, TestNetwork, create_genesis_spec, derive_test_keys},
};

use crate::fixtures::create_genesis;

/// At one challenge a view, the disputes span a whole rotation of leaders.
const CLAIM_COUNT: usize = SETTLEMENT_NODE_COUNT;

pub struct Dispute {
    pub claim: Nullifier,
    pub challenge: EncodedSubmission,
    /// `None` for the first claim, which the ledger must reject.
    pub evidence: Option<EncodedSubmission>,
}

pub struct Workload {
    /// Has the shortest windows that a production network may have.
    pub configuration: Arc<Configuration>,
    pub deposits: Vec<EncodedSubmission>,
    /// The claims of venue 0, and a proven batch of each venue for `contested_order`.
    pub batches: Vec<EncodedSubmission>,
    pub contested_order: Nullifier,
    pub disputes: Vec<Dispute>,
}

impl Workload {
    pub fn create() -> Self {
        let parameters = Parameters {
            challenge_window_ms: MIN_SAFE_WINDOW_MS,
            response_window_ms: MIN_SAFE_WINDOW_MS,
            ..Parameters::default()
        };
        let settlement_nodes = create_genesis().settlement_nodes;
        let mut builder =
            TestNetwork::new(GenesisSpec { settlement_nodes, ..create_genesis_spec(parameters) });
        let configuration = builder.configuration.clone();
        let auctions = Vec::from_iter((0..=CLAIM_COUNT).map(|index| {
            let line = builder.create_line(BOND_ID, Side::Buy, "1000000", Some("99.75"));
            let draft = builder.create_order_draft(&format!("order-{index}"), vec![line], 1);
            builder.create_auction(draft, &[&["99.625"]])
        }));
        let (claimed, contested) = auctions.split_at(CLAIM_COUNT);
        let (claim_draft, defences) = builder.create_batch_draft(0, claimed, Mode::Optimistic);
        let [(first_draft, contested_defences), (second_draft, _)] =
            [0, 1].map(|venue| builder.create_batch_draft(venue, contested, Mode::Proven));
        let batches = [claim_draft, first_draft, second_draft]
            .map(|draft| EncodedSubmission::new(&Submission::Instructions(builder.complete_batch(draft))));

        let challenger_key = derive_test_keys("challenger").signing_key;
        let disputes = Vec::from_iter(defences.into_iter().enumerate().map(|(index, defence)| {
            let (claim, challenger) = (defence.claim, challenger_key.get_public_key());
            let body = ChallengeBatch { challenger, claims: vec![claim], expiry_ms: builder.expiry_ms };
            let signature = challenger_key.sign(&body.compute_digest(configuration.get_network_id()));
            let challenge = EncodedSubmission::new(&Submission::Challenges(Signed { body, signature }));
            let evidence = (index > 0).then(|| {
                let batch = create_evidence_batch(&configuration, &[defence], &mut builder.rng).unwrap();
                EncodedSubmission::new(&Submission::Evidence(batch))
            });
            Dispute { claim, challenge, evidence }
        }));
        let deposits =
            builder.deposits.into_iter().map(|deposit| EncodedSubmission::new(&Submission::Payment(deposit)));
        Self {
            configuration,
            deposits: deposits.collect(),
            batches: batches.into(),
            contested_order: contested_defences[0].claim,
            disputes,
        }
    }

    pub fn list_submissions(&self) -> impl Iterator<Item = &EncodedSubmission> {
        let disputes =
            self.disputes.iter().flat_map(|dispute| dispute.evidence.iter().chain([&dispute.challenge]));
        self.deposits.iter().chain(&self.batches).chain(disputes)
    }
}
