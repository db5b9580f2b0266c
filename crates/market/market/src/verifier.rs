//! Checks requests, orders and responses, deferring their hashes and curve arithmetic to one batch.

use rand::CryptoRng;
use vireo_crypto::{Digest, EncodedPoints, HintTable, InvalidItem, Opening, OpeningBatch, SignatureBatch};
use vireo_protocol::{
    Configuration, InputNote, Party, ShapeError, Signed, VenueId, check_count, compute_quote_digests,
    limits::MAX_QUOTES_PER_ORDER, list_input_assets,
};

use crate::{
    Auction, AuctionTerms, FundedQuote, MAX_REFERENCE_BYTES, Market, MemberRole, Order, Quote, QuoteFunding,
    QuoteTerms, Request, RequestTerms, Response, Waiver, auction::is_funded, compute_shortfall_digest,
    derive_limit_openings, derive_price_openings, derive_request_openings, quote::compute_signed_digests,
};

/// No variant holds a plaintext value, so that any process may log it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerificationError {
    #[error(transparent)]
    Shape(#[from] ShapeError),
    #[error("the terms do not match the signed terms_digest")]
    TermsMismatch,
    #[error("the client's account is not a member")]
    UnknownClient,
    #[error("the member is suspended")]
    Suspended,
    #[error("the settlement_date is not the market's")]
    WrongDate,
    #[error(
        "the value date is not a business day of line index {0}, is too distant, or the market takes no netted order"
    )]
    InvalidValueDate(usize),
    #[error("the dealers are not distinct dealer accounts in ascending order")]
    InvalidDealers,
    #[error("the order does not name the responding dealer")]
    DealerNotNamed,
    #[error("line index {0} names an instrument that is unlisted, not tradable or not its signed assets")]
    InvalidInstrument(usize),
    #[error("line index {0} has a zero quantity, an invalid terms amount or the wrong accrued interest")]
    InvalidAmounts(usize),
    #[error(
        "line index {0} has a quantity that breaks the bond's min_denomination or denomination_increment"
    )]
    InvalidDenomination(usize),
    #[error("currency_values does not list the currency of each line of the package")]
    InvalidCurrencyValues,
    #[error("a price is zero or stands for no FX rate, or the total cash exceeds the largest amount")]
    InvalidPrice,
    #[error("the funding totals are malformed, or do not cover the dealer's legs")]
    InvalidFunding,
    #[error("the quote's award_deadline_ms is after its expiry_ms")]
    InvalidDeadline,
    #[error(
        "the funded quote differs from its quote in dealer, prices, dealer_secret, expiry_ms or max_wall_time_ms"
    )]
    FundingMismatch,
    #[error("a dealer has neither responded nor been waived, or the best quote lacks its funding")]
    IncompleteAuction,
    #[error("a signature is invalid")]
    InvalidSignature,
    #[error("an opening does not match its commitment")]
    InvalidOpening,
}

/// Nothing that was added is valid until [`Verifier::verify`] succeeds.
pub struct Verifier<'a> {
    configuration: &'a Configuration,
    market: &'a Market,
    /// Each with its order's digest.
    requests: Vec<(&'a Request, Digest)>,
    orders: Vec<&'a Order>,
    /// Each with its order's digest.
    quotes: Vec<(&'a FundedQuote, Digest)>,
    responses: Vec<(&'a Response, Digest, VenueId)>,
    signatures: SignatureBatch,
    openings: OpeningBatch,
}

fn ensure(condition: bool, error: VerificationError) -> Result<(), VerificationError> {
    if condition { Ok(()) } else { Err(error) }
}

/// Checks everything about a request but its signature and openings.
pub fn check_request(market: &Market, request: &Request, venue: VenueId) -> Result<(), VerificationError> {
    check_request_fields(market, request, venue)?;
    check_request_digests([request].into_iter())
}

fn check_digests(
    actual: Vec<Digest>,
    expected: impl Iterator<Item = Digest>,
) -> Result<(), VerificationError> {
    ensure(expected.eq(actual), VerificationError::TermsMismatch)
}

fn check_request_digests<'a>(
    requests: impl Iterator<Item = &'a Request> + Clone,
) -> Result<(), VerificationError> {
    let digests = RequestTerms::compute_digests(requests.clone().map(|request| &request.terms));
    check_digests(digests, requests.map(|request| request.authorization.body.terms_digest))
}

fn check_auction_digests(orders: &[&Order]) -> Result<(), VerificationError> {
    let digests = AuctionTerms::compute_digests(orders.iter().map(|order| &order.terms));
    check_digests(digests, orders.iter().map(|order| order.request.terms.auction_digest))
}

fn check_quote_digests<'a>(
    quotes: impl Iterator<Item = &'a FundedQuote> + Clone,
) -> Result<(), VerificationError> {
    let digests = QuoteTerms::compute_digests(quotes.clone().map(|quote| &quote.terms));
    check_digests(digests, quotes.map(|quote| quote.authorization.body.terms_digest))
}

