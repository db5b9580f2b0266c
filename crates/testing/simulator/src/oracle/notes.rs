//! The notes and escrows in plaintext. Each event must move exactly what its owners signed.

mod obligations;

use std::collections::{BTreeMap, BTreeSet};

use vireo_crypto::{Digest, Opening, PublicKey, Signature};
use vireo_market::{Auction, FundedQuote, Order, Quote, QuoteFunding, Response, Waiver};
use vireo_protocol::{
    AssetId, Header, InputNote, LineLegs, Note, Nullifier, Party, PaymentEffects, PaymentKind, Side,
    TradeEffects, TradeReference, list_input_nullifiers, list_leg_notes,
};
use vireo_prover::{derive_trade, open_payout_memo};

use self::obligations::Obligations;
use super::operations::AppliedPayment;
use crate::{
    Promise,
    directory::{DIRECTORY, ISSUER, get_keys, get_name},
    report::{CheckResult, require},
};

const PRICE_SCALE: i128 = 1_000_000_000_000;

/// An account's total of each asset that it holds.
pub type Holdings = BTreeMap<AssetId, u128>;

/// A trade that the ledger has accepted.
pub struct AcceptedTrade {
    pub reference: TradeReference,
    /// Names the attempt.
    pub order_digest: Digest,
    pub prices: Vec<u64>,
    pub cash: Vec<u64>,
    /// Whether the client's memo still has the salt that holds the fingerprint of the order's terms.
    pub has_fingerprint: bool,
    pub is_netted: bool,
    /// `None` while the legs are in escrow.
    pub was_refunded: Option<bool>,
    legs: Vec<LineLegs>,
    /// The quantity and the cash of each line.
    openings: Vec<(Opening, Opening)>,
}

#[derive(Default)]
pub struct Notes {
    /// Every attempt that a client has signed, by nullifier and digest.
    orders: BTreeMap<Nullifier, BTreeMap<Digest, Order>>,
    /// Every response that a dealer has signed, by order digest.
    responses: BTreeMap<Digest, Vec<Response>>,
    /// Every funding that a dealer has signed, by order digest.
    fundings: BTreeMap<Digest, Vec<FundedQuote>>,
    unspent: BTreeMap<Nullifier, (Note, Opening)>,
    /// Of the open obligations and sets. The ledger keeps them among its unspent notes.
    obligation_ids: BTreeSet<Nullifier>,
    obligations: Obligations,
    /// The nullifiers of all applied orders and payments, and of all notes that ever existed.
    used_nullifiers: BTreeSet<Nullifier>,
    pub trades: BTreeMap<Nullifier, AcceptedTrade>,
    pub payments: Vec<AppliedPayment>,
}

impl Notes {
    /// Returns the digest of the attempt if it is new.
    pub fn record_order(&mut self, order: Order) -> Option<Digest> {
        let (network_id, body) = (DIRECTORY.configuration.get_network_id(), order.get_authorization());
        let attempts = self.orders.entry(body.compute_nullifier(network_id)).or_default();
        let digest = body.compute_digest(network_id);
        attempts.insert(digest, order).is_none().then_some(digest)
    }

    /// Returns whether the response is new.
    pub fn record_response(&mut self, order_digest: Digest, response: Response) -> bool {
        let responses = self.responses.entry(order_digest).or_default();
        let is_new = !responses.contains(&response);
        responses.extend(is_new.then_some(response));
        is_new
    }

    /// Returns whether the funding is new.
    pub fn record_funding(&mut self, order_digest: Digest, funded: &FundedQuote) -> bool {
        let fundings = self.fundings.entry(order_digest).or_default();
        let is_new = !fundings.contains(funded);
        fundings.extend(is_new.then(|| funded.clone()));
        is_new
    }

    /// Returns the attempt `order_digest`, which a client has sent.
    pub fn get_attempt(&self, order_digest: &Digest) -> &Order {
        self.orders.values().find_map(|attempts| attempts.get(order_digest)).expect("the attempt was sent")
    }

