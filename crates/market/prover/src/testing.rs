//! A network whose keys are all known, with builders of valid orders, quotes, batches and certificates.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rand::{CryptoRng, RngExt, SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::{Digest, MerkleTree, PublicKey, Secret, Signature, SigningKey, hash};
use vireo_market::{
    Asset, Auction, BondInstrument, Collar, CouponFrequency, DayCount, FundedQuote, Instrument,
    InstrumentKind, MARKET_VERSION, Market, MarketSpec, Member, MemberRole, Order, PRICE_SCALE, Quote,
    QuoteFunding, ReferenceData, ReferencePrice, Response, UnsignedResponse, Waiver,
};
use vireo_protocol::{
    AssetId, CertifiedBlock, CertifiedHeader, ChangeAction, Configuration, Decision, DecisionCertificate,
    GENESIS_VERSION, GenesisSpec, Header, InstructionBatch, Mode, NodeAddress, OpeningBond, Operators,
    Parameters, Payment, PaymentKind, ProvedDecision, Side, SignedChange, Venue, VenueId,
    limits::{DECISION_QUORUM, SETTLEMENT_QUORUM},
};

use crate::{
    AccountKeys, BatchDraft, CertifiedBatch, CertifiedDecision, Defence, DraftLine, Funding, FundingDraft,
    InstructionDraft, OrderDraft, PaymentDraft, PayoutDraft, SealedBatch, create_funded_quotes, create_order,
    create_payment, derive_trade, open_payout_memo,
};

pub const VENUE_COUNT: VenueId = 2;
/// Members are named `dealer-0`, `client-0` and so on, and each is hosted by `gateway-<member>`.
pub const DEALER_COUNT: usize = 4;
pub const CLIENT_COUNT: usize = 2;
/// Of `operator-0` to `operator-2`.
pub const OPERATOR_THRESHOLD: u8 = 2;
pub const OPENING_BOND: u64 = 1_000_000;
pub const BOND_ID: &str = "US91282CLF67";
pub const FX_ID: &str = "EURUSD";

/// Returns the secret of a participant, such as `settlement-3`, `decision-0-2`, `instruction-0-2`, `quorum-0`
/// (a stand-in for the FROST group key), `venue-0` (its bond account), `issuer`, `challenger` or `client-1`.
pub fn derive_test_secret(name: &str) -> Secret {
    Secret::from_bytes(hash("vireo/testing", name).0)
}

pub fn derive_test_keys(name: &str) -> AccountKeys {
    AccountKeys::from_seed(&derive_test_secret(name))
}

pub fn derive_test_key(name: &str) -> PublicKey {
    SigningKey::from_secret(&derive_test_secret(name)).get_public_key()
}

/// Signs with the first `quorum` of `members` that still have their keys from [`create_genesis_spec`].
fn sign_as_committee(
    prefix: &str,
    members: &[PublicKey],
    quorum: usize,
    digest: &Digest,
) -> Vec<(u8, Signature)> {
    let sign = |(index, member): (u8, &PublicKey)| {
        let signing_key = SigningKey::from_secret(&derive_test_secret(&format!("{prefix}-{index}")));
        (signing_key.get_public_key() == *member).then(|| (index, signing_key.sign(digest)))
    };
    (0..).zip(members).filter_map(sign).take(quorum).collect()
}

fn list_member_names() -> impl Iterator<Item = (String, MemberRole)> {
    let dealers = (0..DEALER_COUNT).map(|index| (format!("dealer-{index}"), MemberRole::Dealer));
    dealers.chain((0..CLIENT_COUNT).map(|index| (format!("client-{index}"), MemberRole::Client)))
}

