//! Generates days of claims between one client and one dealer, and the client's archive of their auctions.
//!
//! Notes, memos, execution and certificates are real. Range proofs are omitted, as no receipt holds them.

use std::{collections::HashMap, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use rand::RngExt;
use rayon::prelude::*;
use vireo_crypto::{Digest, Proof, Secret};
use vireo_ledger_rules::{BlockInput, VerifiedSubmission, derive_submission_unchecked};
use vireo_market::{
    Auction,
    messages::{QuotedPrices, SealedNotice},
};
use vireo_protocol::{AssetId, Event, Mode, Side, Submission, TradeEffects, wire::encode};
use vireo_prover::{
    AccountKeys, CertifiedDecision, Funding, NoticeKey, OrderDraft, create_order, seal_quotes,
    testing::{BOND_ID, TestNetwork, create_funded_response, derive_test_keys},
};
use vireo_runtime::Log;
use vireo_store::{Store, StoreReader};
use vireo_wallet::{Funds, NoteChange, Wallet, open_events};

pub const CLIENT: &str = "client-0";
pub const DEALER: &str = "dealer-0";
/// 2027-01-29T09:00:00Z.
const FIRST_WALL_TIME_MS: u64 = 1_801_213_200_000;
const DAY_MS: u64 = 86_400_000;
const BLOCK_INTERVAL_MS: u64 = 100;
/// Each party has this many large notes of each asset, so this many trades can be built in parallel.
const NOTE_COUNT: usize = 1_024;
const NOTE_AMOUNT: u64 = 1 << 40;
const ARCHIVE_VERSION: u32 = 2;

/// Returns the time of the first block of a day.
pub fn get_day_start_ms(day_index: u64) -> u64 {
    FIRST_WALL_TIME_MS + day_index * DAY_MS
}

struct Party {
    keys: AccountKeys,
    funds: Funds<()>,
}

impl Party {
    fn new(network: &mut TestNetwork, member: &str) -> Self {
        for asset in ["USD", BOND_ID] {
            network.create_funding(member, vec![(network.get_asset_id(asset), NOTE_AMOUNT); NOTE_COUNT]);
        }
        let keys = derive_test_keys(member);
        Self { funds: Funds::new(Wallet::new(keys.get_account())), keys }
    }

    /// Each funding has one large note, and up to two that the party has received, so its wallet does not grow.
    fn list_fundings(&self, asset: AssetId) -> Vec<Funding> {
        let (mut large_notes, mut small_notes) = (Vec::new(), Vec::new());
        for change in self.funds.get_wallet().list_notes() {
            if let NoteChange::Added { asset: note_asset, group, amount } = change
                && note_asset == asset
            {
                if amount > NOTE_AMOUNT / 16 { &mut large_notes } else { &mut small_notes }.push(group);
            }
        }
        let mut small_notes = small_notes.into_iter();
        let create_funding = |note| {
            let notes = Vec::from_iter([note].into_iter().chain(small_notes.by_ref().take(2)));
            self.funds.create_funding(&notes).expect("the notes are unspent")
        };
        large_notes.into_iter().map(create_funding).collect()
    }

    fn apply_events(&mut self, events: &[(u64, Event)]) {
        let open_chunk = |chunk| {
            open_events(
                <[_]>::iter(chunk).map(|(_, event): &(u64, Event)| (&self.keys, event)),
                &mut rand::rng(),
            )
        };
        let opened: Vec<_> = events.par_chunks(64).flat_map_iter(open_chunk).collect();
        opened.iter().for_each(|event| self.funds.apply_event(event));
    }
}

/// What a notice needs, apart from the key that its trade's event gives.
struct UnsealedNotice {
    order_digest: Digest,
    decision: CertifiedDecision,
    quotes: Vec<QuotedPrices>,
    padding_salt: Secret,
}

impl UnsealedNotice {
    fn encode_entry(self, effects: &TradeEffects) -> Vec<u8> {
        let Self { order_digest, decision, quotes, padding_salt } = self;
        let key = NoticeKey::from_effects(effects);
        let sealed_quotes = seal_quotes(&key, &decision.proved.decision, &quotes, &[], &padding_salt);
        let notice = SealedNotice { order_digest, decision: decision.proved, winner: None, sealed_quotes };
        encode(&(ARCHIVE_VERSION, decision.certificate, vec![notice]))
    }
}

type Block = Vec<Arc<VerifiedSubmission>>;

pub struct Generator<'a> {
    network: &'a TestNetwork,
    store: &'a mut Store,
    reader: &'a StoreReader,
    archive: Log,
    /// The client, and then the dealer.
    parties: [Party; 2],
    next_wall_time_ms: u64,
    next_order_index: u64,
}

