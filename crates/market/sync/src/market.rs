//! Obtains the plaintext of each market update that the ledger commits to, adds the scheduled rolls, and passes the result to a core.

use std::{collections::BTreeSet, sync::Arc};

use rand::{SeedableRng, rngs::ChaCha12Rng, seq::IteratorRandom};
use vireo_crypto::{PublicKey, Secret, Signature, SigningKey};
use vireo_market::{Market, MarketUpdate, PricePublication, RollResolver, list_market_commitments};
use vireo_metrics::Report;
use vireo_protocol::{
    ChangeAction, Configuration, Header, SignedChange,
    wire::{Channel, Envelope, Outbox},
};
use vireo_runtime::{Core, Effects, Input};

use crate::{
    MarketMessage, MarketStore, PublicationPart, check_committed_updates,
    header_reader::HeaderReader,
    messages::compute_reservation_digest,
    price_check::PriceCheck,
    upload::{Upload, UploadProgress},
};

/// The operator who submits an update also sends it to every node, so a first fetch would usually be too early.
const FIRST_FETCH_DELAY_MS: u64 = 50;
const MAX_FETCH_INTERVAL_MS: u64 = 1_000;
/// The number of decision nodes that each round asks.
const FETCH_PEER_COUNT: usize = 3;
/// A warning follows each time that this many rounds have failed.
const FETCHES_PER_WARNING: u64 = 30;
/// The ledger does not announce price publications, so a node that has missed one finds it only by asking.
const PUBLICATION_POLL_INTERVAL_MS: u64 = 10_000;
/// The interval between reads of the latest header, from the expected time of a roll until a header follows it.
const ROLL_POLL_INTERVAL_MS: u64 = 100;

/// A core that works under a market, and follows the ledger's configuration.
pub trait MarketCore: Core {
    /// Whether the core signs limits that it takes from the published prices.
    const NEEDS_CURRENT_PRICES: bool = false;

    fn get_configuration(&self) -> &Arc<Configuration>;

    /// Returns the highest header that the core has verified.
    fn get_latest_header(&self) -> Option<&Header> {
        self.get_ledger_header()
    }

    /// Continues under `market`, which is a later state of the current one.
    fn set_market(&mut self, now_ms: u64, market: Arc<Market>, effects: &mut Effects<Self::Completion>);

    /// Tells a core with [`Self::NEEDS_CURRENT_PRICES`] whether its market may lack a publication from before its start.
    fn set_prices_outdated(&mut self, _may_be_outdated: bool) {}
}

pub(crate) fn list_decision_nodes(configuration: &Configuration) -> impl Iterator<Item = PublicKey> {
    let venues = (0..).zip(&configuration.venues).filter(|(id, _)| configuration.is_venue_active(*id));
    venues.flat_map(|(_, venue)| venue.decision_nodes)
}

/// Returns the nodes that may see the market: gateways, issuers, and the decision nodes of active venues.
pub fn list_market_holders(configuration: &Configuration, market: &Market) -> BTreeSet<PublicKey> {
    let gateways = market.get_gateways().iter().copied();
    let issuers =
        configuration.issuers.iter().map(|account| configuration.get_accounts().get_issuer_key(*account));
    let holders = gateways.chain(issuers).chain(list_decision_nodes(configuration));
    // A member's descriptor names its gateway, and the operators could overlook that this is a settlement node.
    holders.filter(|key| !configuration.settlement_nodes.contains(key)).collect()
}

/// A failed write ends the node, which would otherwise stay ready under an outdated market.
fn save_market(store: &mut dyn MarketStore, market: &Market) {
    store.save_market(market).unwrap_or_else(|error| panic!("cannot save the market: {error:#}"));
}

/// The time of a publication that is being prepared from this node's latest one, which no earlier time may then replace unnoticed.
#[derive(Clone, Copy, PartialEq)]
struct Reservation {
    publisher: PublicKey,
    sender: PublicKey,
    unix_ms: u64,
}

