//! Builders of single submissions.

use std::sync::{Arc, LazyLock};

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng, seq::IndexedRandom};
use vireo_crypto::{Blinding, Commitment, Digest, MerkleTree, Opening, Proof, PublicKey, Signature};
use vireo_protocol::{
    AssetId, Backing, BondChange, BondOperation, ChallengeBatch, Configuration, Decision,
    DecisionCertificate, Evidence, EvidenceBatch, Instruction, InstructionBatch, LineAssets, Memo, Mode,
    Note, Nullifier, OrderAuthorization, OrderLine, Output, Payment, PaymentAuthorization, PaymentKind,
    Payout, ProvedDecision, QuoteAuthorization, Ranking, Side, Signed, Submission, Trade, VenueId,
    limits::DECISION_QUORUM,
};

use crate::{VerifiedSubmission, derive_submission_unchecked};

pub const CASH_ASSET: AssetId = AssetId(*b"\0cash-asset-id..");
pub const BOND_ASSET: AssetId = AssetId(*b"\0bond-asset-id..");

const NO_SIGNATURE: Signature = Signature([0; 64]);

/// Valid commitments, numerous enough that a block of them does not compress.
static COMMITMENTS: LazyLock<Vec<Commitment>> = LazyLock::new(|| {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    (0..8192).map(|_| Opening::new(0, Blinding::generate(&mut rng)).commit()).collect()
});

/// Every method panics on invalid arguments.
pub struct SubmissionBuilder {
    pub configuration: Arc<Configuration>,
    pub rng: ChaCha8Rng,
    /// The expiry of each authorization that a method creates.
    pub expiry_ms: u64,
}

impl SubmissionBuilder {
    pub fn new(configuration: Arc<Configuration>, seed: u64) -> Self {
        Self { configuration, rng: ChaCha8Rng::seed_from_u64(seed), expiry_ms: u64::MAX }
    }

    #[expect(clippy::disallowed_methods, reason = "the submissions are test data")]
    pub fn derive_submission(&self, submission: &Submission) -> Arc<VerifiedSubmission> {
        Arc::new(
            derive_submission_unchecked(&self.configuration, submission)
                .expect("the submission is well-formed"),
        )
    }

    pub fn create_account(&mut self) -> PublicKey {
        PublicKey(self.rng.random())
    }

    /// Returns a deposit by the first issuer, and the notes that it creates.
    pub fn create_deposit(
        &mut self,
        owner: PublicKey,
        asset: AssetId,
        note_count: usize,
    ) -> (Submission, Vec<Note>) {
        let outputs =
            (0..note_count).map(|_| Output { asset, commitment: self.select_commitment() }).collect();
        self.create_payment(PaymentKind::Deposit, self.configuration.issuers[0], &[], owner, outputs)
    }

    /// Returns a transfer of the whole of `input` to `payee`, and the note that it creates.
    pub fn create_transfer(&mut self, input: Note, payee: PublicKey) -> (Submission, Note) {
        let output = Output { asset: input.body.asset, commitment: input.body.commitment };
        let (transfer, notes) =
            self.create_payment(PaymentKind::Transfer, input.owner, &[input], payee, vec![output]);
        (transfer, notes[0])
    }

    /// Returns a withdrawal of the whole of `input` to the first issuer.
    pub fn create_withdrawal(&mut self, input: Note) -> Submission {
        let output = Output { asset: input.body.asset, commitment: input.body.commitment };
        self.create_payment(
            PaymentKind::Withdrawal,
            input.owner,
            &[input],
            self.configuration.issuers[0],
            vec![output],
        )
        .0
    }

    /// Returns a one-line trade, allowed at venues 0 and 1 unless the caller changes that. The client buys if its
    /// inputs are of [`CASH_ASSET`], and the dealer's inputs must be of the other asset.
    pub fn create_trade(&mut self, client_inputs: &[Note], dealer_inputs: &[Note]) -> Trade {
        let side = if client_inputs[0].body.asset == CASH_ASSET { Side::Buy } else { Side::Sell };
        let line = OrderLine {
            assets: LineAssets { side, traded_asset: BOND_ASSET, cash_asset: CASH_ASSET },
            quantity: self.select_commitment(),
            accrued: self.select_commitment(),
            limit: self.select_commitment(),
        };
        let order = OrderAuthorization {
            client: client_inputs[0].owner,
            order_tag: Digest(self.rng.random()),
            attempt: 0,
            inputs: client_inputs.iter().map(|note| note.body).collect(),
            lines: vec![line],
            venues: vec![0, 1],
            is_claim_allowed: true,
            input_binding: vireo_protocol::InputBinding::Direct,
            date_bound: None,
            is_netted: false,
            expiry_ms: self.expiry_ms,
            terms_digest: Digest::default(),
        };
        let quote = QuoteAuthorization {
            max_wall_time_ms: None,
            dealer: dealer_inputs[0].owner,
            prices: vec![self.select_commitment()],
            inputs: dealer_inputs.iter().map(|note| note.body).collect(),
            expiry_ms: self.expiry_ms,
            terms_digest: Digest::default(),
        };
        Trade {
            order: Signed { body: order, signature: NO_SIGNATURE },
            quote: Signed { body: quote, signature: NO_SIGNATURE },
            cash: vec![self.select_commitment()],
            client_memo: self.create_memo(Memo::get_trade_length(1)),
            dealer_memo: self.create_memo(Memo::get_trade_length(1)),
        }
    }

