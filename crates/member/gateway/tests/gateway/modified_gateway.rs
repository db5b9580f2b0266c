//! Lets a test act as a member whose gateway is modified.

use std::collections::BTreeMap;

use vireo_crypto::Digest;
use vireo_market::{
    Order, Quote, Response,
    messages::{ToMember, ToVenue},
};
use vireo_protocol::{
    Event, Payment, PaymentKind, Side, Submission, VenueId,
    rpc::{LedgerResponse, ReadResult},
    wire::Envelope,
};
use vireo_prover::{
    DraftLine, Funding, OrderDraft, PaymentDraft, PayoutDraft, QuoteDraft, create_payment, create_quotes,
    open_payout_memo, testing::*,
};

use crate::fixture::*;

/// A member whose gateway is the test itself.
pub const FAULTY_CLIENT: &str = "client-1";

impl Fixture {
    pub fn count_refusals(&self) -> usize {
        self.count_events(|event| matches!(event, Event::InstructionRefused { .. }))
    }

    /// Makes venues find every note, as they do if its owner spends it just after their check.
    pub fn pass_note_checks(&mut self) {
        self.simulation.set_message_filter(|_, envelope| {
            if let Ok(LedgerResponse::Read { request_id, result: ReadResult::Notes(answers) }) =
                envelope.decode()
            {
                let result = ReadResult::Notes(vec![true; answers.len()]);
                *envelope = Envelope::new(envelope.peer, &LedgerResponse::Read { request_id, result });
            }
            true
        });
    }

    /// Makes `dealer` sign each quote anew, with the prices, inputs and expiry that `change_quote` gives it.
    pub fn change_quotes(&mut self, dealer: &str, mut change_quote: impl FnMut(&mut Quote) + 'static) {
        let (keys, gateway, mut quotes) = (derive_test_keys(dealer), get_gateway(dealer), BTreeMap::new());
        let mut rng = TestNetwork::default().rng;
        self.simulation.set_message_filter(move |sender, envelope| {
            let (true, Ok(ToVenue::Responses(mut responses))) = (*sender == gateway, envelope.decode())
            else {
                return true;
            };
            for (order_digest, response) in &mut responses {
                let (order_digest, Some(mut quote)) = (*order_digest, response.as_quote().cloned()) else {
                    continue;
                };
                let quote = quotes.entry(order_digest).or_insert_with(|| {
                    change_quote(&mut quote);
                    let (body, mut funding) = (quote.authorization.body, Funding::default());
                    funding.add_notes(&body.inputs, quote.terms.funding[0]);
                    let draft = QuoteDraft {
                        max_wall_time_ms: None,
                        order_digest,
                        prices: quote.terms.prices,
                        funding,
                        expiry_ms: body.expiry_ms,
                        memo_salt: quote.terms.memo_key.salt,
                    };
                    create_quotes(vec![(&keys, draft)], &mut rng).remove(0)
                });
                *response = Response::Quote(quote.clone());
            }
            *envelope = Envelope::new(envelope.peer, &ToVenue::Responses(responses));
            true
        });
    }

    /// Returns an unsubmitted split of [`FAULTY_CLIENT`], and its output, which does not exist yet.
    pub fn create_unsubmitted_split(&mut self, amount: u64) -> (Payment, Funding) {
        let (keys, network) = (derive_test_keys(FAULTY_CLIENT), &mut self.network);
        let amounts = vec![(network.get_asset_id("USD"), amount)];
        let draft = PaymentDraft {
            kind: PaymentKind::Transfer,
            payment_tag: Digest([1; 32]),
            funding: network.create_funding(FAULTY_CLIENT, amounts.clone()),
            payouts: vec![PayoutDraft { payee: keys.address, amounts }],
            expiry_ms: 600_000,
        };
        self.committee.submit(&Submission::Payment(network.deposits.pop().unwrap()));
        let split = create_payment(&keys, &network.configuration, draft, &mut network.rng).unwrap();
        let (payout, nullifier) =
            (&split.body.payouts[0], split.body.compute_nullifier(network.configuration.get_network_id()));
        let mut funding = Funding::default();
        funding.add_notes(
            &[payout.outputs[0].create_note(payout.owner, nullifier, 0).body],
            open_payout_memo(&payout.memo, &keys.viewing_key).unwrap()[0],
        );
        self.run_for(1_000);
        (split, funding)
    }

    /// Returns a buy order of [`FAULTY_CLIENT`] that names both venues.
    pub fn sign_order(&mut self, quantity: u64, limit: &str, dealers: &[&str], funding: &Funding) -> Order {
        let limit_price = self.get_bond().parse_price(limit).ok();
        let draft = OrderDraft {
            order_tag: Digest([2; 32]),
            attempt: 0,
            reference: String::new(),
            lines: vec![DraftLine {
                instrument: BOND_ID.parse().unwrap(),
                side: Side::Buy,
                quantity,
                limit_price,
            }],
            currency_values: Vec::new(),
            dealers: dealers.iter().map(|dealer| derive_test_key(dealer)).collect(),
            venues: vec![0, 1],
            is_claim_allowed: false,
            expiry_ms: self.committee.inspect_ledger(|ledger| ledger.get_header().ledger_time_ms) + 60_000,
            min_quote_expiry_ms: 0,
            funding: funding.clone(),
        };
        let (keys, network) = (derive_test_keys(FAULTY_CLIENT), &mut self.network);
        let network_id = network.configuration.get_network_id();
        let bindings =
            (vireo_protocol::InputBinding::Direct, network.market.find_date_bound(&network.configuration));
        let memo_salt = rand::RngExt::random(&mut network.rng);
        vireo_prover::create_order_with_salt(
            &keys,
            network_id,
            &network.market,
            draft,
            memo_salt,
            bindings,
            &mut network.rng,
        )
        .unwrap()
        .0
    }

    pub fn send_to_coordinator(&mut self, venue: VenueId, order: &Order) {
        let message = ToVenue::Orders { round: 0, orders: vec![order.clone().into()] };
        let envelope = Envelope::new(get_decision_node(venue, venue.into()), &message);
        self.simulation.send_message(get_gateway(FAULTY_CLIENT), envelope);
    }

    /// Returns what [`FAULTY_CLIENT`] has received since the last call.
    pub fn take_venue_messages(&mut self) -> Vec<ToMember> {
        let envelopes = self.simulation.take_messages(get_gateway(FAULTY_CLIENT));
        envelopes.iter().filter_map(|envelope| envelope.decode().ok()).collect()
    }
}