type Observer<C> = Box<dyn FnMut(&mut C, u64, &Arc<Market>)>;

/// Runs `core`, and adds to its inputs the market updates, each verified and saved first.
pub struct MarketFollower<C> {
    core: C,
    market: Arc<Market>,
    store: Box<dyn MarketStore>,
    observer: Option<Observer<C>>,
    own_key: PublicKey,
    /// Present for a decision node, which stages updates.
    signing_key: Option<SigningKey>,
    rng: ChaCha12Rng,
    /// The change count of the configuration that was last compared with the market.
    change_count: Option<u32>,
    /// `None` while the market lacks no update.
    next_fetch_ms: Option<u64>,
    fetch_count: u64,
    /// From the first update on. They count like a peer's answer to each fetch.
    spare_updates: Vec<MarketUpdate>,
    next_poll_ms: u64,
    resolver: RollResolver,
    header_reader: HeaderReader,
    /// The height of the core's header that `resolver` last got.
    observed_height: u64,
    /// When the next scheduled roll is expected to be due.
    next_roll_ms: Option<u64>,
    reservation: Option<Reservation>,
    upload: Upload,
    price_check: PriceCheck,
}

impl<C: MarketCore> MarketFollower<C> {
    /// `market` must be the one under which `core` works.
    pub fn new(
        core: C,
        market: Arc<Market>,
        store: impl MarketStore + 'static,
        own_key: PublicKey,
        seed: &Secret,
    ) -> Self {
        Self {
            core,
            market,
            store: Box::new(store),
            observer: None,
            own_key,
            signing_key: None,
            rng: ChaCha12Rng::from_seed(*seed.derive_secret("vireo/market-follower", &()).expose_bytes()),
            change_count: None,
            next_fetch_ms: None,
            fetch_count: 0,
            spare_updates: Vec::new(),
            next_poll_ms: 0,
            resolver: RollResolver::default(),
            header_reader: HeaderReader::default(),
            observed_height: 0,
            next_roll_ms: None,
            reservation: None,
            upload: Upload::default(),
            price_check: PriceCheck::default(),
        }
    }

    /// Calls `observer` with the core, the time and each new market, before the core gets that market.
    pub fn with_observer(self, observer: impl FnMut(&mut C, u64, &Arc<Market>) + 'static) -> Self {
        Self { observer: Some(Box::new(observer)), ..self }
    }

    pub fn with_signing_key(self, signing_key: SigningKey) -> Self {
        Self { signing_key: Some(signing_key), ..self }
    }

    /// Applies those of `spare_updates` that the ledger commits to, although no peer may hold them any longer.
    pub fn with_spare_updates(self, spare_updates: Vec<MarketUpdate>) -> Self {
        Self { spare_updates, ..self }
    }

    pub fn get_core_mut(&mut self) -> &mut C {
        &mut self.core
    }

    fn is_holder(&self, key: &PublicKey) -> bool {
        list_market_holders(self.core.get_configuration(), &self.market).contains(key)
    }