pub fn create_genesis_spec(parameters: Parameters) -> GenesisSpec {
    let create_venue = |venue| Venue {
        decision_nodes: std::array::from_fn(|index| derive_test_key(&format!("decision-{venue}-{index}"))),
        instruction_nodes: std::array::from_fn(|index| {
            derive_test_key(&format!("instruction-{venue}-{index}"))
        }),
        instruction_key: derive_test_key(&format!("quorum-{venue}")),
        bond_account: derive_test_key(&format!("venue-{venue}")),
    };
    let bond_holders = (0..VENUE_COUNT)
        .map(|venue| format!("venue-{venue}"))
        .chain(list_member_names().map(|(name, _)| format!("gateway-{name}")))
        .chain(["challenger".to_owned()]);
    GenesisSpec {
        version: GENESIS_VERSION,
        parameters,
        operators: Operators {
            keys: (0..3).map(|index| derive_test_key(&format!("operator-{index}"))).collect(),
            threshold: OPERATOR_THRESHOLD,
        },
        settlement_nodes: std::array::from_fn(|index| derive_test_key(&format!("settlement-{index}"))),
        venues: (0..VENUE_COUNT).map(create_venue).collect(),
        issuers: vec![derive_test_key("issuer")],
        bond_issuer: derive_test_key("issuer"),
        opening_bonds: bond_holders
            .map(|name| OpeningBond { account: derive_test_key(&name), amount: OPENING_BOND })
            .collect(),
    }
}

pub fn create_market_spec() -> MarketSpec {
    fn parse<T: std::str::FromStr<Err: std::fmt::Debug>>(text: &str) -> T {
        text.parse().expect("the literal is valid")
    }
    let bond = BondInstrument::new(
        parse("3.875"),
        CouponFrequency::Semiannual,
        DayCount::ActualActualIcma,
        parse("2024-08-15"),
        parse("2034-08-15"),
    );
    let create_member = |(name, role): (String, _)| Member {
        id: parse(&name),
        role,
        address: derive_test_keys(&name).address,
        gateway: derive_test_key(&format!("gateway-{name}")),
        is_suspended: false,
    };
    let create_price =
        |encoded_price| ReferencePrice { encoded_price, collar_percent: Collar::from_percent(20) };
    MarketSpec {
        version: MARKET_VERSION,
        settlement_date: parse("2027-01-29"),
        quote_timeout_ms: 1_000,
        asset_salt: hash("vireo/testing", "asset salt"),
        issuers: vec![derive_test_keys("issuer").address],
        issuer_indexes: Default::default(),
        currencies: Vec::new(),
        instruments: vec![
            Instrument { id: parse(BOND_ID), currency: parse("USD"), kind: InstrumentKind::Bond(bond) },
            Instrument {
                id: parse(FX_ID),
                currency: parse("USD"),
                kind: InstrumentKind::Fx { base_currency: parse("EUR") },
            },
        ]
        .into(),
        members: list_member_names().map(create_member).collect(),
        calendar: Default::default(),
        settlement_terms: Default::default(),
        reference_data: ReferenceData {
            // The market prices are 100 and 1.08.
            prices: [
                (parse(BOND_ID), create_price(PRICE_SCALE)),
                (parse(FX_ID), create_price(PRICE_SCALE / 100 * 108)),
            ]
            .into(),
            currency_values: [(parse("USD"), parse("1")), (parse("EUR"), parse("1.08"))].into(),
        }
        .into(),
        price_publisher: None,
        history: Default::default(),
    }
}

/// Returns an unfunded quote that can be awarded until `expiry_ms`.
pub fn create_quote(
    keys: &AccountKeys,
    order_digest: Digest,
    prices: Vec<u64>,
    expiry_ms: u64,
    rng: &mut impl CryptoRng,
) -> Response {
    let dealer_secret = Secret::generate(rng);
    UnsignedResponse::Quote {
        prices,
        expiry_ms,
        award_deadline_ms: expiry_ms,
        max_wall_time_ms: None,
        dealer_secret,
    }
    .sign(&keys.signing_key, order_digest)
}

/// Returns a decline that never expires.
pub fn create_decline(keys: &AccountKeys, order_digest: &Digest) -> Response {
    UnsignedResponse::Decline { award_deadline_ms: u64::MAX }.sign(&keys.signing_key, *order_digest)
}

