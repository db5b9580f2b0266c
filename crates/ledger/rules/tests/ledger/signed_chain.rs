//! A ledger that verifies every signature and proof, with builders that sign with the accounts' own seeds.

use vireo_crypto::{Digest, hash};
use vireo_ledger_rules::{ValidationError, verify_submissions};
use vireo_mock_settlement::TestChain;
use vireo_protocol::{
    BondChange, BondOperation, ChangeAction, EncodedSubmission, Event, NodeAddress, Payment, PaymentKind,
    Signed, Submission,
};
use vireo_prover::{Funding, PaymentDraft, PayoutDraft, create_payment, testing::*};

pub struct SignedChain {
    pub chain: TestChain,
    /// Replaces the tag of the next payment or bond operation.
    pub next_tag: Option<Digest>,
    tag_count: u64,
}

impl SignedChain {
    pub fn new() -> Self {
        Self { chain: TestChain::new(TestNetwork::default()), next_tag: None, tag_count: 0 }
    }

    /// Validates `submission` after a round trip through its encoding.
    pub fn find_error(&mut self, submission: &Submission) -> Option<ValidationError> {
        let decoded = EncodedSubmission::new(submission).decode().unwrap();
        assert_eq!(decoded, *submission);
        let TestNetwork { configuration, rng, .. } = &mut self.chain.network;
        verify_submissions(configuration, &[decoded], rng).remove(0).err()
    }

    /// Executes the builders' deposits, and then `submissions` in a block of their own, whose events it returns.
    pub fn execute_block(&mut self, submissions: Vec<Submission>) -> Vec<Event> {
        for block in [self.chain.prepend_deposits(Vec::new()), submissions] {
            block.iter().for_each(|submission| assert_eq!(self.find_error(submission), None));
            self.chain.execute_block(Digest::default(), &block);
        }
        let events = self.chain.blocks.last().unwrap().records.iter().map(|record| record.event.clone());
        events.filter(|event| !matches!(event, Event::WindowsStarted { .. })).collect()
    }

    pub fn sign_change(&self, action: ChangeAction) -> Submission {
        let addresses = match action {
            ChangeAction::ReplaceIssuerKey { key, .. } => {
                vec![NodeAddress { key, address: "a:1,b:1".into(), consensus_address: None }]
            }
            _ => Vec::new(),
        };
        Submission::Change(Box::new(self.chain.network.sign_change(action, addresses)))
    }

    pub fn apply_change(&mut self, action: ChangeAction) {
        let events = self.execute_block(vec![self.sign_change(action)]);
        assert!(events.iter().any(|event| event.find_change().is_some()));
    }

    fn allocate_tag(&mut self) -> Digest {
        self.tag_count += 1;
        self.next_tag.take().unwrap_or_else(|| hash("test", &self.tag_count))
    }

    /// Returns a payment of 100 of an asset to each of `payees`, which the issuer's first key funds and countersigns.
    /// The asset is USD, except that a redemption returns the bond.
    pub fn sign_payment(&mut self, kind: PaymentKind, sender: &str, payees: &[&str]) -> Payment {
        let (payment_tag, network) = (self.allocate_tag(), &mut self.chain.network);
        let [cash, bond] = ["USD", BOND_ID].map(|asset| network.get_asset_id(asset));
        let funding = match kind {
            PaymentKind::Deposit => Funding::default(),
            PaymentKind::Redemption => network.create_funding(sender, vec![(bond, 100)]),
            _ => network.create_funding(sender, vec![(cash, 100 * payees.len() as u64)]),
        };
        let create_payout = |(index, payee): (usize, &&str)| PayoutDraft {
            payee: derive_test_keys(payee).address,
            amounts: vec![(if (kind, index) == (PaymentKind::Redemption, 0) { bond } else { cash }, 100)],
        };
        let payouts = payees.iter().enumerate().map(create_payout).collect();
        let draft = PaymentDraft { kind, payment_tag, funding, payouts, expiry_ms: network.expiry_ms };
        let payment =
            create_payment(&derive_test_keys(sender), &network.configuration, draft, &mut network.rng)
                .unwrap();
        let digest = payment.body.compute_digest(network.configuration.get_network_id());
        let issuer_signature =
            kind.returns_to_issuer().then(|| derive_test_keys("issuer").signing_key.sign(&digest));
        Payment { issuer_signature, ..payment }
    }

    pub fn sign_bond_operation(
        &mut self,
        account: &str,
        change: BondChange,
        signer: &str,
    ) -> Signed<BondOperation> {
        let (operation_tag, network) = (self.allocate_tag(), &self.chain.network);
        let (account, expiry_ms) = (derive_test_key(account), network.expiry_ms);
        let body = BondOperation { account, change, operation_tag, expiry_ms, issuer_revision: 0 };
        let digest = body.compute_digest(network.configuration.get_network_id());
        Signed { body, signature: derive_test_keys(signer).signing_key.sign(&digest) }
    }
}

pub fn list_names(events: &[Event]) -> Vec<&'static str> {
    events.iter().map(Into::into).collect()
}