impl<'a> Generator<'a> {
    #[expect(clippy::disallowed_methods, reason = "the submissions are test data")]
    pub fn start(
        network: &'a mut TestNetwork,
        store: &'a mut Store,
        reader: &'a StoreReader,
        archive: Log,
    ) -> Result<Self> {
        let parties = [CLIENT, DEALER].map(|member| Party::new(network, member));
        let deposits = std::mem::take(&mut network.deposits).into_iter().map(Submission::Payment);
        let deposits = deposits
            .map(|deposit| derive_submission_unchecked(&network.configuration, &deposit).map(Arc::new));
        let blocks = [deposits.collect::<Result<_, _>>()?];
        let mut generator = Self {
            network,
            store,
            reader,
            archive,
            parties,
            next_wall_time_ms: FIRST_WALL_TIME_MS,
            next_order_index: 0,
        };
        generator.append_blocks(&blocks)?;
        Ok(generator)
    }

    /// Adds the trades of a day, and the first block of the next. The id of each order is its index.
    pub fn generate_day(
        &mut self,
        day_index: u64,
        trade_count: usize,
        trades_per_block: usize,
    ) -> Result<()> {
        for (first_index, side) in
            (0..trade_count).step_by(NOTE_COUNT).zip([Side::Buy, Side::Sell].into_iter().cycle())
        {
            let assets = if side == Side::Buy { ["USD", BOND_ID] } else { [BOND_ID, "USD"] };
            let [client_fundings, dealer_fundings] = [0, 1]
                .map(|party| self.parties[party].list_fundings(self.network.get_asset_id(assets[party])));
            let round_count = NOTE_COUNT.min(trade_count - first_index);
            let block_count = round_count.div_ceil(trades_per_block) as u64;
            let expiry_ms =
                self.store.get_executed_header().ledger_time_ms + (block_count + 1) * BLOCK_INTERVAL_MS;
            let fundings = client_fundings.into_par_iter().zip(dealer_fundings).take(round_count).enumerate();
            let (network, parties, first_order_index) = (self.network, &self.parties, self.next_order_index);
            let (claims, notices): (Vec<_>, Vec<_>) = fundings
                .map(|(index, fundings)| {
                    create_claim(
                        network,
                        parties,
                        fundings,
                        side,
                        first_order_index + index as u64,
                        expiry_ms,
                    )
                })
                .collect::<Result<_>>()?;
            self.next_order_index += round_count as u64;
            let mut notices: HashMap<_, _> = notices
                .into_iter()
                .map(|notice| (notice.decision.proved.decision.trade_digest, notice))
                .collect();
            for (time_ms, event) in
                self.append_blocks(&Vec::from_iter(claims.chunks(trades_per_block).map(<[_]>::to_vec)))?
            {
                if let Event::InstructionRefused { refusal, .. } = event {
                    bail!("the ledger has refused a claim: {refusal}");
                }
                if let Event::ClaimAccepted { effects, .. } = event {
                    let notice =
                        notices.remove(&effects.reference.trade_digest).context("the trade is unknown")?;
                    self.archive.append(&notice.encode_entry(&effects), time_ms)?;
                }
            }
            ensure!(notices.is_empty(), "{} claims have no event", notices.len());
        }
        let window_block_count =
            self.network.configuration.parameters.challenge_window_ms / BLOCK_INTERVAL_MS;
        self.append_blocks(&vec![Vec::new(); window_block_count as usize + 3])?;
        self.next_wall_time_ms = get_day_start_ms(day_index + 1);
        self.append_blocks(&[Vec::new()])?;
        Ok(self.archive.sync()?)
    }