/// Returns the answer to the award of the quote in `response`.
pub fn create_quote_funding(
    keys: &AccountKeys,
    (order, order_digest): (&Order, Digest),
    response: &Response,
    funding: Funding,
    rng: &mut impl CryptoRng,
) -> QuoteFunding {
    let quote = response.as_quote().expect("only a quote is funded");
    let expiry_ms = quote.get_funding_expiry_ms(order.get_authorization());
    let draft = FundingDraft { keys, order_digest, quote, funding, expiry_ms, memo_salt: rng.random() };
    QuoteFunding::Funded(Box::new(create_funded_quotes(vec![draft]).remove(0)))
}

/// Returns a quote with its funding, as an auction holds its winner.
pub fn create_funded_response(
    keys: &AccountKeys,
    order: (&Order, Digest),
    prices: Vec<u64>,
    funding: Funding,
    expiry_ms: u64,
    rng: &mut impl CryptoRng,
) -> Response {
    let response = create_quote(keys, order.1, prices, expiry_ms, rng);
    let funding = create_quote_funding(keys, order, &response, funding, rng);
    Response::Quote(response.as_quote().expect("the response is a quote").clone(), Some(funding))
}

/// Returns the quote of `dealer` in `auction`, and its funding.
pub fn get_quote_mut<'a>(
    auction: &'a mut Auction,
    dealer: &str,
) -> (&'a mut Quote, &'a mut Option<QuoteFunding>) {
    match auction.responses.iter_mut().find(|response| *response.get_dealer() == derive_test_key(dealer)) {
        Some(Response::Quote(quote, funding)) => (quote, funding),
        _ => panic!("{dealer} has no quote"),
    }
}

/// Changes the funded quote of `dealer` in `auction`, and signs it again.
pub fn change_funded_quote(
    auction: &mut Auction,
    order_digest: &Digest,
    dealer: &str,
    change: impl FnOnce(&mut FundedQuote),
) {
    let Some(QuoteFunding::Funded(funded)) = get_quote_mut(auction, dealer).1 else {
        panic!("{dealer} has no funded quote")
    };
    change(funded);
    funded.authorization.body.terms_digest = funded.terms.compute_digest();
    let digest = funded.authorization.body.compute_digest(order_digest);
    funded.authorization.signature = derive_test_keys(dealer).signing_key.sign(&digest);
}

/// Every method panics on invalid arguments.
pub struct TestNetwork {
    pub configuration: Arc<Configuration>,
    pub market: Arc<Market>,
    pub rng: ChaCha12Rng,
    /// Every deposit that a builder has created. A test applies them before the trades that they fund.
    pub deposits: Vec<Payment>,
    /// The expiry of each authorization that a builder creates.
    pub expiry_ms: u64,
}

impl TestNetwork {
    pub fn new(spec: GenesisSpec) -> Self {
        Self {
            configuration: Arc::new(spec.try_into().expect("the genesis is valid")),
            market: Arc::new(create_market_spec().try_into().expect("the market is valid")),
            rng: ChaCha12Rng::seed_from_u64(1),
            deposits: Vec::new(),
            expiry_ms: 600_000,
        }
    }

    /// Returns the id of a currency code or a bond.
    pub fn get_asset_id(&self, asset: &str) -> AssetId {
        self.market
            .get_asset_id(&asset.parse::<Asset>().expect("the asset is valid"))
            .expect("the asset is listed")
    }