fn check_request_fields(market: &Market, request: &Request, venue: VenueId) -> Result<(), VerificationError> {
    let (authorization, terms) = (&request.authorization.body, &request.terms);
    authorization.check_lines_and_venues(venue)?;
    let line_count = authorization.lines.len();
    check_count("plaintext lines", terms.lines.len(), line_count, line_count)?;
    check_count("reference bytes", terms.reference.len(), 0, MAX_REFERENCE_BYTES)?;
    let client =
        market.get_member_by_account(&authorization.client).ok_or(VerificationError::UnknownClient)?;
    ensure(!client.is_suspended, VerificationError::Suspended)?;
    let date = terms.settlement_date;
    let is_forward = authorization.is_netted && date > market.settlement_date;
    ensure(is_forward || market.is_open_date(date, authorization.expiry_ms), VerificationError::WrongDate)?;
    for (index, (signed, line)) in authorization.lines.iter().zip(&terms.lines).enumerate() {
        let instrument = (market.get_instrument(&line.instrument))
            .filter(|instrument| market.check_tradable(instrument, date).is_ok())
            .filter(|_| market.get_line_assets(&line.instrument, signed.assets.side) == Some(signed.assets))
            .ok_or(VerificationError::InvalidInstrument(index))?;
        if authorization.is_netted {
            market.check_value_date(instrument, date).or(Err(VerificationError::InvalidValueDate(index)))?;
        }
        (instrument.check_terms_amount(line.quantity, line_count))
            .or(Err(VerificationError::InvalidAmounts(index)))?;
        let is_accrued_exact = instrument.compute_accrued(line.quantity, date) == Ok(line.accrued);
        ensure(line.quantity > 0 && is_accrued_exact, VerificationError::InvalidAmounts(index))?;
        instrument
            .check_denomination(line.quantity)
            .or(Err(VerificationError::InvalidDenomination(index)))?;
    }
    Ok(())
}

/// Checks everything about an order but its signature and openings, which costs no curve arithmetic.
pub fn check_order(market: &Market, order: &Order, venue: VenueId) -> Result<(), VerificationError> {
    check_order_fields(market, order, venue)?;
    check_auction_digests(&[order])?;
    check_request_digests([&order.request].into_iter())
}

fn check_order_fields(market: &Market, order: &Order, venue: VenueId) -> Result<(), VerificationError> {
    let (authorization, terms) = (order.get_authorization(), &order.terms);
    check_count("dealers", terms.dealers.len(), 1, MAX_QUOTES_PER_ORDER)?;
    check_count("limits", terms.limits.len(), authorization.lines.len(), authorization.lines.len())?;
    let is_dealer = |account| {
        market.get_member_by_account(account).is_some_and(|member| member.role == MemberRole::Dealer)
    };
    let is_ascending = terms.dealers.is_sorted_by(|left, right| left < right);
    ensure(is_ascending && terms.dealers.iter().all(is_dealer), VerificationError::InvalidDealers)?;
    check_request_fields(market, &order.request, venue)?;
    authorization.check_shape(venue)?;
    let lines = &order.request.terms.lines;
    let instruments =
        lines.iter().filter(|_| lines.len() > 1).filter_map(|line| market.get_instrument(&line.instrument));
    let values: std::collections::BTreeMap<_, _> = terms.currency_values.iter().copied().collect();
    let is_consistent = terms.currency_values.iter().all(|(currency, value)| values[currency] == *value);
    ensure(is_consistent, VerificationError::InvalidCurrencyValues)?;
    let valued_currencies = terms.currency_values.iter().map(|(currency, _)| *currency);
    ensure(
        valued_currencies.eq(instruments.map(|instrument| instrument.currency)),
        VerificationError::InvalidCurrencyValues,
    )?;
    check_funding(&authorization.inputs, &terms.funding)
}

