//! Signs trades without a gateway or a venue, as only a faulty one would.

use vireo_crypto::{Digest, Secret};
use vireo_harness::network::Network;
use vireo_instruction::{
    KeyShare,
    signing::{NonceGenerator, sign_with_key_shares},
};
use vireo_market::Auction;
use vireo_protocol::{Mode, Parameters, PaymentKind, Side, Submission, VenueId};
use vireo_prover::{
    AccountKeys, Funding, OrderDraft, PaymentDraft, PayoutDraft, create_order, create_payment,
    open_payout_memo,
    testing::{BOND_ID, TestNetwork, create_funded_response, create_genesis_spec, derive_test_keys},
};
use vireo_runtime::NodeConfig;

/// Builds submissions with the keys of a client, of the network's issuer and of three members of each quorum.
pub struct Signer {
    client: AccountKeys,
    builder: TestNetwork,
    issuer: AccountKeys,
    key_shares: Vec<[KeyShare; 3]>,
}

impl Signer {
    pub fn load(network: &Network, client: AccountKeys) -> Self {
        let load_config = |name: &str| NodeConfig::load(network.get_layout().get_config_file(name)).unwrap();
        let load_key_share = |venue, index| {
            KeyShare::load(&load_config(&format!("instruction-{venue}-{index}")).key_share_file.unwrap())
                .unwrap()
        };
        let issuer_secret = load_config(&network.get_endpoints().get_issuer().name).load_secret().unwrap();
        let mut builder = TestNetwork::new(create_genesis_spec(Parameters::default()));
        (builder.configuration, builder.expiry_ms) = (network.load_configuration().unwrap(), 3_600_000);
        Self {
            client,
            issuer: AccountKeys::from_seed(&issuer_secret),
            key_shares: (0..builder.configuration.venues.len())
                .map(|venue| [0, 1, 2].map(|index| load_key_share(venue, index)))
                .collect(),
            builder,
        }
    }

    /// Returns a deposit of `note_count` notes, and those notes.
    fn create_deposit(
        &mut self,
        owner: &AccountKeys,
        asset: &str,
        note_count: usize,
    ) -> (Submission, Vec<Funding>) {
        let amounts = vec![(self.builder.get_asset_id(asset), 200_000_000); note_count];
        let draft = PaymentDraft {
            kind: PaymentKind::Deposit,
            payment_tag: Digest(rand::random()),
            funding: Funding::default(),
            payouts: vec![PayoutDraft { payee: owner.address, amounts }],
            expiry_ms: self.builder.expiry_ms,
        };
        let TestNetwork { configuration, rng, .. } = &mut self.builder;
        let deposit = create_payment(&self.issuer, configuration, draft, rng).unwrap();
        let (payout, nullifier) =
            (&deposit.body.payouts[0], deposit.body.compute_nullifier(configuration.get_network_id()));
        let openings = open_payout_memo(&payout.memo, &owner.viewing_key).unwrap();
        let notes = payout.outputs.iter().zip(openings).enumerate().map(|(index, (output, opening))| {
            let mut funding = Funding::default();
            funding.add_notes(&[output.create_note(payout.owner, nullifier, index).body], opening);
            funding
        });
        let notes = notes.collect();
        (Submission::Payment(deposit), notes)
    }

    /// Returns two deposits, and the batch in which `venue` spends them on the client's `order_ids`.
    pub fn create_attempts(&mut self, order_ids: &[String], venue: VenueId) -> ([Submission; 2], Submission) {
        let (client, dealer) = (self.client.clone(), derive_test_keys("dealer-0"));
        let (cash_deposit, cash_notes) = self.create_deposit(&client, "USD", order_ids.len());
        let (bond_deposit, bond_notes) = self.create_deposit(&dealer, BOND_ID, order_ids.len());
        let line = self.builder.create_line(BOND_ID, Side::Buy, "1000000", Some("99.75"));
        let TestNetwork { configuration, market, rng, expiry_ms, .. } = &mut self.builder;
        let create_auction = |((cash, bonds), order_id): (_, &String)| {
            let draft = OrderDraft {
                currency_values: Vec::new(),
                order_tag: client.viewing_key.derive_order_tag(order_id),
                attempt: venue,
                reference: order_id.clone(),
                lines: vec![line.clone()],
                dealers: vec![dealer.get_account()],
                venues: vec![venue],
                min_quote_expiry_ms: 0,
                value_date: None,
                is_claim_allowed: true,
                expiry_ms: *expiry_ms,
                funding: cash,
            };
            let (order, digest) =
                create_order(&client, configuration.get_network_id(), market, draft, rng).unwrap();
            let quote = create_funded_response(
                &dealer,
                (&order, digest),
                vec![line.limit_price.unwrap()],
                bonds,
                *expiry_ms,
                rng,
            );
            Auction { order, responses: vec![quote], waiver: None }
        };
        let auctions: Vec<_> =
            cash_notes.into_iter().zip(bond_notes).zip(order_ids).map(create_auction).collect();
        let (draft, _) = self.builder.create_batch_draft(venue, &auctions, Mode::Optimistic);
        let TestNetwork { configuration, rng, .. } = &mut self.builder;
        let key_shares = self.key_shares[usize::from(venue)].each_ref();
        let mut nonces = NonceGenerator::new(&Secret::generate(rng));
        let signature =
            sign_with_key_shares(&key_shares, &draft.compute_digest(configuration), &mut nonces).unwrap();
        let proof = draft.create_proof(configuration, rng).unwrap();
        ([cash_deposit, bond_deposit], Submission::Instructions(draft.into_batch(proof, signature)))
    }
}