    /// Deposits one note for each of `amounts` into the account of `member`, and returns those notes.
    pub fn create_funding(&mut self, member: &str, amounts: Vec<(AssetId, u64)>) -> Funding {
        let keys = derive_test_keys(member);
        let draft = PaymentDraft {
            kind: PaymentKind::Deposit,
            payment_tag: hash("vireo/testing", &Secret::generate(&mut self.rng)),
            funding: Funding::default(),
            payouts: vec![PayoutDraft { payee: keys.address, amounts }],
            expiry_ms: self.expiry_ms,
        };
        let deposit = create_payment(&derive_test_keys("issuer"), &self.configuration, draft, &mut self.rng);
        let deposit = deposit.expect("the deposit is valid");
        let (payout, nullifier) =
            (&deposit.body.payouts[0], deposit.body.compute_nullifier(self.configuration.get_network_id()));
        let openings = open_payout_memo(&payout.memo, &keys.viewing_key).expect("the memo is for the member");
        let mut funding = Funding::default();
        for (index, (output, opening)) in payout.outputs.iter().zip(openings).enumerate() {
            funding.add_notes(&[output.create_note(payout.owner, nullifier, index).body], opening);
        }
        self.deposits.push(deposit);
        funding
    }

    /// Returns a line from amounts in market units.
    pub fn create_line(
        &self,
        instrument: &str,
        side: Side,
        quantity: &str,
        limit_price: Option<&str>,
    ) -> DraftLine {
        let id = instrument.parse().expect("the id is valid");
        let instrument = self.market.get_instrument(&id).expect("the instrument is listed");
        DraftLine {
            instrument: id,
            side,
            quantity: instrument.parse_quantity(quantity).expect("the quantity is valid"),
            limit_price: limit_price.map(|price| instrument.parse_price(price).expect("the limit is valid")),
        }
    }

    /// Returns an order of `client-0` to the first `dealer_count` dealers, valid at every venue and amply funded.
    pub fn create_order_draft(
        &mut self,
        order_id: &str,
        lines: Vec<DraftLine>,
        dealer_count: usize,
    ) -> OrderDraft {
        OrderDraft {
            order_tag: derive_test_keys("client-0").viewing_key.derive_order_tag(order_id),
            attempt: 0,
            currency_values: Vec::new(),
            reference: order_id.to_owned(),
            dealers: (0..dealer_count).map(|index| derive_test_key(&format!("dealer-{index}"))).collect(),
            venues: (0..VENUE_COUNT).collect(),
            min_quote_expiry_ms: 0,
            value_date: None,
            is_claim_allowed: true,
            expiry_ms: self.expiry_ms,
            funding: self.fund_lines("client-0", vireo_protocol::Party::Client, &lines),
            lines,
        }
    }

    /// Returns the auction of `draft` in which `dealer-<i>` quotes `prices[i]`, in market units for each line.
    ///
    /// Every quote is funded, so that any of them can win. The other named dealers time out.
    pub fn create_auction(&mut self, draft: OrderDraft, prices: &[&[&str]]) -> Auction {
        let (client_keys, lines) = (derive_test_keys("client-0"), draft.lines.clone());
        let created = create_order(
            &client_keys,
            self.configuration.get_network_id(),
            &self.market,
            draft,
            &mut self.rng,
        );
        let (order, order_digest) = created.expect("the draft is valid");
        let mut responses = Vec::new();
        for (index, dealer_prices) in prices.iter().enumerate() {
            let dealer = format!("dealer-{index}");
            let parse_price = |(line, price): (&DraftLine, &&str)| {
                self.market
                    .get_instrument(&line.instrument)
                    .and_then(|instrument| instrument.parse_price(price).ok())
            };
            let prices: Option<_> = lines.iter().zip(*dealer_prices).map(parse_price).collect();
            let funding = self.fund_lines(&dealer, vireo_protocol::Party::Dealer, &lines);
            let (keys, prices) = (derive_test_keys(&dealer), prices.expect("the prices are valid"));
            responses.push(create_funded_response(
                &keys,
                (&order, order_digest),
                prices,
                funding,
                self.expiry_ms,
                &mut self.rng,
            ));
        }
        for (index, dealer) in
            (0..DEALER_COUNT).map(|index| derive_test_keys(&format!("dealer-{index}"))).enumerate()
        {
            if index >= prices.len() && order.terms.dealers.contains(&dealer.get_account()) {
                responses.push(UnsignedResponse::Timeout.sign(&dealer.signing_key, order_digest));
            }
        }
        responses.sort_by_key(|response| *response.get_dealer());
        Auction { order, responses, waiver: None }
    }