    fn handle_message(&mut self, now_ms: u64, envelope: &Envelope, effects: &mut Effects<C::Completion>) {
        match envelope.decode() {
            Ok(MarketMessage::Fetch { first_index, published_unix_ms }) => {
                return self.answer_fetch(envelope.peer, first_index, published_unix_ms, &mut effects.outbox);
            }
            Ok(MarketMessage::Stage { signed, update }) => {
                return self.stage_update(envelope.peer, &signed, update, &mut effects.outbox);
            }
            // No node fetches from a retired or replaced decision node, so it must not count towards a publisher's quorum.
            Ok(MarketMessage::Reserve { .. }) if !self.is_holder(&self.own_key) => return,
            Ok(MarketMessage::Reserve { unix_ms, signature, published_unix_ms }) => {
                let Some(is_granted) = self.reserve_time(envelope.peer, unix_ms, &signature) else { return };
                let publication = (self.market.history.publication.clone())
                    .filter(|latest| is_granted && latest.published_unix_ms > published_unix_ms);
                let reply =
                    MarketMessage::Reserved { unix_ms: self.get_reserved_unix_ms(), is_granted, publication };
                return effects.outbox.send(envelope.peer, &reply);
            }
            Ok(MarketMessage::Updates { first_index, updates }) => {
                self.apply_updates(now_ms, first_index, updates, effects)
            }
            Ok(MarketMessage::Publication(publication)) => {
                return self.handle_publication(now_ms, envelope.peer, publication, effects);
            }
            Ok(MarketMessage::PublicationPart(part)) => {
                return self.handle_part(now_ms, envelope.peer, part, effects);
            }
            Ok(MarketMessage::Stored { published_unix_ms, .. })
                if list_decision_nodes(self.core.get_configuration()).any(|key| key == envelope.peer) =>
            {
                return self.price_check.handle_report(
                    now_ms,
                    envelope.peer,
                    published_unix_ms,
                    &self.market,
                    &mut effects.outbox,
                );
            }
            _ => return,
        }
        effects.outbox.send(envelope.peer, &MarketMessage::create_report(&self.market));
    }

    fn get_reserved_unix_ms(&self) -> u64 {
        let reservation =
            self.reservation.filter(|reservation| Some(reservation.publisher) == self.market.price_publisher);
        reservation.map_or(0, |reservation| reservation.unix_ms).max(self.market.get_published_unix_ms())
    }

    /// Returns whether `unix_ms` is reserved for `sender`, or `None` unless the publisher has signed that request.
    fn reserve_time(&mut self, sender: PublicKey, unix_ms: u64, signature: &Signature) -> Option<bool> {
        let digest = compute_reservation_digest(&self.market, sender, unix_ms);
        let publisher = self.market.price_publisher.filter(|key| key.verify(&digest, signature).is_ok())?;
        let reservation = Some(Reservation { publisher, sender, unix_ms });
        if unix_ms > self.get_reserved_unix_ms() {
            self.reservation = reservation;
        }
        Some(self.reservation == reservation && unix_ms > self.market.get_published_unix_ms())
    }

    fn handle_part(
        &mut self,
        now_ms: u64,
        peer: PublicKey,
        part: PublicationPart,
        effects: &mut Effects<C::Completion>,
    ) {
        let unix_ms = part.unix_ms;
        if self.reserve_time(peer, unix_ms, &part.signature).is_none() {
            return;
        }
        if unix_ms < self.get_reserved_unix_ms() || unix_ms == self.market.get_published_unix_ms() {
            return self.confirm_publication(peer, unix_ms, &mut effects.outbox);
        }
        match self.upload.add_part(peer, part) {
            UploadProgress::Incomplete { part_count } => {
                effects.outbox.send(peer, &MarketMessage::PartsStored { part_count })
            }
            UploadProgress::Complete(publication) => {
                self.handle_publication(now_ms, peer, publication.into(), effects)
            }
            UploadProgress::Invalid => {}
        }
    }

    fn handle_publication(
        &mut self,
        now_ms: u64,
        peer: PublicKey,
        publication: Arc<PricePublication>,
        effects: &mut Effects<C::Completion>,
    ) {
        let unix_ms = publication.published_unix_ms;
        if let Some(market) = self.market.apply_publication(publication) {
            self.replace_market(now_ms, Arc::new(market), effects);
        }
        self.confirm_publication(peer, unix_ms, &mut effects.outbox);
    }