/// Checks everything about a response to `order` but its signature and its funding.
pub fn check_response(market: &Market, order: &Order, response: &Response) -> Result<(), VerificationError> {
    ensure(order.terms.dealers.contains(response.get_dealer()), VerificationError::DealerNotNamed)?;
    let Some(Quote { dealer, prices, expiry_ms, award_deadline_ms, .. }) = response.as_quote() else {
        return Ok(());
    };
    let is_suspended = market.get_member_by_account(dealer).is_some_and(|dealer| dealer.is_suspended);
    ensure(!is_suspended, VerificationError::Suspended)?;
    let lines = &order.request.terms.lines;
    check_count("plaintext prices", prices.len(), lines.len(), lines.len())?;
    let is_exact = (lines.iter().zip(prices))
        .all(|(line, &price)| price != 0 && line.compute_signed_price(price) == Some(price));
    ensure(award_deadline_ms <= expiry_ms, VerificationError::InvalidDeadline)?;
    ensure(is_exact && order.request.compute_cash(prices).is_some(), VerificationError::InvalidPrice)
}

/// Checks everything about the funding of `quote` but its terms digest, signature and openings.
pub fn check_funded_quote(
    order: &Order,
    quote: &Quote,
    funded: &FundedQuote,
) -> Result<(), VerificationError> {
    let (authorization, terms, request) = (&funded.authorization.body, &funded.terms, &order.request);
    authorization.check_shape(order.get_authorization())?;
    let is_same_quote = authorization.dealer == quote.dealer
        && terms.prices == quote.prices
        && terms.dealer_secret == quote.dealer_secret
        && authorization.max_wall_time_ms == quote.max_wall_time_ms
        && authorization.expiry_ms == quote.get_funding_expiry_ms(order.get_authorization());
    ensure(is_same_quote, VerificationError::FundingMismatch)?;
    let line_count = authorization.prices.len();
    check_count("plaintext prices", terms.prices.len(), line_count, line_count)?;
    let cash = request.compute_cash(&terms.prices).ok_or(VerificationError::InvalidPrice)?;
    let required_amounts = request.sum_legs(Party::Dealer, &cash);
    ensure(
        order.get_authorization().is_netted
            || is_funded(&authorization.inputs, &terms.funding, &required_amounts),
        VerificationError::InvalidFunding,
    )?;
    check_funding(&authorization.inputs, &terms.funding)
}

fn check_funding(inputs: &[InputNote], funding: &[Opening]) -> Result<(), VerificationError> {
    let is_in_range = funding.iter().all(|total| total.get_amount().is_some());
    ensure(is_in_range && funding.len() == list_input_assets(inputs).len(), VerificationError::InvalidFunding)
}

impl Auction {
    /// Checks that the responses are those of distinct dealers, in ascending order.
    pub fn check_response_order(&self) -> Result<(), VerificationError> {
        let is_ascending = self.responses.is_sorted_by(|left, right| left.get_dealer() < right.get_dealer());
        ensure(is_ascending, VerificationError::InvalidDealers)
    }
}

