//! Generates a day of claims between one client and one dealer.
//!
//! Notes, memos, execution and certificates are real. Range proofs are omitted, as no receipt holds them.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rayon::prelude::*;
use vireo_crypto::{Digest, Proof};
use vireo_ledger_rules::{BlockInput, VerifiedSubmission, derive_submission_unchecked};
use vireo_market::Auction;
use vireo_protocol::{AssetId, Event, Mode, Side, Submission};
use vireo_prover::{
    AccountKeys, Funding, OrderDraft, create_order,
    testing::{BOND_ID, TestNetwork, create_funded_response, derive_test_keys},
};
use vireo_store::{Store, StoreReader};
use vireo_wallet::{Funds, GroupId, NoteChange, Wallet, open_events};

pub const DEALER: &str = "dealer-0";
const CLIENT: &str = "client-0";
/// 2027-01-29T09:00:00Z.
const FIRST_WALL_TIME_MS: u64 = 1_801_213_200_000;
const BLOCK_INTERVAL_MS: u64 = 100;
/// Each party has this many notes, so this many trades can be built in parallel.
const NOTE_COUNT: u64 = 4_096;
const NOTE_AMOUNT: u64 = 1 << 40;

/// A party that pays in one asset, and never spends what it receives.
struct Payer {
    keys: AccountKeys,
    asset: AssetId,
    funds: Funds<()>,
}

impl Payer {
    fn new(network: &mut TestNetwork, member: &str, asset: &str) -> Self {
        let (keys, asset) = (derive_test_keys(member), network.get_asset_id(asset));
        network.create_funding(member, vec![(asset, NOTE_AMOUNT); NOTE_COUNT as usize]);
        Self { funds: Funds::new(Wallet::new(keys.get_account())), keys, asset }
    }

    fn list_notes(&self) -> Vec<GroupId> {
        let select_note = |change| match change {
            NoteChange::Added { asset, group, .. } if asset == self.asset => Some(group),
            _ => None,
        };
        self.funds.get_wallet().list_notes().filter_map(select_note).collect()
    }

    fn create_funding(&self, note: GroupId) -> Funding {
        self.funds.create_funding(&[note]).expect("the note is unspent")
    }

    fn apply_events(&mut self, events: &[Event]) {
        let open_chunk =
            |chunk| open_events(<[_]>::iter(chunk).map(|event| (&self.keys, event)), &mut rand::rng());
        let opened: Vec<_> = events.par_chunks(64).flat_map_iter(open_chunk).collect();
        opened.iter().for_each(|event| self.funds.apply_event(event));
    }
}

#[expect(clippy::disallowed_methods, reason = "the submissions are test data")]
pub fn generate_day(
    network: &mut TestNetwork,
    store: &mut Store,
    reader: &StoreReader,
    trade_count: u64,
    block_count: u64,
) -> Result<()> {
    ensure!(trade_count <= block_count * 40, "--blocks must be at least {}", trade_count.div_ceil(40));
    let mut payers = [Payer::new(network, CLIENT, "USD"), Payer::new(network, DEALER, BOND_ID)];
    let deposits = std::mem::take(&mut network.deposits).into_iter().map(Submission::Payment);
    let deposits =
        deposits.map(|deposit| derive_submission_unchecked(&network.configuration, &deposit).map(Arc::new));
    let mut blocks = vec![deposits.collect::<Result<_, _>>()?];
    for first_index in (0..trade_count).step_by(NOTE_COUNT as usize) {
        let events = append_blocks(network, store, reader, &blocks)?;
        payers.par_iter_mut().for_each(|payer| payer.apply_events(&events));
        let notes = payers.each_ref().map(Payer::list_notes);
        let get_block_index = |index: u64| {
            (index * block_count / trade_count - first_index * block_count / trade_count) as usize
        };
        let indexes = first_index..trade_count.min(first_index + NOTE_COUNT);
        blocks = vec![Vec::new(); get_block_index(indexes.end - 1) + 1];
        network.expiry_ms =
            store.get_executed_header().ledger_time_ms + (blocks.len() as u64 + 1) * BLOCK_INTERVAL_MS;
        let create_claim = |index| {
            let funding = [0, 1]
                .map(|party| payers[party].create_funding(notes[party][(index - first_index) as usize]));
            create_claim(network, &payers, funding, index)
        };
        let claims: Vec<_> = indexes.clone().into_par_iter().map(create_claim).collect::<Result<_>>()?;
        indexes.zip(claims).for_each(|(index, claim)| blocks[get_block_index(index)].push(Arc::new(claim)));
    }
    let window_block_count = network.configuration.parameters.challenge_window_ms / BLOCK_INTERVAL_MS + 1;
    blocks.resize(blocks.len() + window_block_count as usize + 1, Vec::new());
    append_blocks(network, store, reader, &blocks).map(drop)
}