    /// Returns an auction for 1,000,000 face of the bond, which `dealer-1` wins against two rivals.
    pub fn create_bond_auction(&mut self, order_id: &str) -> Auction {
        let line = self.create_line(BOND_ID, Side::Buy, "1000000", Some("99.75"));
        let draft = self.create_order_draft(order_id, vec![line], 3);
        self.create_auction(draft, &[&["99.625"], &["99.515625"], &["99.875"]])
    }

    pub fn compute_order_digest(&self, order: &Order) -> Digest {
        order.get_authorization().compute_digest(self.configuration.get_network_id())
    }

    /// Returns `auction` without the response of `dealer`, and with the waiver of `client-0` for it.
    pub fn waive_dealer(&self, auction: &Auction, dealer: &str) -> Auction {
        let (mut auction, dealer) = (auction.clone(), derive_test_key(dealer));
        let dealers =
            auction.waiver.map_or(0, |waiver| waiver.dealers) | auction.order.terms.get_dealer_mask(&dealer);
        let order_digest = self.compute_order_digest(&auction.order);
        auction.responses.retain(|response| *response.get_dealer() != dealer);
        auction.waiver = Some(Waiver::sign(&derive_test_keys("client-0").signing_key, order_digest, dealers));
        auction
    }

    /// Replaces the funding of the quote of `dealer` by its shortfall.
    pub fn sign_shortfall(&self, auction: &mut Auction, dealer: &str) {
        let order_digest = self.compute_order_digest(&auction.order);
        *get_quote_mut(auction, dealer).1 =
            Some(QuoteFunding::sign_shortfall(&derive_test_keys(dealer).signing_key, &order_digest));
    }

    pub fn certify_root(&self, venue: VenueId, root: Digest) -> DecisionCertificate {
        let revision = self.configuration.get_revisions(venue).decision;
        let digest = DecisionCertificate::compute_signing_digest(
            self.configuration.get_network_id(),
            venue,
            revision,
            &root,
        );
        let members = &self.configuration.venues[usize::from(venue)].decision_nodes;
        let signatures = sign_as_committee(&format!("decision-{venue}"), members, DECISION_QUORUM, &digest);
        DecisionCertificate { venue, revision, root, signatures }
    }

    /// Seals and certifies `auctions`, which must all match.
    pub fn certify_auctions(&self, venue: VenueId, auctions: &[Auction]) -> CertifiedBatch {
        let trades: Vec<_> =
            auctions.iter().map(|auction| derive_trade(auction).expect("the auction matches")).collect();
        let sealed = SealedBatch::new(trades.iter());
        let certificate = self.certify_root(venue, sealed.build_tree().get_root());
        CertifiedBatch { certificate, manifest: sealed.manifest, body: Some(sealed.body) }
    }

    /// Certifies `decisions` without a seal, which the ledger does not need.
    pub fn certify_decisions(&self, venue: VenueId, decisions: Vec<Decision>) -> Vec<CertifiedDecision> {
        let tree = MerkleTree::new(decisions.iter().map(Decision::compute_digest).collect());
        let certificate = Arc::new(self.certify_root(venue, tree.get_root()));
        let certify = |(index, decision)| CertifiedDecision {
            proved: ProvedDecision { decision, path: tree.create_path(index) },
            certificate: certificate.clone(),
        };
        decisions.into_iter().enumerate().map(certify).collect()
    }