    /// Reports this node's publication, or refuses the one of `published_unix_ms` if a later time is reserved.
    fn confirm_publication(&self, peer: PublicKey, published_unix_ms: u64, outbox: &mut Outbox) {
        let reply = match self.get_reserved_unix_ms() {
            unix_ms if published_unix_ms < unix_ms => {
                MarketMessage::Reserved { unix_ms, is_granted: false, publication: None }
            }
            _ => MarketMessage::create_report(&self.market),
        };
        outbox.send(peer, &reply);
    }

    fn stage_update(
        &mut self,
        peer: PublicKey,
        signed: &SignedChange,
        update: MarketUpdate,
        outbox: &mut Outbox,
    ) {
        let (configuration, digest) = (self.core.get_configuration(), update.compute_digest());
        let Some(signing_key) = &self.signing_key else { return };
        if signed.change.action != (ChangeAction::ChangeMarket { digest }) {
            return;
        }
        let is_final =
            configuration.list_changes().iter().any(|certified| *certified.get_change() == signed.change);
        if !is_final
            && (signed.change.number != configuration.get_change_count() + 1
                || self.market.is_behind(configuration)
                || configuration.check_signed_change(signed).is_err())
        {
            return;
        }
        if !is_final && !self.market.history.staged_updates.contains(&update) {
            let mut market = Market::clone(&self.market);
            market.stage_update(update);
            save_market(&mut *self.store, &market);
            self.market = Arc::new(market);
        }
        outbox.send(
            peer,
            &MarketMessage::Staged { signature: signing_key.sign(&signed.change.compute_staging_digest()) },
        );
    }

    fn answer_fetch(&self, peer: PublicKey, first_index: u64, published_unix_ms: u64, outbox: &mut Outbox) {
        let may_read = || self.is_holder(&peer);
        if first_index < self.market.get_update_count() && may_read() {
            outbox.send(peer, &MarketMessage::from_market(&self.market, first_index));
        }
        if let Some(publication) = &self.market.history.publication
            && published_unix_ms < publication.published_unix_ms
            && may_read()
        {
            outbox.send(peer, &MarketMessage::Publication(publication.clone()));
        }
    }

    /// Applies those of `updates` that continue the market, up to the first that the ledger does not commit to.
    fn apply_updates(
        &mut self,
        now_ms: u64,
        first_index: u64,
        updates: Vec<MarketUpdate>,
        effects: &mut Effects<C::Completion>,
    ) {
        let sequence = self.market.get_update_count();
        let Some(known_count) = sequence.checked_sub(first_index) else { return };
        self.advance_market(now_ms, updates.into_iter().skip(known_count as usize), effects);
    }

    /// Applies `updates` and the due rolls, and returns the height whose header the next roll requires.
    fn advance_market(
        &mut self,
        now_ms: u64,
        updates: impl IntoIterator<Item = MarketUpdate>,
        effects: &mut Effects<C::Completion>,
    ) -> Option<u64> {
        let progress = self.resolver.advance_market(&self.market, self.core.get_configuration(), updates);
        if let Some(market) = progress.market {
            self.replace_market(now_ms, Arc::new(market), effects);
        }
        progress.missing_height
    }

