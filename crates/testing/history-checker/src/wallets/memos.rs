//! Opens the memos of a block with the members' viewing keys, and checks them against their commitments.

use std::{collections::HashMap, fs};

use anyhow::{Context as _, Result};
use rayon::prelude::*;
use vireo_crypto::{Commitment, Opening, OpeningBatch, PublicKey};
use vireo_gateway::api::MembersFile;
use vireo_harness::network::Layout;
use vireo_protocol::{Event, Party, Payout, Record, TradeEffects};
use vireo_prover::{AccountKeys, LineAmounts, TradeMemo, ViewingKey, open_payout_memo};
use vireo_runtime::read_secret_json;

/// The number of records whose openings share one batch verification.
const RECORDS_PER_BATCH: usize = 256;

pub(crate) type ViewingKeys = HashMap<PublicKey, ViewingKey>;

/// Derives the keys of every member from the seed in its gateway's members file. Nothing else of a gateway is read.
pub(crate) fn load_viewing_keys(layout: &Layout) -> Result<ViewingKeys> {
    let (directory, mut keys) = (layout.get_directory().join("nodes"), ViewingKeys::new());
    for node in fs::read_dir(&directory).with_context(|| format!("cannot list {}", directory.display()))? {
        let path = node?.path().join("members.json");
        if path.exists() {
            let members = read_secret_json::<MembersFile>(path)?.members;
            let derived_keys = members.par_iter().map(|member| AccountKeys::from_seed(&member.seed));
            keys.par_extend(derived_keys.map(|keys| (keys.get_account(), keys.viewing_key)));
        }
    }
    Ok(keys)
}

/// The content of one memo.
#[derive(PartialEq)]
pub(crate) struct OpenedMemo {
    /// For a trade, the quantity and the cash of each line. For a payout, its outputs.
    pub openings: Vec<Opening>,
    amounts: Vec<LineAmounts>,
}

/// An entry for each party of a trade, or for each payout that creates notes. It is `None` if the owner's seed is
/// unknown or the memo does not open its commitments.
pub(crate) struct OpenedMemos(pub Vec<Option<OpenedMemo>>);

impl OpenedMemos {
    pub fn get_trade_amounts(&self) -> Option<&[LineAmounts]> {
        self.0.iter().flatten().map(|memo| &memo.amounts[..]).next()
    }
}

/// A decrypted memo, with the commitments that it must open.
type Candidate = Option<(OpenedMemo, Vec<Commitment>)>;

fn decrypt_trade(keys: &ViewingKeys, effects: &TradeEffects, party: Party) -> Candidate {
    let memo =
        TradeMemo::open(&effects.get_party(party).memo, keys.get(&effects.reference.get_account(party))?)?;
    let openings = memo.list_openings().flat_map(<[Opening; 2]>::from).collect();
    let commitments = effects.lines.iter().flat_map(|line| [line.quantity, line.cash]).collect();
    Some((OpenedMemo { openings, amounts: memo.lines }, commitments))
}

fn decrypt_payout(keys: &ViewingKeys, payout: &Payout) -> Candidate {
    let openings = open_payout_memo(&payout.memo, keys.get(&payout.owner)?)?;
    Some((
        OpenedMemo { openings, amounts: Vec::new() },
        payout.outputs.iter().map(|output| output.commitment).collect(),
    ))
}

fn decrypt_memos(keys: &ViewingKeys, event: &Event) -> Vec<Candidate> {
    match event {
        Event::TradeSettled(effects) | Event::TradeBooked(effects) | Event::ClaimAccepted { effects, .. } => {
            Party::ALL.map(|party| decrypt_trade(keys, effects, party)).into()
        }
        Event::PaymentApplied(effects) => {
            effects.list_payout_notes().map(|(payout, _)| decrypt_payout(keys, payout)).collect()
        }
        _ => Vec::new(),
    }
}

pub(super) fn are_openings_valid<'a>(pairs: impl Iterator<Item = (&'a Commitment, &'a Opening)>) -> bool {
    let mut batch = OpeningBatch::new();
    pairs.for_each(|(commitment, opening)| batch.add(commitment, opening));
    batch.verify(&mut rand::rng()).is_ok()
}

fn open_batch(keys: &ViewingKeys, records: &[Record]) -> Vec<OpenedMemos> {
    let candidates: Vec<_> = records.iter().map(|record| decrypt_memos(keys, &record.event)).collect();
    // The two memos of an honest trade are equal, so one of them stands for both.
    let distinct =
        candidates.iter().flat_map(|memos| memos.chunk_by(PartialEq::eq).flat_map(|equal| &equal[0]));
    let is_batch_valid =
        are_openings_valid(distinct.flat_map(|(memo, commitments)| commitments.iter().zip(&memo.openings)));
    let select_valid = |candidate: Candidate| {
        let (memo, commitments) =
            candidate.filter(|(memo, commitments)| memo.openings.len() == commitments.len())?;
        (is_batch_valid || are_openings_valid(commitments.iter().zip(&memo.openings))).then_some(memo)
    };
    candidates.into_iter().map(|memos| OpenedMemos(memos.into_iter().map(select_valid).collect())).collect()
}

pub(crate) fn open_memos(keys: &ViewingKeys, records: &[Record]) -> Vec<OpenedMemos> {
    records.par_chunks(RECORDS_PER_BATCH).flat_map_iter(|records| open_batch(keys, records)).collect()
}
