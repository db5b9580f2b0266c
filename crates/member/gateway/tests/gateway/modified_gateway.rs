//! Lets a test act as a member whose gateway is modified.

use std::collections::BTreeMap;

use vireo_crypto::Digest;
use vireo_market::{
    FundedQuote, Order, Quote, QuoteFunding, UnsignedResponse,
    messages::{ToMember, ToVenue},
};
use vireo_protocol::{
    Event, Payment, PaymentKind, Side, Submission, VenueId,
    rpc::{LedgerResponse, ReadResult},
    wire::Envelope,
};
use vireo_prover::{
    AccountKeys, DraftLine, Funding, FundingDraft, OrderDraft, PaymentDraft, PayoutDraft,
    create_funded_quotes, create_payment, open_payout_memo, testing::*,
};

use crate::fixture::*;

/// A member whose gateway is the test itself.
pub const FAULTY_CLIENT: &str = "client-1";

/// What a modified dealer does with an award that it could fund.
pub enum AwardAnswer {
    Fund,
    Shortfall,
    Ignore,
}

/// Signs the inputs of `funded` for `changed_quote`, or for the quote that `funded` itself states.
fn sign_funding(
    keys: &AccountKeys,
    order_digest: Digest,
    changed_quote: Option<&Quote>,
    funded: &FundedQuote,
) -> QuoteFunding {
    let (body, mut funding) = (&funded.authorization.body, Funding::default());
    funding.add_notes(&body.inputs, funded.terms.funding[0]);
    let quote = changed_quote.cloned().unwrap_or_else(|| Quote {
        dealer: body.dealer,
        prices: funded.terms.prices.clone(),
        expiry_ms: body.expiry_ms,
        award_deadline_ms: body.expiry_ms,
        max_wall_time_ms: body.max_wall_time_ms,
        dealer_secret: funded.terms.dealer_secret.clone(),
        signature: funded.authorization.signature,
    });
    let (expiry_ms, memo_salt) = (body.expiry_ms.min(quote.expiry_ms), funded.terms.memo_key.salt);
    let draft = FundingDraft { keys, order_digest, quote: &quote, funding, expiry_ms, memo_salt };
    QuoteFunding::Funded(Box::new(create_funded_quotes(vec![draft]).remove(0)))
}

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

    /// Makes `dealer` sign each quote anew, as `change_quote` leaves it, and fund that. Its award deadline follows its expiry.
    pub fn change_quotes(&mut self, dealer: &str, change_quote: impl FnMut(&mut Quote) + 'static) {
        self.modify_dealer(dealer, change_quote, |_| AwardAnswer::Fund);
    }

    /// Makes `dealer` sign each funded quote anew, with the inputs that `change_funding` gives it.
    pub fn change_fundings(
        &mut self,
        dealer: &str,
        mut change_funding: impl FnMut(&mut FundedQuote) + 'static,
    ) {
        self.modify_dealer(
            dealer,
            |_| {},
            move |funded| {
                change_funding(funded);
                AwardAnswer::Fund
            },
        );
    }

    /// Calls `change_quote` once for each quote of `dealer`, and `answer_award` once for each of its funded quotes.
    pub fn modify_dealer(
        &mut self,
        dealer: &str,
        mut change_quote: impl FnMut(&mut Quote) + 'static,
        mut answer_award: impl FnMut(&mut FundedQuote) -> AwardAnswer + 'static,
    ) {
        let (keys, gateway) = (derive_test_keys(dealer), get_gateway(dealer));
        let (mut responses, mut fundings) = (BTreeMap::new(), BTreeMap::new());
        self.simulation.set_message_filter(move |sender, envelope| {
            if let (true, Ok(ToMember::Awards(mut awards))) = (envelope.peer == gateway, envelope.decode()) {
                // The gateway does not know the changed quote.
                awards.iter_mut().for_each(|award| award.resent = None);
                *envelope = Envelope::new(gateway, &ToMember::Awards(awards));
            }
            let message = match envelope.decode() {
                Ok(ToVenue::Responses(mut items)) if *sender == gateway => {
                    for (order_digest, response) in &mut items {
                        let Some(mut quote) = response.as_quote().cloned() else { continue };
                        let sign_quote = || {
                            change_quote(&mut quote);
                            let Quote { prices, expiry_ms, max_wall_time_ms, dealer_secret, .. } = quote;
                            let award_deadline_ms = quote.award_deadline_ms.min(expiry_ms);
                            UnsignedResponse::Quote {
                                prices,
                                expiry_ms,
                                award_deadline_ms,
                                max_wall_time_ms,
                                dealer_secret,
                            }
                            .sign(&keys.signing_key, *order_digest)
                        };
                        *response = responses.entry(*order_digest).or_insert_with(sign_quote).clone();
                    }
                    ToVenue::Responses(items)
                }
                Ok(ToVenue::Fundings(mut items)) if *sender == gateway => {
                    items.retain_mut(|(order_digest, _, funding)| {
                        let QuoteFunding::Funded(funded) = funding else { return true };
                        let quote = responses.get(order_digest).and_then(|response| response.as_quote());
                        let answer =
                            fundings.entry(*order_digest).or_insert_with(|| match answer_award(funded) {
                                AwardAnswer::Fund => Some(sign_funding(&keys, *order_digest, quote, funded)),
                                AwardAnswer::Shortfall => {
                                    Some(QuoteFunding::sign_shortfall(&keys.signing_key, order_digest))
                                }
                                AwardAnswer::Ignore => None,
                            });
                        answer.clone().map(|answer| *funding = answer).is_some()
                    });
                    ToVenue::Fundings(items)
                }
                _ => return true,
            };
            *envelope = Envelope::new(envelope.peer, &message);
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
            value_date: None,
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