#[expect(clippy::disallowed_methods, reason = "the submissions are test data")]
fn create_claim(
    network: &TestNetwork,
    [client, dealer]: &[Payer; 2],
    [client_funding, dealer_funding]: [Funding; 2],
    index: u64,
) -> Result<VerifiedSubmission> {
    let (mut rng, expiry_ms, venue) = (rand::rng(), network.expiry_ms, (index % 2) as u16);
    let quantity = format!("{}000", rng.random_range(1..5_000));
    let draft = OrderDraft {
        currency_values: Vec::new(),
        order_tag: client.keys.viewing_key.derive_order_tag(&index.to_string()),
        attempt: 0,
        reference: String::new(),
        lines: vec![network.create_line(BOND_ID, Side::Buy, &quantity, None)],
        dealers: vec![dealer.keys.get_account()],
        venues: vec![venue],
        min_quote_expiry_ms: 0,
        is_claim_allowed: true,
        expiry_ms,
        funding: client_funding,
    };
    let (order, digest) =
        create_order(&client.keys, network.configuration.get_network_id(), &network.market, draft, &mut rng)?;
    let prices = vec![rng.random_range(95_000..105_000) * 10_000_000];
    let quote =
        create_funded_response(&dealer.keys, (&order, digest), prices, dealer_funding, expiry_ms, &mut rng);
    let auction = Auction { order, responses: vec![quote], waiver: None };
    let (draft, _) = network.create_batch_draft(venue, &[auction], Mode::Optimistic);
    let batch = draft.into_batch(Proof::default(), dealer.keys.signing_key.sign(&digest));
    Ok(derive_submission_unchecked(&network.configuration, &Submission::Instructions(batch))?)
}

/// Executes, certifies and syncs `blocks`, and returns the events that change notes which the payers spend.
fn append_blocks(
    network: &TestNetwork,
    store: &mut Store,
    reader: &StoreReader,
    blocks: &[Vec<Arc<VerifiedSubmission>>],
) -> Result<Vec<Event>> {
    let heights = store.get_certified_height() + 1..=store.get_certified_height() + blocks.len() as u64;
    for (height, submissions) in heights.clone().zip(blocks) {
        let wall_time_ms = FIRST_WALL_TIME_MS + height * BLOCK_INTERVAL_MS;
        store.execute_block(BlockInput {
            block_digest: Digest::default(),
            wall_time_ms,
            certified_height: height - 1,
            submissions,
        })?;
    }
    let headers = store.list_uncertified_headers().into_par_iter();
    for certificate in headers.map(|header| network.certify_header(header)).collect::<Vec<_>>() {
        store.add_certificate(certificate)?;
    }
    store.sync()?;
    let mut events = Vec::new();
    for height in heights {
        for record in reader.read_block(height)?.context("the block is not certified")?.records {
            ensure!(
                !matches!(record.event, Event::InstructionRefused { .. }),
                "block {height} refused a claim"
            );
            if matches!(record.event, Event::ClaimAccepted { .. } | Event::PaymentApplied(_)) {
                events.push(record.event);
            }
        }
    }
    Ok(events)
}