    /// The core's headers can be seconds apart, so this reads the latest itself once a roll is expected.
    fn advance_rolls(&mut self, now_ms: u64, effects: &mut Effects<C::Completion>) {
        if self.market.get_next_roll_unix_ms().is_none() {
            (self.header_reader, self.next_roll_ms) = Default::default();
            return;
        }
        let Some(&core_header) = self.core.get_latest_header() else { return };
        let read_header =
            self.header_reader.advance(now_ms, self.core.get_configuration(), &mut effects.outbox);
        let is_new = std::mem::replace(&mut self.observed_height, core_header.height) != core_header.height;
        for header in is_new.then_some(core_header).into_iter().chain(read_header) {
            self.resolver.add_header(&self.market, header);
            let delay_ms = self
                .market
                .get_next_roll_unix_ms()
                .and_then(|unix_ms| unix_ms.checked_sub(header.wall_time_ms));
            self.next_roll_ms = Some(
                now_ms.saturating_add(delay_ms.map_or(0, |delay_ms| delay_ms.max(ROLL_POLL_INTERVAL_MS))),
            );
        }
        let is_expected = self.next_roll_ms.is_some_and(|roll_ms| roll_ms <= now_ms);
        if !is_expected && read_header.is_none() {
            return;
        }
        let sequence = self.market.get_sequence();
        let missing_height = self.advance_market(now_ms, [], effects);
        if is_expected || missing_height.is_some() {
            self.next_roll_ms = Some(now_ms + ROLL_POLL_INTERVAL_MS);
        }
        if missing_height.is_none() && self.market.get_sequence() > sequence {
            self.header_reader = HeaderReader::default();
        } else if (is_expected || missing_height.is_some()) && !self.header_reader.is_reading() {
            let configuration = self.core.get_configuration();
            self.header_reader.start_read(
                now_ms,
                missing_height,
                configuration,
                &mut self.rng,
                &mut effects.outbox,
            );
        }
    }

    fn replace_market(&mut self, now_ms: u64, market: Arc<Market>, effects: &mut Effects<C::Completion>) {
        save_market(&mut *self.store, &market);
        tracing::info!(
            sequence = market.get_update_count(),
            published_unix_ms = market.get_published_unix_ms(),
            settlement_date = %market.settlement_date,
            "applied a market update"
        );
        (self.market, self.change_count, self.observed_height) = (market.clone(), None, 0);
        if let Some(observer) = &mut self.observer {
            observer(&mut self.core, now_ms, &market);
        }
        self.core.set_market(now_ms, market, effects);
    }

    /// Starts or stops fetching after the configuration or the market has changed.
    fn compare_with_ledger(&mut self, now_ms: u64, outbox: &mut Outbox) {
        let configuration = self.core.get_configuration();
        let change_count = Some(configuration.get_change_count());
        if std::mem::replace(&mut self.change_count, change_count) == change_count {
            return;
        }
        check_committed_updates(&self.market, configuration).unwrap_or_else(|error| panic!("{error}"));
        outbox.peer_addresses.extend(self.market.history.gateway_addresses.clone());
        // A decision node that has lost its slot would get no answer.
        let has_lost_slot =
            configuration.find_slot(&self.own_key).is_some() && !self.is_holder(&self.own_key);
        let is_fetching = self.market.is_behind(configuration) && !has_lost_slot;
        (self.next_fetch_ms, self.fetch_count) = (is_fetching.then_some(now_ms + FIRST_FETCH_DELAY_MS), 0);
    }

    fn send_fetch(&mut self, outbox: &mut Outbox) {
        let (first_index, published_unix_ms) =
            (self.market.get_update_count(), self.market.get_published_unix_ms());
        let peers = list_decision_nodes(self.core.get_configuration()).filter(|key| *key != self.own_key);
        outbox.broadcast(
            peers.sample(&mut self.rng, FETCH_PEER_COUNT),
            &MarketMessage::Fetch { first_index, published_unix_ms },
        );
    }

    /// Returns `None` for a market without a price publisher.
    fn get_next_poll_ms(&self) -> Option<u64> {
        self.market.price_publisher.map(|_| self.next_poll_ms)
    }

    fn fetch_updates(&mut self, now_ms: u64, outbox: &mut Outbox) {
        self.send_fetch(outbox);
        self.fetch_count += 1;
        self.next_fetch_ms =
            Some(now_ms + MAX_FETCH_INTERVAL_MS.min(self.fetch_count * FIRST_FETCH_DELAY_MS));
        if self.fetch_count.is_multiple_of(FETCHES_PER_WARNING) {
            tracing::warn!(
                sequence = self.market.get_update_count() + 1,
                "no decision node supplies a market update; an operator must repeat `vireo change submit`"
            );
        }
    }
}

impl<C: MarketCore> Core for MarketFollower<C> {
    type Completion = C::Completion;