    pub fn get_attempt_order_id(&self, order_digest: &Digest) -> &str {
        &self.get_attempt(order_digest).request.terms.reference
    }

    /// Returns whether the gateway of `dealer` has signed that its program did not answer the attempt `order_digest`.
    pub fn has_signed_timeout(&self, order_digest: &Digest, dealer: &PublicKey) -> bool {
        (self.responses.get(order_digest).into_iter().flatten())
            .any(|response| matches!(response, Response::Timeout { dealer: signer, .. } if signer == dealer))
    }

    pub fn get_order_id(&self, nullifier: &Nullifier) -> &str {
        let order = self.orders.get(nullifier).and_then(|attempts| attempts.values().next());
        order.map_or("an unknown order", |order| &order.request.terms.reference)
    }

    pub fn sum_holdings(&self, account: &PublicKey) -> Holdings {
        let mut holdings = Holdings::new();
        for (note, opening) in
            self.unspent.values().filter(|(note, opening)| note.owner == *account && opening.value > 0)
        {
            *holdings.entry(note.body.asset).or_default() += opening.value as u128;
        }
        holdings
    }

    pub fn are_unspent(&self, ids: &[Nullifier]) -> bool {
        ids.iter().all(|id| self.unspent.contains_key(id))
    }

    pub fn check_unspent(&self, height: u64, ledger_notes: &BTreeSet<Nullifier>) -> CheckResult {
        require!(
            P2,
            self.unspent.keys().eq(ledger_notes.difference(&self.obligation_ids))
                && self.obligation_ids.is_subset(ledger_notes),
            "the unspent notes at height {height} differ from the model's"
        );
        Ok(())
    }

    fn consume_nullifier(&mut self, nullifier: Nullifier) -> CheckResult {
        require!(P3, self.used_nullifiers.insert(nullifier), "nullifier {nullifier:.8} is used twice");
        Ok(())
    }

    /// Returns the total of the notes for each asset.
    fn spend_notes(
        &mut self,
        owner: &PublicKey,
        ids: &[Nullifier],
    ) -> CheckResult<BTreeMap<AssetId, Opening>> {
        let mut totals = BTreeMap::<_, Opening>::new();
        for id in ids {
            let (note, opening) = self
                .unspent
                .remove(id)
                .ok_or((Promise::P3, format!("note {id:.8} is spent or never existed")))?;
            require!(
                P10,
                note.owner == *owner,
                "{} spent a note of {}",
                get_name(owner),
                get_name(&note.owner)
            );
            *totals.entry(note.body.asset).or_default() += opening;
        }
        Ok(totals)
    }

    fn create_note(&mut self, note: Note, opening: Opening) -> CheckResult {
        let is_opened = opening.get_amount().is_some() && opening.commit() == note.body.commitment;
        require!(P9, is_opened, "a new note of {} is negative or has another amount", get_name(&note.owner));
        let id = note.compute_nullifier();
        self.unspent.insert(id, (note, opening));
        self.consume_nullifier(id)
    }

    pub fn apply_payment(&mut self, height: u64, effects: &PaymentEffects) -> CheckResult {
        self.consume_nullifier(effects.nullifier)?;
        let mut residues = self.spend_notes(&effects.sender, &effects.spent_notes)?;
        let open_payout = |payout: &vireo_protocol::Payout| {
            open_payout_memo(&payout.memo, &get_keys(get_name(&payout.owner)).viewing_key).ok_or((
                Promise::P11,
                format!("{} cannot open the memo of a payout", get_name(&payout.owner)),
            ))
        };
        let mut outputs = Vec::new();
        for payout in &effects.payouts {
            for (output, opening) in payout.outputs.iter().zip(open_payout(payout)?) {
                *residues.entry(output.asset).or_default() -= opening;
                let asset = DIRECTORY.market.get_asset(&output.asset).expect("the asset is listed");
                outputs.push((payout.owner, asset.clone(), opening.value as u64));
            }
        }
        self.payments.push(AppliedPayment {
            height,
            nullifier: effects.nullifier,
            kind: effects.kind,
            sender: effects.sender,
            outputs,
        });
        let is_balanced = match effects.kind {
            PaymentKind::Deposit => get_name(&effects.sender) == ISSUER,
            _ => residues.values().all(|residue| residue.value == 0),
        };
        require!(P9, is_balanced, "a {:?} of {} does not balance", effects.kind, get_name(&effects.sender));
        for (payout, notes) in effects.list_payout_notes() {
            for (note, opening) in notes.into_iter().zip(open_payout(payout)?) {
                self.create_note(note, opening)?;
            }
        }
        Ok(())
    }