/// Lists the points that a [`Verifier`] decodes for `auctions`, apart from public keys.
pub fn list_auction_points<'a>(auctions: impl Iterator<Item = &'a Auction>) -> EncodedPoints {
    let (mut signatures, mut commitments) = (Vec::new(), Vec::new());
    for Auction { order, responses, waiver } in auctions {
        let Signed { body, signature } = &order.request.authorization;
        signatures.push(*signature);
        signatures.extend(waiver.map(|waiver| waiver.signature));
        commitments.extend(body.lines.iter().flat_map(|line| [line.quantity, line.accrued, line.limit]));
        commitments.extend(body.inputs.iter().map(|input| input.commitment));
        for response in responses {
            signatures.push(*response.get_signature());
            match response.get_funding() {
                Some(QuoteFunding::Funded(funded)) => {
                    let Signed { body, signature } = &funded.authorization;
                    signatures.push(*signature);
                    commitments.extend(&body.prices);
                    commitments.extend(body.inputs.iter().map(|input| input.commitment));
                }
                Some(QuoteFunding::Shortfall(signature)) => signatures.push(*signature),
                None => {}
            }
        }
    }
    EncodedPoints { signatures, commitments }
}

impl<'a> Verifier<'a> {
    pub fn new(configuration: &'a Configuration, market: &'a Market) -> Self {
        Self {
            configuration,
            market,
            requests: Vec::new(),
            orders: Vec::new(),
            quotes: Vec::new(),
            responses: Vec::new(),
            signatures: SignatureBatch::new(),
            openings: OpeningBatch::new(),
        }
    }

    /// Adds what a dealer checks, and returns the order's digest.
    pub fn add_request(&mut self, request: &'a Request, venue: VenueId) -> Result<Digest, VerificationError> {
        check_request_fields(self.market, request, venue)?;
        self.check_rules(request)?;
        let order_digest = request.authorization.body.compute_digest(self.configuration.get_network_id());
        self.requests.push((request, order_digest));
        Ok(order_digest)
    }

    /// Adds what a venue checks. The caller must have computed `order_digest` from `order`.
    pub fn add_order(
        &mut self,
        order: &'a Order,
        order_digest: &Digest,
        venue: VenueId,
    ) -> Result<(), VerificationError> {
        check_order_fields(self.market, order, venue)?;
        self.check_rules(&order.request)?;
        check_count(
            "dealers",
            order.terms.dealers.len(),
            1,
            self.configuration.get_rules().get_max_quote_count(),
        )?;
        let authorization = order.get_authorization();
        authorization.check_input_binding(self.configuration.get_rules())?;
        authorization.check_date_bound(self.configuration.get_rules())?;
        self.add_funding(&authorization.inputs, &order.terms.funding);
        self.orders.push(order);
        self.requests.push((&order.request, *order_digest));
        Ok(())
    }

    /// Refuses netting and accrued interest that the ledger's rules cannot settle.
    fn check_rules(&self, request: &Request) -> Result<(), VerificationError> {
        request.authorization.body.check_netting(self.configuration.get_rules())?;
        let index = request.terms.lines.iter().position(|line| line.accrued < 0);
        let index = index.filter(|_| !self.configuration.get_rules().allows_negative_accrued());
        index.map_or(Ok(()), |index| Err(VerificationError::InvalidAmounts(index)))
    }

    /// Adds a response to `order`, without its funding. The order must itself be verified.
    pub fn add_response(
        &mut self,
        order: &Order,
        order_digest: &Digest,
        response: &'a Response,
        venue: VenueId,
    ) -> Result<(), VerificationError> {
        check_response(self.market, order, response)?;
        self.responses.push((response, *order_digest, venue));
        Ok(())
    }

    /// Adds the funding of `response`, if it has one.
    pub fn add_quote_funding(
        &mut self,
        order: &Order,
        order_digest: &Digest,
        response: &'a Response,
    ) -> Result<(), VerificationError> {
        match response {
            Response::Quote(quote, Some(QuoteFunding::Funded(funded))) => {
                check_funded_quote(order, quote, funded)?;
                funded.authorization.body.check_wall_time_bound(self.configuration.get_rules())?;
                self.add_funding(&funded.authorization.body.inputs, &funded.terms.funding);
                self.quotes.push((funded, *order_digest));
            }
            Response::Quote(quote, Some(QuoteFunding::Shortfall(signature))) => {
                self.signatures.add(&quote.dealer, &compute_shortfall_digest(order_digest), signature);
            }
            _ => {}
        }
        Ok(())
    }

