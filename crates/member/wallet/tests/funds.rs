//! Memos, and splits as the ledger applies them.

use vireo_crypto::Digest;
use vireo_protocol::{AssetId, Event, Payment, PaymentEffects, PaymentKind, list_input_nullifiers};
use vireo_prover::{
    PaymentDraft, PayoutDraft, create_payment,
    testing::{TestNetwork, derive_test_keys},
};
use vireo_wallet::{Allocation, Funds, GroupId, Need, SplitId, Wallet, open_events};

const MEMBER: &str = "client-0";

struct Fixture {
    network: TestNetwork,
    funds: Funds<u32>,
    asset: AssetId,
}

impl Fixture {
    fn new() -> Self {
        let network = TestNetwork::default();
        let funds = Funds::new(Wallet::new(derive_test_keys(MEMBER).get_account()));
        Self { asset: network.get_asset_id("USD"), network, funds }
    }

    fn create_deposit(&mut self, amount: u64) -> Payment {
        self.network.create_funding(MEMBER, vec![(self.asset, amount)]);
        self.network.deposits.pop().unwrap()
    }

    fn apply_payments(&mut self, payments: &[Payment]) {
        let create_event = |Payment { body, .. }: &Payment| {
            Event::PaymentApplied(PaymentEffects {
                kind: body.kind,
                nullifier: body.compute_nullifier(self.network.configuration.get_network_id()),
                digest: Digest::default(),
                sender: body.sender,
                spent_notes: list_input_nullifiers(body.sender, &body.inputs).collect(),
                payouts: body.payouts.clone(),
            })
        };
        let (keys, events) =
            (derive_test_keys(MEMBER), payments.iter().map(create_event).collect::<Vec<_>>());
        for opened in open_events(events.iter().map(|event| (&keys, event)), &mut self.network.rng) {
            self.funds.apply_event(&opened);
        }
    }

    /// Deposits 100, and returns the split that three requests for 30 start.
    fn start_split(&mut self) -> (SplitId, Payment) {
        let (keys, deposit) = (derive_test_keys(MEMBER), self.create_deposit(100));
        self.apply_payments(&[deposit]);
        (0..3).for_each(|holder| self.funds.allocator.request(holder, &[Need::new(self.asset, 30)]).unwrap());
        let Some(Allocation::Split { id, inputs, amounts, .. }) = self.funds.allocator.advance().pop() else {
            panic!("expected a split")
        };
        let draft = PaymentDraft {
            kind: PaymentKind::Transfer,
            payment_tag: Digest::default(),
            funding: self.funds.create_funding(&inputs).unwrap(),
            payouts: vec![PayoutDraft {
                payee: keys.address,
                amounts: amounts.iter().map(|amount| (self.asset, *amount)).collect(),
            }],
            expiry_ms: 1,
        };
        (id, create_payment(&keys, &self.network.configuration, draft, &mut self.network.rng).unwrap())
    }

    fn list_granted_inputs(&mut self) -> Vec<GroupId> {
        let inputs = self.funds.allocator.advance().into_iter().flat_map(|allocation| match allocation {
            Allocation::Granted { inputs, .. } => inputs,
            _ => Vec::new(),
        });
        inputs.collect()
    }

    /// Returns the available and the reserved amount, and the allocator's total.
    fn get_amounts(&self) -> [u128; 3] {
        let balance = self.funds.list_balances()[&self.asset];
        [balance.available, balance.reserved, self.funds.allocator.get_total(&self.asset)]
    }
}

#[test]
fn count_only_the_notes_that_their_memos_open() {
    let mut fixture = Fixture::new();
    let mut deposits = [1, 2, 4, 8].map(|amount| fixture.create_deposit(amount));
    deposits[1].body.payouts[0].memo = deposits[3].body.payouts[0].memo.clone();
    deposits[2].body.payouts[0].memo.0.fill(0);

    fixture.apply_payments(&deposits);

    assert_eq!(fixture.get_amounts(), [9, 0, 9]);
    assert_eq!(fixture.funds.get_wallet().get_unreadable_note_count(), 2);
}

#[test]
fn grant_the_outputs_of_a_split_once_the_ledger_has_applied_it() {
    let mut fixture = Fixture::new();
    let (id, split) = fixture.start_split();
    assert_eq!(fixture.list_granted_inputs(), []);

    fixture.apply_payments(&[split]);
    fixture.funds.allocator.cancel_split(id);

    let inputs = fixture.list_granted_inputs();
    assert_eq!((inputs.len(), fixture.funds.are_on_ledger(&inputs)), (3, true));
    assert_eq!(fixture.get_amounts(), [10, 90, 100]);
}

#[test]
fn return_the_inputs_of_a_split_that_fails() {
    let mut fixture = Fixture::new();
    let (id, _) = fixture.start_split();
    assert_eq!(fixture.get_amounts(), [0, 100, 100]);

    fixture.funds.allocator.cancel_split(id);

    assert_eq!(fixture.get_amounts(), [100, 0, 100]);
}