    fn handle_input(
        &mut self,
        now_ms: u64,
        input: Input<C::Completion>,
        effects: &mut Effects<C::Completion>,
    ) {
        match input {
            Input::Message(envelope) if envelope.channel == Channel::Market => {
                self.handle_message(now_ms, &envelope, effects);
            }
            Input::Message(envelope) if self.header_reader.handle_message(now_ms, &envelope) => {}
            input => self.core.handle_input(now_ms, input, effects),
        }
    }

    fn advance(&mut self, now_ms: u64, effects: &mut Effects<C::Completion>) {
        if C::NEEDS_CURRENT_PRICES {
            let is_current = self.price_check.update_result(self.core.get_configuration(), &self.market);
            self.core.set_prices_outdated(!is_current);
        }
        self.core.advance(now_ms, effects);
        // Until then, the configuration may list replaced nodes.
        if self.core.is_ready() {
            self.price_check.send_due_probe(now_ms, self.core.get_configuration(), &mut effects.outbox);
        }
        if !self.market.history.staged_updates.is_empty()
            && self.change_count != Some(self.core.get_configuration().get_change_count())
        {
            self.advance_market(now_ms, [], effects);
        }
        self.advance_rolls(now_ms, effects);
        self.compare_with_ledger(now_ms, &mut effects.outbox);
        if self.next_fetch_ms.is_some_and(|fetch_ms| fetch_ms <= now_ms) {
            self.fetch_updates(now_ms, &mut effects.outbox);
            if self.spare_updates.len() as u64 > self.market.get_update_count() {
                self.apply_updates(now_ms, 0, self.spare_updates.clone(), effects);
            }
        }
        if self.get_next_poll_ms().is_some_and(|poll_ms| poll_ms <= now_ms) {
            self.next_poll_ms = now_ms + PUBLICATION_POLL_INTERVAL_MS;
            self.send_fetch(&mut effects.outbox);
            if C::NEEDS_CURRENT_PRICES {
                self.price_check.send_poll(self.core.get_configuration(), &mut effects.outbox);
            }
        }
    }

    fn get_next_deadline_ms(&self) -> Option<u64> {
        self.core
            .get_next_deadline_ms()
            .into_iter()
            .chain(self.next_fetch_ms)
            .chain(self.next_roll_ms)
            .chain(self.header_reader.get_next_deadline_ms())
            .chain(self.get_next_poll_ms())
            .chain(self.price_check.get_next_deadline_ms().filter(|_| self.core.is_ready()))
            .min()
    }

    fn is_ready(&self) -> bool {
        self.core.is_ready()
    }

    fn set_cpu_pressure(&mut self, pressure: vireo_runtime::CpuPressure) {
        self.core.set_cpu_pressure(pressure);
    }

    fn set_fenced(&mut self, is_fenced: bool) {
        self.core.set_fenced(is_fenced);
    }

    fn get_lease_requirement(envelope: &Envelope) -> vireo_runtime::LeaseRequirement {
        C::get_lease_requirement(envelope)
    }

    fn get_ledger_header(&self) -> Option<&Header> {
        self.core.get_ledger_header()
    }

    fn get_held_header(&self) -> Option<&Header> {
        self.core.get_held_header()
    }

    fn report_metrics(&self, now_ms: u64, report: &mut Report) {
        let commitment_count = list_market_commitments(self.core.get_configuration()).count();
        report.add_gauge(
            "vireo_market_missing_updates",
            "Market updates that the ledger commits to and this node lacks",
            commitment_count.saturating_sub(self.market.history.updates.len()),
        );
        report.add_gauge(
            "vireo_market_prices_published_timestamp_seconds",
            "The Unix time of the latest price publication that this node has, or 0",
            self.market.get_published_unix_ms() / 1000,
        );
        self.core.report_metrics(now_ms, report);
    }
}