    /// Returns each signed attempt and quote that has the event's parties and inputs, as an auction of one quote.
    fn list_authorizations<'a>(&'a self, effects: &'a TradeEffects) -> impl Iterator<Item = Auction> + 'a {
        let reference = &effects.reference;
        let has_inputs = move |party, inputs: &[InputNote]| {
            list_input_nullifiers(reference.get_account(party), inputs).eq(effects
                .get_party(party)
                .spent_notes
                .iter()
                .copied())
        };
        (self.orders.get(&reference.nullifier).into_iter().flatten())
            .filter(move |(_, order)| has_inputs(Party::Client, &order.get_authorization().inputs))
            .flat_map(move |(digest, order)| {
                (self.fundings.get(digest).into_iter().flatten())
                    .filter(move |funded| has_inputs(Party::Dealer, &funded.authorization.body.inputs))
                    .filter_map(move |funded| self.create_auction(digest, order, funded))
            })
    }

    /// Returns an auction that `funded` wins, if its dealer has quoted those prices for that long.
    fn create_auction(&self, order_digest: &Digest, order: &Order, funded: &FundedQuote) -> Option<Auction> {
        let (body, terms) = (&funded.authorization.body, &funded.terms);
        let quote =
            self.responses.get(order_digest)?.iter().filter_map(Response::as_quote).find(|quote| {
                (quote.dealer, &quote.prices, &quote.dealer_secret)
                    == (body.dealer, &terms.prices, &terms.dealer_secret)
                    && body.expiry_ms <= quote.expiry_ms
            })?;
        let quote = Quote { expiry_ms: u64::MAX, award_deadline_ms: u64::MAX, ..quote.clone() };
        let dealers = !order.terms.get_dealer_mask(&body.dealer);
        Some(Auction {
            order: order.clone(),
            responses: vec![Response::Quote(quote, Some(QuoteFunding::Funded(Box::new(funded.clone()))))],
            waiver: Some(Waiver { order_digest: *order_digest, dealers, signature: Signature([0; 64]) }),
        })
    }

    /// Returns the trade of `effects`, if both parties have signed it.
    fn open_trade(
        &mut self,
        header: &Header,
        effects: &TradeEffects,
        is_claim: bool,
    ) -> CheckResult<AcceptedTrade> {
        let reference = effects.reference;
        let order_id = self.get_order_id(&reference.nullifier).to_owned();
        self.consume_nullifier(reference.nullifier)?;
        // The prover supplies only the blindings. Every amount is computed again below.
        let (auction, derived) = (self.list_authorizations(effects))
            .filter_map(|auction| derive_trade(&auction).ok().map(|derived| (auction, derived)))
            .find(|(_, derived)| effects.lines.iter().map(|line| &line.cash).eq(&derived.trade.cash))
            .ok_or((Promise::P10, format!("no signed order and quote give the trade of {order_id}")))?;
        let (order, quote) = (&auction.order, auction.select_winner().expect("it has a trade").winner.quote);
        let signed = order.get_authorization();
        let is_authorized = header.ledger_time_ms < signed.expiry_ms.min(quote.authorization.body.expiry_ms)
            && signed.venues.contains(&reference.venue)
            && (signed.is_claim_allowed || !is_claim);
        require!(
            P10,
            is_authorized,
            "the trade of {order_id} is expired, or has a venue or mode that is not allowed"
        );
        let mut trade = AcceptedTrade {
            reference,
            order_digest: signed.compute_digest(DIRECTORY.configuration.get_network_id()),
            prices: quote.terms.prices.clone(),
            cash: Vec::new(),
            has_fingerprint: effects.client.memo.0.starts_with(&order.terms.memo_key.salt),
            is_netted: signed.is_netted,
            was_refunded: None,
            legs: effects.lines.clone(),
            openings: Vec::new(),
        };
        for (index, (legs, values)) in effects.lines.iter().zip(&derived.values.lines).enumerate() {
            let (line, price, limit) =
                (&order.request.terms.lines[index], trade.prices[index], order.terms.limits[index]);
            let is_signed = legs.assets == signed.lines[index].assets
                && legs.quantity == signed.lines[index].quantity
                && if legs.assets.side == Side::Buy { price <= limit } else { price >= limit };
            require!(
                P10,
                is_signed,
                "line {index} of {order_id} has other assets, quantity or price than signed"
            );
            let principal = (i128::from(line.quantity) * i128::from(price) + PRICE_SCALE / 2) / PRICE_SCALE;
            let is_exact = (values.quantity.value, values.cash.value)
                == (line.quantity.into(), principal + i128::from(line.accrued));
            require!(P9, is_exact, "the cash of line {index} of {order_id} is not quantity times price");
            trade.cash.push(values.cash.value as u64);
            trade.openings.push((values.quantity, values.cash));
        }
        Ok(trade)
    }