    /// Certifies `auctions` as one batch, and returns their instructions with the defence of each.
    pub fn create_batch_draft(
        &self,
        venue: VenueId,
        auctions: &[Auction],
        mode: Mode,
    ) -> (BatchDraft, Vec<Defence>) {
        let trades: Vec<_> =
            auctions.iter().map(|auction| derive_trade(auction).expect("the auction matches")).collect();
        let decisions =
            self.certify_decisions(venue, trades.iter().map(|trade| trade.decision.clone()).collect());
        let (drafts, defences) = (trades.into_iter().zip(decisions))
            .map(|(derived, decision)| {
                let claim = derived.trade.order.body.compute_nullifier(self.configuration.get_network_id());
                let defence = Defence { claim, decision: decision.clone(), witness: derived.witness.clone() };
                (InstructionDraft { derived, decision, mode }, defence)
            })
            .unzip();
        (BatchDraft::new(&self.configuration, venue, drafts), defences)
    }

    pub fn complete_batch(&mut self, draft: BatchDraft) -> InstructionBatch {
        let proof = draft.create_proof(&self.configuration, &mut self.rng).expect("the relation holds");
        let quorum_keys = derive_test_keys(&format!("quorum-{}", draft.venue));
        let signature = quorum_keys.signing_key.sign(&draft.compute_digest(&self.configuration));
        draft.into_batch(proof, signature)
    }

    pub fn certify_header(&self, header: Header) -> CertifiedHeader {
        let digest = header.compute_digest(self.configuration.get_network_id());
        let nodes = &self.configuration.find_epoch(header.height).settlement_nodes;
        let signatures = sign_as_committee("settlement", nodes, SETTLEMENT_QUORUM, &digest);
        CertifiedHeader::new(header, signatures)
    }

    /// Applies the configuration changes of `block` to `configuration`.
    pub fn apply_changes(&mut self, block: &CertifiedBlock) {
        let result = self.configuration.apply_receipts(block.list_change_receipts(), &mut self.rng);
        result.expect("the ledger has executed the changes");
    }

    /// Returns the next change, with the signatures of a threshold of the genesis file's operators.
    pub fn sign_change(&self, action: ChangeAction, addresses: Vec<NodeAddress>) -> SignedChange {
        let change = self.configuration.create_change(action, addresses).expect("the action applies");
        let mut signed = SignedChange::new(change);
        for index in 0..OPERATOR_THRESHOLD {
            signed.add_signature(&derive_test_keys(&format!("operator-{index}")).signing_key);
        }
        signed
    }

    /// Deposits 10^12 minor units for each line's leg that `payer` delivers.
    fn fund_lines(&mut self, member: &str, payer: vireo_protocol::Party, lines: &[DraftLine]) -> Funding {
        const AMOUNT: u64 = 1_000_000_000_000;
        let get_assets = |line: &DraftLine| self.market.get_line_assets(&line.instrument, line.side);
        let amounts = lines
            .iter()
            .filter_map(get_assets)
            .map(|assets| assets.select_leg(payer, AMOUNT, AMOUNT))
            .collect();
        self.create_funding(member, amounts)
    }
}

/// The auctions that coordinators have proposed. A certified batch holds only their winning trades.
#[derive(Default)]
pub struct ProposedAuctions {
    /// By the digest of the auction's decision.
    auctions: BTreeMap<Digest, Auction>,
    auction_digests: BTreeSet<Digest>,
}

impl ProposedAuctions {
    pub fn add_auctions(&mut self, auctions: &[Arc<Auction>]) {
        for auction in auctions
            .iter()
            .filter(|auction| self.auction_digests.insert(vireo_crypto::hash("vireo/testing", auction)))
        {
            if let Ok(derived) = derive_trade(auction) {
                self.auctions.insert(derived.decision.compute_digest(), Auction::clone(auction));
            }
        }
    }

    /// Returns the auction behind each trade of `batch`, all of which must have been added.
    pub fn list_auctions(&self, batch: &CertifiedBatch) -> Vec<Auction> {
        batch.manifest.trades.iter().map(|trade| self.auctions[&trade.decision_digest].clone()).collect()
    }
}

impl Default for TestNetwork {
    fn default() -> Self {
        Self::new(create_genesis_spec(Parameters::default()))
    }
}