    pub fn add_waiver(&mut self, order: &Order, order_digest: &Digest, waiver: &Waiver) {
        let digest = Waiver::compute_digest(order_digest, waiver.dealers);
        self.signatures.add(&order.get_authorization().client, &digest, &waiver.signature);
    }

    /// Adds an order with all its responses, fundings and its waiver, and returns the order's digest.
    pub fn add_auction(&mut self, auction: &'a Auction, venue: VenueId) -> Result<Digest, VerificationError> {
        auction.check_response_order()?;
        let order = &auction.order;
        let order_digest = order.get_authorization().compute_digest(self.configuration.get_network_id());
        self.add_order(order, &order_digest, venue)?;
        for response in &auction.responses {
            self.add_response(order, &order_digest, response, venue)?;
            self.add_quote_funding(order, &order_digest, response)?;
        }
        auction.waiver.iter().for_each(|waiver| self.add_waiver(order, &order_digest, waiver));
        Ok(order_digest)
    }

    pub fn verify(self, rng: &mut impl CryptoRng) -> Result<(), VerificationError> {
        self.verify_with_hints(&HintTable::default(), rng)
    }

    /// `hints` affect only the time taken. See [`list_auction_points`].
    pub fn verify_with_hints(
        mut self,
        hints: &HintTable,
        rng: &mut impl CryptoRng,
    ) -> Result<(), VerificationError> {
        check_auction_digests(&self.orders)?;
        check_request_digests(self.requests.iter().map(|(request, _)| *request))?;
        check_quote_digests(self.quotes.iter().map(|(quote, _)| *quote))?;
        self.add_signatures();
        self.add_openings();
        self.openings.verify_with_signatures(self.signatures, hints, rng).map_err(|item| match item {
            InvalidItem::Signature => VerificationError::InvalidSignature,
            InvalidItem::Opening => VerificationError::InvalidOpening,
        })
    }

    fn add_signatures(&mut self) {
        for (Request { authorization: Signed { body, signature }, .. }, order_digest) in &self.requests {
            self.signatures.add(&body.client, order_digest, signature);
        }
        for ((response, ..), digest) in self.responses.iter().zip(compute_signed_digests(&self.responses)) {
            self.signatures.add(response.get_dealer(), &digest, response.get_signature());
        }
        let quotes =
            self.quotes.iter().map(|(quote, order_digest)| (order_digest, &quote.authorization.body));
        for ((quote, _), digest) in self.quotes.iter().zip(compute_quote_digests(quotes)) {
            self.signatures.add(&quote.authorization.body.dealer, &digest, &quote.authorization.signature);
        }
    }

    /// The checks of the fields have established that each line has exactly one opening of each kind.
    fn add_openings(&mut self) {
        let lines = self.requests.iter().flat_map(|(request, _)| &request.authorization.body.lines);
        let openings = derive_request_openings(self.requests.iter().map(|(request, _)| &request.terms));
        for (line, (quantity, accrued)) in lines.zip(&openings) {
            self.openings.add(&line.quantity, quantity);
            self.openings.add(&line.accrued, accrued);
        }
        let lines = self.orders.iter().flat_map(|order| &order.get_authorization().lines);
        for (line, limit) in lines.zip(&derive_limit_openings(self.orders.iter().map(|order| &order.terms))) {
            self.openings.add(&line.limit, limit);
        }
        let prices = self.quotes.iter().flat_map(|(quote, _)| &quote.authorization.body.prices);
        let openings = derive_price_openings(self.quotes.iter().map(|(quote, _)| &quote.terms));
        prices.zip(&openings).for_each(|(price, opening)| self.openings.add(price, opening));
    }

    fn add_funding(&mut self, inputs: &[InputNote], funding: &[Opening]) {
        for (asset, total) in list_input_assets(inputs).into_iter().zip(funding) {
            let notes = inputs.iter().filter(|input| input.asset == asset);
            self.openings.add_sum(notes.map(|input| input.commitment), total);
        }
    }
}