    /// Records the obligation, and moves nothing.
    pub fn book_trade(&mut self, header: &Header, effects: &TradeEffects) -> CheckResult {
        let (trade, nullifier) = (self.open_trade(header, effects, false)?, effects.reference.nullifier);
        require!(
            P10,
            trade.is_netted,
            "{} is booked, and was not signed as netted",
            self.get_order_id(&nullifier)
        );
        self.add_obligation(effects)?;
        self.trades.insert(nullifier, AcceptedTrade { was_refunded: Some(false), ..trade });
        Ok(())
    }

    /// Spends the inputs, creates the change, and puts the legs into escrow.
    pub fn apply_trade(&mut self, header: &Header, effects: &TradeEffects, is_claim: bool) -> CheckResult {
        let (trade, reference) = (self.open_trade(header, effects, is_claim)?, effects.reference);
        let order_id = self.get_order_id(&reference.nullifier).to_owned();
        require!(P10, !trade.is_netted, "the netted order {order_id} has moved notes");
        for party in Party::ALL {
            let mut change =
                self.spend_notes(&reference.get_account(party), &effects.get_party(party).spent_notes)?;
            for (legs, &(quantity, cash)) in trade.legs.iter().zip(&trade.openings) {
                let (asset, amount) = legs.assets.select_leg(party, quantity, cash);
                *change.entry(asset).or_default() -= amount;
            }
            for note in effects.list_change_notes(party) {
                self.create_note(note, change.remove(&note.body.asset).unwrap_or_default())?;
            }
            require!(P9, change.is_empty(), "the {party:?} of {order_id} lacks a change note");
        }
        self.trades.insert(reference.nullifier, trade);
        Ok(())
    }

    /// Gives all legs to their payees, or with `is_refund` to their payers.
    pub fn release_escrow(&mut self, reference: &TradeReference, is_refund: bool) -> CheckResult {
        let trade = (self.trades.get_mut(&reference.nullifier))
            .filter(|trade| trade.reference == *reference && trade.was_refunded.is_none())
            .ok_or((Promise::P3, format!("claim {:.8} is unknown or already final", reference.nullifier)))?;
        trade.was_refunded = Some(is_refund);
        let mut notes = Vec::new();
        for payer in Party::ALL {
            let owner = if is_refund { payer } else { payer.get_counterparty() };
            let openings = (trade.legs.iter().zip(&trade.openings))
                .map(|(legs, &(quantity, cash))| legs.assets.select_leg(payer, quantity, cash).1);
            notes.extend(list_leg_notes(reference, &trade.legs, payer, owner).zip(openings));
        }
        notes.into_iter().try_for_each(|(note, opening)| self.create_note(note, opening))
    }
}
