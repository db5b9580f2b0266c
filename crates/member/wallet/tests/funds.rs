//! Memos, and splits whose outputs are used before the ledger has executed them.

use vireo_crypto::Digest;
use vireo_protocol::{AssetId, Event, Payment, PaymentEffects, PaymentKind, list_input_nullifiers};
use vireo_prover::{
    PaymentDraft, PayoutDraft, create_payment,
    testing::{TestNetwork, derive_test_keys},
};
use vireo_wallet::{Allocation, Funds, GroupId, Need, Wallet, open_events};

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

    /// Deposits 100, lets three requests for 30 split it, and returns the split with the notes that they get.
    fn start_split(&mut self) -> (Payment, Vec<GroupId>) {
        let (keys, deposit) = (derive_test_keys(MEMBER), self.create_deposit(100));
        self.apply_payments(&[deposit]);
        (0..3).for_each(|holder| {
            self.funds.allocator.request(0, holder, &[Need::new(self.asset, 30)]).unwrap()
        });
        let Some(Allocation::Split { inputs, amounts, .. }) = self.funds.allocator.advance(0).pop() else {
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
        let split = create_payment(&keys, &self.network.configuration, draft, &mut self.network.rng).unwrap();
        let nullifier = split.body.compute_nullifier(self.network.configuration.get_network_id());
        self.funds.add_split(nullifier, &inputs, &split.body.payouts[0], &keys.viewing_key);
        let granted_inputs =
            self.funds.allocator.advance(0).into_iter().flat_map(|allocation| match allocation {
                Allocation::Granted { inputs, .. } => inputs,
                _ => Vec::new(),
            });
        (split, granted_inputs.collect())
    }

    fn finish_split(&mut self, split: &Payment) {
        self.funds.finish_split(
            &split.body.compute_nullifier(self.network.configuration.get_network_id()),
            self.asset,
        );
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
fn keep_reservations_of_expected_notes_when_their_split_applies() {
    let mut fixture = Fixture::new();
    let (split, inputs) = fixture.start_split();
    let expected_inputs = fixture.funds.create_funding(&inputs).unwrap().get_inputs().to_vec();
    assert_eq!(fixture.get_amounts(), [10, 90, 100]);

    fixture.apply_payments(std::slice::from_ref(&split));
    fixture.finish_split(&split);

    assert_eq!(fixture.get_amounts(), [10, 90, 100]);
    assert_eq!(fixture.funds.create_funding(&inputs).unwrap().get_inputs(), expected_inputs);
}

#[test]
fn return_the_inputs_of_a_split_that_fails() {
    let mut fixture = Fixture::new();
    let (split, inputs) = fixture.start_split();

    fixture.finish_split(&split);

    assert_eq!(fixture.get_amounts(), [100, 0, 100]);
    assert!(fixture.funds.create_funding(&inputs).is_none());
}