    pub fn compute_nullifier(&self, trade: &Trade) -> Nullifier {
        trade.order.body.compute_nullifier(self.configuration.get_network_id())
    }

    /// Returns the decision for a one-line `trade` that had no rival quote. Its evidence weight is 4.
    pub fn create_decision(&self, trade: &Trade) -> Decision {
        let ranking =
            Ranking { side: trade.order.body.lines[0].assets.side, winner: trade.quote.body.prices[0] };
        Decision { trade_digest: trade.compute_digest(), ranking, rivals: Vec::new() }
    }

    pub fn create_batch(&self, venue: VenueId, trades: &[Trade], mode: Mode) -> Submission {
        let (backings, certificates) = match mode {
            Mode::Optimistic => (vec![Backing::Claim { evidence_weight: 4 }; trades.len()], Vec::new()),
            Mode::Proven => {
                let decisions = trades.iter().map(|trade| self.create_decision(trade)).collect();
                let (decisions, certificate) = certify_decisions(&self.configuration, venue, decisions);
                (decisions.into_iter().map(Backing::Evidence).collect(), vec![certificate])
            }
        };
        let instructions = trades.iter().cloned().zip(backings);
        let instructions: Vec<_> =
            instructions.map(|(trade, backing)| Instruction { trade, backing }).collect();
        Submission::Instructions(InstructionBatch {
            rules_revision: 0,
            venue,
            revisions: self.configuration.get_revisions(venue),
            change: vireo_protocol::list_change(&instructions),
            hints: Default::default(),
            instructions,
            certificates,
            signature: NO_SIGNATURE,
            proof: Proof::default(),
        })
    }

    pub fn create_challenges(&self, challenger: PublicKey, claims: Vec<Nullifier>) -> Submission {
        let body = ChallengeBatch { challenger, claims, expiry_ms: self.expiry_ms };
        Submission::Challenges(Signed { body, signature: NO_SIGNATURE })
    }

    /// Returns evidence in which `venue` certifies a decision for each claim.
    pub fn create_evidence(&self, venue: VenueId, items: Vec<(Nullifier, Decision)>) -> Submission {
        let (claims, decisions): (Vec<_>, _) = items.into_iter().unzip();
        let (decisions, certificate) = certify_decisions(&self.configuration, venue, decisions);
        let evidence =
            claims.into_iter().zip(decisions).map(|(claim, decision)| Evidence { claim, decision });
        let (evidence, certificates) = (evidence.collect(), vec![certificate]);
        Submission::Evidence(EvidenceBatch {
            evidence,
            certificates,
            proof: Proof::default(),
            rules_revision: 0,
        })
    }

    pub fn create_bond_operation(&mut self, account: PublicKey, change: BondChange) -> Submission {
        let operation_tag = Digest(self.rng.random());
        let body =
            BondOperation { account, change, operation_tag, expiry_ms: self.expiry_ms, issuer_revision: 0 };
        Submission::Bond(Signed { body, signature: NO_SIGNATURE })
    }

    pub fn create_payment(
        &mut self,
        kind: PaymentKind,
        sender: PublicKey,
        inputs: &[Note],
        payee: PublicKey,
        outputs: Vec<Output>,
    ) -> (Submission, Vec<Note>) {
        let memo = self.create_memo(Memo::get_payout_length(outputs.len()));
        let body = PaymentAuthorization {
            kind,
            sender,
            payment_tag: Digest(self.rng.random()),
            inputs: inputs.iter().map(|note| note.body).collect(),
            payouts: vec![Payout { owner: payee, outputs, memo }],
            expiry_ms: self.expiry_ms,
        };
        let nullifier = body.compute_nullifier(self.configuration.get_network_id());
        let outputs = body.payouts[0].outputs.iter().enumerate();
        let notes = outputs.map(|(index, output)| output.create_note(payee, nullifier, index)).collect();
        let issuer_signature = (kind == PaymentKind::Withdrawal).then_some(NO_SIGNATURE);
        let payment = Payment {
            body,
            signature: NO_SIGNATURE,
            issuer_signature,
            proof: Proof::default(),
            rules_revision: 0,
            issuer_revision: 0,
        };
        (Submission::Payment(payment), notes)
    }

    fn select_commitment(&mut self) -> Commitment {
        *COMMITMENTS.choose(&mut self.rng).expect("the pool is not empty")
    }

    fn create_memo(&mut self, length: usize) -> Memo {
        let mut bytes = vec![0; length];
        self.rng.fill(&mut bytes[..]);
        Memo(bytes)
    }
}

fn certify_decisions(
    configuration: &Configuration,
    venue: VenueId,
    decisions: Vec<Decision>,
) -> (Vec<ProvedDecision>, DecisionCertificate) {
    let tree = MerkleTree::new(decisions.iter().map(Decision::compute_digest).collect());
    let signatures = (0..DECISION_QUORUM as u8).map(|index| (index, NO_SIGNATURE)).collect();
    let prove = |(index, decision)| ProvedDecision { decision, path: tree.create_path(index) };
    let decisions = decisions.into_iter().enumerate().map(prove).collect();
    (
        decisions,
        DecisionCertificate {
            venue,
            revision: configuration.get_revisions(venue).decision,
            root: tree.get_root(),
            signatures,
        },
    )
}