    /// Executes, certifies and syncs `blocks`, and applies their events to the wallets. Returns those with their ledger times.
    fn append_blocks(&mut self, blocks: &[Block]) -> Result<Vec<(u64, Event)>> {
        let Self { network, store, reader, parties, next_wall_time_ms, .. } = self;
        let heights = store.get_certified_height() + 1..=store.get_certified_height() + blocks.len() as u64;
        for (height, submissions) in heights.clone().zip(blocks) {
            let (block_digest, wall_time_ms) = (Digest::default(), *next_wall_time_ms);
            store.execute_block(BlockInput {
                block_digest,
                wall_time_ms,
                certified_height: height - 1,
                submissions,
            })?;
            *next_wall_time_ms += BLOCK_INTERVAL_MS;
        }
        let headers = store.list_uncertified_headers().into_par_iter();
        for certificate in headers.map(|header| network.certify_header(header)).collect::<Vec<_>>() {
            store.add_certificate(certificate)?;
        }
        store.sync()?;
        let mut events = Vec::new();
        for height in heights {
            let block = reader.read_block(height)?.context("the block is not certified")?;
            let time_ms = block.certificate.header.ledger_time_ms;
            events.extend(block.records.into_iter().map(|record| (time_ms, record.event)));
        }
        parties.par_iter_mut().for_each(|party| party.apply_events(&events));
        Ok(events)
    }
}

#[expect(clippy::disallowed_methods, reason = "the submissions are test data")]
fn create_claim(
    network: &TestNetwork,
    [client, dealer]: &[Party; 2],
    (client_funding, dealer_funding): (Funding, Funding),
    side: Side,
    index: u64,
    expiry_ms: u64,
) -> Result<(Arc<VerifiedSubmission>, UnsealedNotice)> {
    let (mut rng, venue) = (rand::rng(), (index % 2) as u16);
    let quantity = format!("{}000", rng.random_range(1..5_000));
    let draft = OrderDraft {
        currency_values: Vec::new(),
        order_tag: client.keys.viewing_key.derive_order_tag(&index.to_string()),
        attempt: 0,
        value_date: None,
        reference: String::new(),
        lines: vec![network.create_line(BOND_ID, side, &quantity, None)],
        dealers: vec![dealer.keys.get_account()],
        venues: vec![venue],
        min_quote_expiry_ms: 0,
        is_claim_allowed: true,
        expiry_ms,
        funding: client_funding,
    };
    let (order, order_digest) =
        create_order(&client.keys, network.configuration.get_network_id(), &network.market, draft, &mut rng)?;
    let prices = vec![rng.random_range(95_000..105_000) * 10_000_000];
    let quote = create_funded_response(
        &dealer.keys,
        (&order, order_digest),
        prices,
        dealer_funding,
        expiry_ms,
        &mut rng,
    );
    let padding_salt = order.terms.derive_padding_salt();
    let auction = Auction { order, responses: vec![quote], waiver: None };
    let quotes = auction.select_winner().ok().context("the auction has no winner")?.list_ranked_prices();
    let (draft, mut defences) = network.create_batch_draft(venue, &[auction], Mode::Optimistic);
    let batch = draft.into_batch(Proof::default(), dealer.keys.signing_key.sign(&order_digest));
    let claim = derive_submission_unchecked(&network.configuration, &Submission::Instructions(batch))?;
    Ok((
        Arc::new(claim),
        UnsealedNotice { order_digest, decision: defences.remove(0).decision, quotes, padding_salt },
    ))
}
